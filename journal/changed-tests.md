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
  random". They now sample only their own directory. That is as strict: `fedlap simulate` still samples every file, and `test_updates_without_a_mask` fails if nothing is sampled.

## Changes since 47fad43

Another model reviewer, which had written none of them, read these likewise, and ran the old versions of the doubtful ones against the new code.

| Test | Change | Now |
|---|---|---|
| `client/test_schedule.py`: a step longer than a round | Steps fell from 5 s to 1.5 s when the expected failure was removed | Both run. The old workload passes, in about 100 s |
| `aggregation/test_losses.py`: words of half the ring | Checked only the last loss's value, in every case | Every value is checked again, but one. **At 100 clients an evaluation round's training loss has no value,** a cost of [the new split](bugs/D3-self-pause-misses.md). Its bins have the old limit |
| `aggregation/test_planning.py`: 40% of the enrolled clients | They had to pay for 1.1 cohorts a round, and then for 1.37 times `min_updates`, by default 0.69 cohorts | At least 0.9 cohorts too. **The old limit fails with the default `min_updates`:** they pay for 0.91, the price of [less noise](bugs/C10-absent-clients.md). With whole cohorts the limit is stricter |
| `aggregator/test_late_uploads.py`: a missed end of a job | Only a job that has expired | Both run. Without the expiry the answer must be `counted`, where it was 403 |
| `replication/test_simulation.py`: a wiped promise, and one of five wiped | Mocks removed the second candidate and the staggered commit, so that the mutation shows | The schedules also run without the mocks |

These stand:

| Test | Verdict |
|---|---|
| `coordinator/test_divergence.py`: a rise from 2 to 4 at a change of two clients | Had the same input as an expected failure, and the [opposite verdict](bugs/new-cohort-change-pauses-job.md). Its 7.5 is just above the new limit of 7.3, and similar cohorts still pause at 4 |
| `aggregation/test_losses.py`: a loss that nobody sent | Ignores only the raw histogram, which every noisy round now keeps |
| `aggregation/test_planning.py`: absent clients | The function has other inputs. Each old case, and the expected failure, has a counterpart with the same count |
| `coordinator/test_budget_planning.py`: the remedy after a wipe | States the fleet of 40 that it had enrolled, because the default now waits instead. A new test covers that |
| `coordinator/test_round_machine.py`: lost updates | Asserted the bug, [too short a wait](bugs/new-lost-update-not-awaited.md). The seal is still required, 0.5 s later |
| `coordinator/test_selection.py`: a retry on two aggregators | Its data exposed an update, which is now refused. The same assertions with a third client |
| `coordinator/test_revocations.py` | The reply's list of silent aggregators is gone, and the test now requires that the token is refused. The 200 without peers moved to `?fallback=health`, since [both answers cannot be given](bugs/B5-revoked-tokens.md) |
| `deterministic/test_revocations.py`: the caller's subject | Required a wait of 41 s, the longest lease, where the aggregator's own has 21 s. It now requires the refusal itself, on return |
| `deterministic/test_promises.py`: two planted bugs | Bypass the confirmation of tokens, which would hide them. Each also runs without its bug |
| `aggregator/test_capacity.py` | Sent one payload in two rounds, which is now refused. The same sizes and assertions |
| `operations/test_diagnosis.py`: a draining aggregator | Asserted the bug, a false halt. Another case has `no_aggregator` |
| `operations/test_accountability.py` | Starts the aggregator that a restore now awaits |
| `training/test_chats.py`, `test_crafted_templates.py` | Asserted bugs: intact records, and a chat after a killed process, were skipped |
| `key_holder/test_key_deletion.py`: an old copy | Omits only temporary files |
| `replication/test_service.py`: garbage collection | Ages blobs on the monotonic clock, which the collector now uses. The same assertions |
| `test_faulty_clients.py`, `test_slowness.py`, `aggregator/test_uploads.py`, the replication simulation's check of disks | Stricter |

The other expected failures lost only their mark. Every planted bug of both simulations and of the audit's privacy checks is still caught. The first violation of each mutation of the service
and of the replication's commit and recovery rules was read, and names the rule that it removes.

`test_an_interruption_at_each_step_changes_neither_the_release_nor_the_version` failed once under load, without a log. Over 150 runs with CPU contention, pauses and stalled fsyncs passed.
The likeliest cause is its comparison of two different blocks' losses: they are 0.022 apart, and a round that its deadline shortened had a loss up to 0.018 higher.

## Changes since bf183dd

A further model reviewer, which had written none of them, read these and the edits in the "Now" column above. No limit or seed changed, and no benchmark.

| Test | Change | Now |
|---|---|---|
| `replication/test_replaced_directory.py` | Held the replicas' locks during the move, so a rename could no longer race with a write | Only the new case, which moves single files, holds them |
| `coordinator/test_revocations.py`: a restore | Reconnected with a new operator token in every case | Only after the new case's rotation. Otherwise the earlier token must still work |
| `replication/test_service.py`: a record of a killed process | Creates the lock file, as a node does | Stands, with the same assertions |
| `key_holder/test_merge.py`: `save_history` | Takes a lineage | Stands. The default is the old value |
| `client/test_schedule.py`: a step longer than a round | Also waits for round 3, so the job has two timeouts | Stands. They only detect a hang, and the assertion is the same |
| The other edits in the "Now" column | Add cases or assertions | Stricter |

Everything else is a new test or case, and each has a check that can fail. The new tests of `client/test_speed_changes.py` use the real clock with margins of about a second or less, so a long stall could fail them. Five runs at a load average of 19 to 40 passed.

Two expected failures were added after that review. One is a second case of `revoked_clients_do_not_open_round_1`, whose first case keeps its steps and its assertion.

## Changes for the grouped range check

| Test | Change |
|---|---|
| `aggregation/test_candidates.py`: a blinding that is drawn again | Has a case for each limit, and asserts through `passes_every_selection`. A new test compares its `compute_worst_rms` with all selections |
| `key_holder/test_randomness.py`: the blinding's deviation | Measures it through the inverse covariance, with twice the updates. The expected value and the tolerance are the same |
| `aggregation/test_losses.py`: words of 0.3.0 | Removes `sum_group_size`, which no job with such words has. That is its former job |

A model reviewer that had written none of them read these and the other changes from fae4206 to 5249fee. It found five that were less strict:

| Test | Change | Now |
|---|---|---|
| `javascript/vectors.test.mjs` | Compared three decimals instead of six, and no longer required an update without a commitment to have no sums | Restored |
| `coordinator/test_commands.py` | Lost the expected failure for a command without a `command_id` | Restored |
| `replication/test_peer_identity.py` | Lost its expected failure, although the fix omitted supplied certificates and those of 0.3.0 | Those of 0.3.0 are [fixed](bugs/new-revoked-replica-gets-records.md), which `a_replaced_machine_with_a_certificate_of_release_0_3_0_gets_no_record` shows. For supplied ones, the thief's case of `only_the_replacements_own_certificate_gets_a_record` is expected to fail |
| `training/test_crafted_templates.py`: `round_after_a_kill_of_the_tokenizer_process_has_a_step` | Lost its expected failure, although the fix needed cached examples | Not restored. It still fails on 90f134a, but it omits the `measure_steps` with which the library starts a round. With that call it passes, in the two `measurement` tests of `test_encoder_restart.py`. A kill [during the first chat](bugs/new-zeros-during-encoder-restart.md) is expected to fail there |
| `deterministic/test_slowness.py`: `leader_and_aggregators_stay_once_congested_links_have_replaced_a_few_leaders` | Removed as flaky | Restored unchanged. It had shown a [real bug](bugs/new-probe-deposes-congested-leader.md), which is fixed |

## Changes from 5249fee to 90f134a

A further model reviewer, which had written none of them, read every removed or altered line of each commit's tests, benchmarks and simulator. No test was removed, no limit, seed or timeout changed, and none is less strict.

| Test or check | Change | Verdict |
|---|---|---|
| `client/test_job_end.py`: the final version two jobs later | Lost its expected failure and the code that unwrapped its exception. It also runs with three aggregators | Stricter |
| `key_holder/test_merge.py`: an old copy in which the job ended | Lost its expected failure | Stricter |
| `javascript/vectors.test.mjs` | Six decimals, except for the range check's limits | Stricter. The vectors have only three decimals of those limits |
| `deterministic/test_full_spools.py` | Has a third case, with draining aggregators | The first two are unchanged |
| `training/test_history.py`: `load_trainer_with_losses` | Takes the questions | The default is the old value |
| `support/aggregators.py`: the scripted leader | Serves ended jobs | By default it has none |
| The simulator's `corrupt_disk` on a client | [Always damages a block](bugs/new-ineffective-corrupt-disk.md) | A harder fault, and the test that it had failed is unchanged |
| `benchmarks/client_memory.py` | The limit covers the tokenizer's process too | The limit is stricter. That process's figure is now its sampled private memory, 0.28 GB, instead of the kernel's peak with shared libraries, 0.37 GB. So it can miss a short peak |

The other changes are new tests. `a_continuation_is_planned_with_updates_that_no_key_holder_saw`, an expected failure, halves the key holders' costs with a mock. It shows the likely cause of [its bug](bugs/new-continuation-never-starts.md), not the bug's trigger.

## Changes after 90f134a

Model testers of the fixes, which had written none of them, read the changes to existing tests.

| Test | Change | Verdict |
|---|---|---|
| `key_holder/test_merge.py`: `directories_of_one_history_give_its_latest_costs_in_any_order` | Supplies `batch_counts` | Less strict. Its former input, a lagging directory of 0.3.0, is a known issue with an expected failure |
| `coordinator/test_held_out_reporters.py`: the often absent member | Lost `raises=AssertionError`, and expected one particular round | Restored |
| The same file: a trend while the reporters change at every version, and a reinstalled member | Became expected failures | The fix that had passed them gave false verdicts, and was [undone](bugs/new-dashboard-subtracts-trend.md) |
| The same file: `absent_member_without_a_held_out_loss_hides_no_rise` | Got a shorter gap without losses | Less strict. The longer gap is back as an expected failure |
| `coordinator/test_failover.py` | Three tests keep clients that send each loss once, and a fourth has another trigger | As strict |
| Two tests of revoked grants | Use the grant's full id, or an authority without a suffix | Their assertions are unchanged |
| `deterministic/test_slowness.py`: `padded_seal_that_needs_many_stall_timeouts_ends` | Allows 170 s more, only if all three rounds are padded | It failed in one run of the whole suite, and never alone. Its limit fitted two padded rounds, and other seeds pad three, which takes up to 1,098 s. What varied in that run under the fixed seed was not found |
