# A review of the finished norm proof

A model reviewer who wrote none of the code checked the [norm proof](norm-proof.md) and the [key holders' workers](../src/fedlap/key_holder/README.md#workers-and-the-queue).
It read the Python, C++ and JavaScript provers, both servers' steps and the manual, and ran the experiments below.

**Result.** All 17 changes that the prototype's review required are in the code, and the three privacy conditions hold. The review found two faults, one false limit in the manual, and conditions without a test. All are corrected.

## Findings

| Finding | Evidence | Correction |
|---|---|---|
| **A read of mask sums returned zeros if its round was deleted meanwhile,** as by `key-holder end-job`. The workers had dropped the selection, and summed an empty one. Only the first range has check words, so a commit in progress could have announced a wrong mean (P2) | Of six reads that overlapped the end of a job, five returned zeros and no error | Such a read fails. `test_a_read_that_overlaps_the_end_of_its_job_is_exact_or_fails` |
| **The native client's encoding time depended on the values, and its reserve did not cover that.** The quantiser rounds 1 to 13 times. The reserve was 3 times the duration for a uniform delta, plus 50 ms. On a core that it shares with training, a delta that the operator's model causes could have delayed the upload (P6) | At the target's size a uniform delta took 28 ms of CPU time, and one with every 16th value set 70 ms. The reserve was 134 ms | A private job's measurement adds 12 timed roundings of 7 to 9 ms. The reserve is then about 0.4 s on that core. No test covers it, because the test would be timed |
| **The manual understated the limit in a 32-bit ring.** With one row, a client chooses the bits that the servers drop | With `B` = 1,546 a norm of 27,742 passed, where the manual gave 18,246 | The manual gives twice the margin for at most 4,096 values, and a test checks it |
| **Four conditions had no failing test:** the policy's use of the largest block, its bound `22 * s`, and the independence of the salt and of the rounding from the mask seed. Nor had the zeros after a failed proof, in C++ and JavaScript | The related tests passed with each of the four removed | New tests, and a golden vector that only `22 * s` refuses |

## The 17 changes

Each change was removed or altered in a copy of the Python source, and the named test then failed. Tests are in `aggregation/test_norm_check.py` unless a file is named.

| Change | Alteration | Failing test |
|---|---|---|
| 1. Constant statistics limit | The noisy limit for all jobs | `no_honest_statistics_exceed_their_limit` |
| 2. Limits in the policy | No check; the smallest block; each bound removed | `refuse_a_ring`, `policy_checks_the_sums_of_every_block`, the vectors. `2 * L` has none, because the other bounds imply it |
| 3. No root of unity | Only 128th roots are skipped | `no_query_seed_gives_a_root_of_unity` |
| 4. Zeros after a failed proof | The same secret; the same levels | `client_whose_proof_fails` |
| 5. Fingerprint | No check | `deterministic/test_format_7.py` |
| 6, 7. Digest and commitment precede the query | No check of either; a challenge without the commitment | `aggregator/test_masked_uploads.py`, the vectors |
| 8. Field elements | No range check | `word_outside_the_field` |
| 9. `B` counts no padding | It counts words | The vectors |
| 10. Integer limits | The client does not clip to `B` | `honest_update_passes_at_every_size` |
| 11. The limit's formula | Another factor in `T2` | The vectors. The manual's ratios were also calculated again |
| 12. Planner | It ignores the limits | `every_plan_satisfies_the_limits` |
| 13. 32-bit rings | Either margin is 0 | `most_concentrated_permitted_update`, the vectors |
| 14. Check words, digests and salts | No digest in the verdict; a salt of zeros | `harmful_update_of_a_small_job`, `test_evaluation_sets.py` |
| 15. Size of the suffix | Another size. One format remains, so it is a constant | The vectors |
| 16. First counter | 0 | `test_keystream.py` |
| 17. Forger's weight | A quarter of it | `test_comparison.py` |

## Privacy

| Condition | Why it holds |
|---|---|
| No point is a root of unity | Each server derives both points from the seed, and skips the 256th roots, which include the bit gadget's |
| One proof has one query | The aggregator computes its share once, from verified bytes and a key whose fingerprint is in the descriptor. No command changes that key. A resend has the same bytes, and a new encoding has a new secret. Failovers and workers' retries repeat only the key holders' share, which never leaves their leader |
| The key holders get no proof, and no salt | They get the prefix, the share and digests. Every digest that depends on the values covers the salt, which has at least 96 bits. A release withholds the salts' sums |
| The verdict does not depend on the values | A true query passes under any seed, so the key holders need not know that the seed is the right one. Every other query fails. The ledger keeps the first verdict |
| Secrets are separate | Python derives the mask seed, salt, rounding and proof seed from a new secret under different labels. C++ draws each anew, and JavaScript all but the mask seed. The sample key's three uses have different first bytes |

**Completeness.** The constants of Bernstein's, Hoeffding's and Hsu, Kakade and Zhang's bounds were derived again, and so were the statistics' limits and the 32-bit margins. All limits grow with the block, the stripes and `norm_factor`, so the policy's one check covers every update.
500 random descriptors that the policy accepts covered all rings, and many had the largest `clip_level` for theirs. Their 3,000 updates had six patterns of values. All passed, and none needed the zeros.

**Python's encoding time** at the target's size was 17 to 22 ms for six patterns, each with one rounding. A crafted `clip_level` caused a second one. Its reserve of 2.5 times covers that.

## Soundness and the workers

- No integer of the circuit exceeds 2^63: 33,272 squares of at most 0.75 x 2^24 sum to 2^62.2. The limits stay below 2^60 in C++. A sum that wraps is never underestimated.
- The commitment covers all words, including padding. The header binds the stripes and `norm_factor`, and the envelope opens only with it. The fold ends before the proof.
- An exception in a worker repeats its batch, so one envelope that raises would stop a round. 3,155 malformed or altered envelopes raised nothing. They had invalid JSON, surrogates, deep nesting, invalid tokens and points of low order.
- Twelve seeded runs of two private rounds killed 46 worker processes during verdicts, releases and reads. They also had failovers, repeated hints under other seeds, mixed stripes and partial caches. Every read equalled a separate sum of the selection's masks and the noise.
- Tests fail if a worker keeps an unselected mask, omits a term, or keeps an ended job's key. Deletion drops references, and does not overwrite memory.

## Not checked

- Wraparound in general. The review has no proof either, and searched for no new pattern.
- Timing on a phone, and side channels of the processor.
- The C++ and JavaScript field arithmetic and sketches, and Python's vector instructions, beyond the golden vectors.
- The 17 alterations in the ports, and the replication of the key holders' record. The workers' experiment used a record in memory.
