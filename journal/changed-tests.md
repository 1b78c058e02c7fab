# The tests that the fixes of 0.4.0 changed

A model reviewer that had written none of the changes read every line of `tests/` and `benchmarks/` that was removed or altered since 4d3e2e4, and every
addition inside an existing function. Changes that only follow a renamed function or a new argument are not listed.

## Strictness that was lost

| Test | Change | Now |
|---|---|---|
| `coordinator/test_losses.py`: the noise of a small private cohort | Its successor allowed 30 rounds for a rise to 10, where it had allowed 15 for a rise to 8 | The old workload and limits are back in `test_divergence.py`, and pass |
| `aggregation/test_masked.py`: the error of a noisy loss | The limit of 6% was dropped | Back for losses of 2.3 and 5. **At 1.0 the error is 11 to 15%,** a cost of [the linear mean](bugs/D1-masked-loss-not-mean.md), and the limit is 16%. No mean can meet 6% |
| The same: words that cancel in the range check | They had left the loss within 0.2, and the new decoder removed it | The old assertion passes again, in `aggregation/test_losses.py`. The test that expected no loss asserted the bug, and is gone |
| `coordinator/test_job_view.py`: a halted job has no end time | Deleted when its function changed | Back with its three cases, in `operations/test_diagnosis.py` |
| `deterministic/test_promises.py`: the deposed leader | Long leases keep the planted bug visible, but no run had the default ones | Both run |
| `deterministic/test_partial_failures.py`: `cut_outgoing` | Accepted any of three problem codes | Requires the new, exact one |
| `key_holder/test_randomness.py` | A correlation's limit rose from 0.1 to 0.12 | 0.1 |
| `aggregation/test_masked.py`: five harmful clients in 99 | The update grew from 6 to 13 clipping levels, which is easier to refuse | Both run |

## Changes that stand

| Test | Verdict |
|---|---|
| `key_holder/test_randomness.py`: an old copy of the record | Asserted the bug, repeated noise |
| `client/test_privacy.py`: the held-out loss | Asserted the bug, an old loss in every update |
| `coordinator/test_divergence.py`: a rise from 0.1 to 0.3 | Asserted the bug, a floor of 0.5 nats |
| `training/test_chats.py`, `operations/test_provisioning.py` | The removed cases asserted guesses: a prefix of `chosen`, any text around the fields, a column `device` or `id`. Such input is now kept whole or refused by name |
| `aggregator/test_masked_uploads.py`: a reused spool file | Asserted the bug, a file that outlives its round |
| `coordinator/test_state.py`: retention | An untrained continuation can hold a model's last copy, so only imports expire first |
| `key_holder/test_budgets.py`, `test_processes.py` | A release may no longer skip a round, and a policy with sums of 2 no longer leaves loopback. The same assertions |
| `key_holder/test_release.py` | Split in two. Three failed range checks still end a credential's round |
| `aggregation/test_masked.py`: the header | Skips only the commitment, which it checks to be a digest of masked words |
| `aggregator/test_downloads.py`: a corrupt cache entry | Disables the new check on reading, so that the build's check is still reached. Another test has both |
| `coordinator/test_planner.py`: spools | The room for half of the stripes is now exact, with one more case |
| `coordinator/test_job_view.py`: overdue and paused jobs | Moved to `deterministic/test_status.py` and `operations/test_diagnosis.py` |
| `deterministic/test_deposed_leader.py` | Its fixture replaces the backup's new blocking call, as it did the old one |
| The three mutations of recovery | Each now changes less, and is still caught. The schedule with wiped disks still runs |
| `replication/test_simulation.py`: seeds that halt | Skipped instead of failed. A mutation must still break an invariant |
| `audit/counting.py`: `received` for a defective update | Was wrong if the aggregator held a valid one of that client and round. Only that case is exempt |
| `aggregator/test_uploads.py`, `client/test_machine.py`: 403 | The same outcome, after the leader's confirmation and after every aggregator was tried |
| `aggregation/test_planning.py`: continuations | Asserted the bug: a refusal although most of the stated fleet had spent nothing. With the origin's fleet it is still refused |
| `client/test_privacy.py`, `key_holder/test_budgets.py`: `fleet_size` | Larger, so that budgets still bind under the planner's wider margin. The same assertions |
| `deterministic/checks.py`: an announcement | Also reads the blobs of a leader that resigned during its write. No check is removed |
| `test_eviction.py`, `test_failover.py`, `test_fleet_model.py`, `test_liveness.py`, `test_untrusted_assets.py` | Stricter |

## Later changes

Checked by a model that had not written them.

- `test_seal_that_needs_many_stall_timeouts_ends` passed only while its clients happened to choose one aggregator; padded sums cannot cross its link within its limit. It now disables pads,
  and `test_padded_seal_that_needs_many_stall_timeouts_ends` covers them. It asserts that the sums were padded, and allows three times the bytes' own time: 872 s were measured, of which 265 s went to attempts while the timeout doubled.
- `test_words_that_cancel_in_the_range_check_give_no_loss` asserted the bug. Its counterpart, which was expected to fail, now passes.
- Tests that run aggregators in their own process sampled all of its unlinked files. After a test that had left plain spool files open, four tests of one worker failed with "a spool file does not look
  random". They now sample only their own directory; the planted unmasked update is still found. The author of this change checked it alone.

Not yet checked by another model:

- `test_divergence.py`, a change of a small cohort: the case of a rise from 2 to 4 had the same input as an expected failure, and the [opposite verdict](bugs/new-cohort-change-pauses-job.md). It now rises to 7.5.
- `aggregation/test_losses.py`, a loss that nobody sent: ignores the raw histogram, which every noisy round now keeps.
- The same file, words of half the ring: at 100 clients an evaluation round's training loss is too noisy for a value. The test checks both losses' bins, and the last loss's value, within the same limit.
