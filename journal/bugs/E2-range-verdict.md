# E2: the range check's verdict leaked one chosen bit per envelope

**Found by** a model reviewer, with direct calls ([privacy-review-2.md](../privacy-review-2.md)), and then excused in privacy.md.

**On real processes.** 120 clients, a coordinator, an aggregator and a key holder ran unchanged at epsilon 8 (noise multiplier 0.92). A client's secret bit chose between
zeros and a pattern that the operator knew. A stand-in for the aggregator sent the queries, with the aggregator's grant.

| Query | Accepted on 4d3e2e4: zeros, pattern | Now |
|---|---|---|
| True sums, for a seed to which the pattern is aligned | 10 of 10, 0 of 10 | 10, 10 |
| An unpredictable seed, and an offset along the pattern's sums | 43 of 50, 12 of 50 | 0, 0 |

**Cause.** The key holders judged whatever seed and sums the aggregator sent.

**Fix.** The client must authenticate the sums, so it must know them, yet a harmful client must not know them before its words are fixed. A digest of the
words in the header, the commitment, fixes 32 candidates for each of the 32 sums (formats.md). The client draws its blinding until the worst
selection passes, and appends an HMAC tag per candidate. The aggregator verifies the commitment, selects one candidate per sum with its secret seed, computes those
sums itself, and forwards their tags. An honest client's verdict is then `accepted` for true sums and `values` for any others, so the failure rate of 1e-7 is gone too.

There is no further message or state: retries, failover and restarts send the same bytes. The envelope binds the header, so an aggregator cannot remove the commitment, and
a client decides by the `guarantee` alone, also in a job of 0.3.0. Servers still accept format 3, which clients of 0.3.0 send and may have stored. No cryptographer has reviewed this.

| Rejected | Why |
|---|---|
| A second round trip, in which the client tags the aggregator's seed | The client must be reachable after its upload and keep a key across restarts. An aggregator could still search for a seed |
| One set of 32 sums from the commitment | Random words pass in the tightest ring once in 2^24 hashes |
| Noise on the verdict, charged to the budget | It needs a limit several times as wide |
| The same format without noise | The limit would rise from 3.1 to 4.3 clipping levels, and a crafted model already isolates an update in such a job's sums |

**What is left.** A tag has 32 bits. And the aggregator knows that the candidates passed the client's check, which is slightly less likely for some updates. Over 300 commitments
and 4,000 blindings each, for Gaussian updates and the most concentrated ones that the policy permits:

| Noise multiplier | 0.5 | 1 | 1.66 | 3 | 7.5 |
|---|---|---|---|---|---|
| Attempts that fail | 3e-5 | 5e-4 | 2e-3 | 6e-5 | 2e-6 |
| Chi-squared divergence of the commitments, over the update's cost (mostly sampling error) | 3e-9 | 2e-7 | 2e-6 | 1e-7 | 2e-8 |

**Cost.** CPU time on a busy machine, for an update of 4.9 MB, and one of 42 kB:

| | Before | Now |
|---|---|---|
| Client | 8.5 ms, 0.4 ms | 37 ms, 6.6 ms, and 8 bytes of memory per value |
| Aggregator: hashing, validation and sampling | 4.2 ms, 0.3 ms | 8.7 ms, 0.7 ms |
| Key holder | 0.4 ms, 0.3 ms | 0.8 ms, 0.7 ms |

An update grows by 4,096 bytes and a query by 128. Emulated clients pay the client's cost too. Below a noise multiplier of 1.7 the limit is wider, by up to 40%.
By calculation, 2^40 hashes per update let a harmful client raise its RMS by 19%, or triple its few unsampled values, which [E3](E3-harmful-clients.md) has since offset with a tighter check. So the smallest ring with noise is 1.5 times as wide, which
affects only jobs of few values or little noise.

With the tighter check, at most 1e-3 of the attempts fail, and the divergence is at most 1.2e-6 of the cost (`journal.experiments.grouped_range_check` in 5ec8c67f).

The first encoder made about 1,500 calls that release the interpreter lock. Seven clients in one process then missed deadlines of half a second, so one kernel now sums all candidates.

**Tests.** In `tests/key_holder/test_verdicts.py`, the aligned update gets `values` on 4d3e2e4, and sums with an offset get `accepted`. `tests/aggregation/test_candidates.py`
covers the commitment, and the JavaScript and Python encoders agree on a golden vector.
