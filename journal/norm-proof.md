# A zero-knowledge proof of each update's norm

**Problem.** The [range check](range-check.md) showed the key holders 32 blinded sums of each update. A harmful client omitted the blinding and spent its allowance on values, so the check admitted 25 to 35 honest norms,
and 1% of harmful clients [ruined a job](harmful-clients.md). A search of two seconds passed values at half the ring. [No check on blinded sums](bugs/E3-harmful-clients.md) can do much better.
There were also two checks, two job formats, and a setting to choose between them.

**Result.** One proof serves every job. It admits 1.06 norms at the target's size, and 1.50 after a search of 2^46 tries. The update grows by 2,736 bytes. [Formats](../docs/formats.md#norm-proof) specifies it.

## Options

A prototype compared these. Its figures are marked (P), and were not measured again.

| Design | Finding |
|---|---|
| **Fiat-Shamir over eight count sketches, and a fully linear proof of their norm** | Chosen. No extra round trip, and 6.9 kB whatever the update's size |
| Signs and cyclic shifts with 4,096 buckets | Broken: a sign does not change half the ring, so two constant rows of it cancelled in 1,000 of 1,000 tries (P). Padding to the prime 4,159 repairs it |
| A server's challenge after the upload | It saves about 1 ms. But an operator could align a crafted model with its challenge, clients must stay reachable, and a resend must get the same challenge |
| PINE in full | Two to four times the upload by calculation, and its draft is unfinished |
| A library | libprio-rs and `@divviup/prio3` have no such circuit, and share their inputs in the field and not in our ring. So the proof system is written from draft-irtf-cfrg-vdaf, and reproduces five of its test vectors |
| The values themselves in place of a sketch, for small updates | It would be exact up to 33,272 values, but it is a second path in three clients. With vectorised kernels the sketch's fixed cost no longer matters |

## The limits in integers

The prototype computed `T2` in floats, and any difference between two parties refuses every update. So each term is now rounded up to integers. Let `L` be `max_level`.

1. A bucket gets one word of each row, at a uniform shift. By Bernstein's inequality its sum of squares exceeds `m + L * sqrt(2 * m * E) + 2 * L^2 * E / 3` with a probability below `exp(-E)`, where `m = B^2 / 4159`.
   `E = 47` covers all 33,272 buckets at 2^-52. That bound is below `(B / 64 + 6 * L)^2`, which gives `s`.
2. Given the shifts, the sketch's squared norm is a quadratic form of the signs. By Hsu, Kakade and Zhang (2012) it exceeds `8 * B^2 + 2 * sqrt(8 * B^2 * s^2 * x) + 2 * s^2 * x` with a probability below `exp(-x)`. `x = 36` gives the factors 34 and 72, at 2^-51.
3. The circuit is exact for sums below a quarter of the ring. With `2^(b - 1) > 22 * s`, Hoeffding's inequality puts a larger one at 2^-71.

The simpler `s` costs little: the limit is 1.06 in both forms. `B` uses `clip_level` in 256ths, and the planner rounds it so, which keeps every product within 64 bits.
Both slacks have 48 bits, because then the ring's condition implies that they fit. The C++ and JavaScript ports matched all vectors at their first run, from the specification alone.

## What a model reviewer required of the prototype

| Change | Where |
|---|---|
| A constant statistics limit without noise. The proposed one failed up to 99% of honest clients, depending on their data | `proof/limits.py`. With noise it is exactly one client's largest square |
| Clients and key holders check the limits' conditions, and every plan meets them | `find_limit_violation`, by which the planner bisects `clip_level` |
| No query point is a root of unity | Both servers skip such elements. That needs no error path, unlike the draft's refusal |
| A failed proof must not show | The encoder sends zeros under a new mask |
| One update never gets two different queries | The descriptor has the sample key's fingerprint. The spool creates the query only after the digest and the commitment are verified |
| A commitment in every job. Without it, 937 norms passed (P) | The header |
| A malformed proof must not stop a round | It fails its upload with `format` |
| 32-bit rings | Both servers drop 8 bits |
| Check words, set digests and salts stay | The verdict needs the proof and the digest |

The implementation found one more. Keystreams now start at counter 2, so a release that an earlier format had recorded would have been served again with other noise. The key holders now refuse the mask sum of a retired job.

**The fingerprint needs new credentials for coordinators,** because they never had the key. Learning it from the aggregators would have refused submissions while none runs.
A random key in each job's record would have needed no fingerprint, but puts a secret into every backup.

**Capabilities are attributes.** `max_job_format` was a second filter beside `eligibility` in the allocator, the check-in service, the fleet's sample and the planner. A reserved prefix reuses the first filter, and the second is deleted.

## Harmful clients

The goal was that 1% of harmful clients leave 90% of the gain. [The script](experiments/harmful_rehearsal.py) rehearses SmolLM2 with the noise of 100M-parameter blocks: 6,500 of a million phones at epsilon 2, two trained clients, and one seed.
Harmful clients send 1.50 times the largest norm in every round. That overstates them: their budgets pay for few such rounds, and the search that reaches 1.50 works only for two values. The loss starts at 2.854.

| Harmful clients | Round 60 | 120 | 180 | 240 | 300 | Gain that stays |
|---|---|---|---|---|---|---|
| None | 2.393 | 2.328 | 2.274 | 2.226 | 2.152 | |
| 1%, dense | 2.404 | 2.338 | 2.286 | 2.251 | 2.159 | 99% |
| 1%, sparse | 2.394 | 2.335 | 2.274 | 2.234 | 2.150 | 100% |
| 2%, dense | 2.407 | 2.344 | 2.296 | 2.259 | 2.176 | 97% |
| 2%, sparse | 2.403 | 2.345 | 2.282 | 2.249 | 2.183 | 96% |
| 3%, dense | 2.418 | 2.357 | 2.318 | 2.275 | 2.227 | 89% |
| 5%, dense | 2.431 | 2.477 | 2.937 | 3.181 | 3.713 | Ruined |
| 5%, sparse | 2.441 | 2.396 | 2.574 | 2.744 | 2.923 | Ruined |

The goal is met, so single values got no bound of their own. **A short run misleads:** 5% still kept about 90% of the gain at round 60, and the prototype's 60-round run had suggested that 5% is tolerable.

The proof also bounds forged statistics, to 1.3 clients with noise. A forger then decided no pause of a private job with one set, in 60 healthy and 20 diverging simulated jobs.
Without noise the limit is 9 clients, because the digits of an honest client's fields have a larger norm than their highest digits. That still pauses a job of 399 clients with one set.

## What it costs

Plans with noise keep their ring and size: the target's update has 3.1 million words of 20 bits, and 7.82 MB. Without noise the sketch's limit now decides the resolution of a large update.
A quarter of a 100M-parameter block keeps 16 bits, with 2.2 levels per RMS instead of 31. So a job without noise takes a wider ring if its mean's rounding error would exceed about 4%.

CPU time on one core of an AMD EPYC with AVX-512, at a load of 25 to 45 on 32 cores. The same code varied by up to two times with the load, so each gain is from runs a minute apart.

| Change | Before | After |
|---|---|---|
| Field products from 32-bit halves, which vectorise, and transforms in place | About 12 ms for a small update's proof (P) | 1.5 ms for the polynomials |
| Unpacking 20-bit words by a vector shuffle, which the aggregator's fold also uses | 24 us for a group, against 10 for 32-bit words | 14 us, as for 32-bit words in that run |
| `memoryview` slices in place of NumPy views, and keystreams that stay open between an encoder's chunks. Measured together | Aggregator 6.5 ms, whole encoding 29 ms | 3.4 ms, 17 ms. The load fell too: the mask alone went from 1.07 to 0.64 ms |

[Performance](../docs/performance.md) has the current times. The target's sketch makes 48 kernel calls of 26 to 43 us, and each reads 2 MB from the second-level cache.
At 64 bytes a cycle that is 9 us, and the copy of the rows and the signs' keystream need about 10 more. So the kernel is at about twice its roofline.
