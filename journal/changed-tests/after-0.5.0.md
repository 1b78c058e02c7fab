# Review of the checks that changed after 0.5.0

Two models that wrote none of the changes compared 52950b07 with 6fd46586, and that with fb30e035: `tests/`, the audit, the promise check and the scenarios. They read every hunk that removes a line, and every
existing function that only gained lines, such as a mark, a fixture or a wait. They did not read the new tests, except as successors, and where a fix in the second range rewrote its own expected failure. No goal changed.
The authors' notes on intermittent tests of [clients](intermittent-clients.md), [servers](intermittent-servers.md) and [the fleet](intermittent-fleet.md) give the causes.

## Weaker, and restored

| Check | Finding | Now |
|---|---|---|
| The audit log's lines after a restore | Any number of repeated `submit` lines passed | Each leader's lines are compared exactly. Only the stored record's last write may repeat, once. A planted duplicate fails |
| A single key holder's replacement | It had to refuse a revoked token from its first answer, and then only eventually | Expected failure, known issue. Waiting for a coordinator would stop a key holder that has none |
| Unseen updates of two jobs under a total limit | The test's clients changed to the new report. With that of 0.5.0, the plan exceeds the limit by 9%: a regression | The test passes with [a bound from the old field](../bugs/r6-new-plan-ignores-old-remainder.md). Without the earlier job's report: expected failure, known issue. Clients and key holders still enforce the limit |
| A key holder whose blobs are all damaged | The test spared the ledger | Both cases run. With a damaged ledger the job waits for its copy, and then pauses as before |
| A backup without `record.json` | The test also removed the new spare record | A second test keeps it: another history is refused, and the job is restored |
| `test_slow_replica_recovers` | Its 300 s began only after a failed pass, which had another 300 s, and commits never stopped during the first pass | The former schedule and limit again. The later schedule is a second test |
| `test_no_reply_is_both_trained_and_held_out` | With four chats per opening, any chat with a held-out opening could be unused | It names the unused chats: none of the first file, four of the whole file, and one that no file uses. A threshold of five continuations fails. [Those four](../bugs/r6-K7-trained-chat-held-out.md) may have been trained, so the former assertion was wrong |
| A new leader and a lost aggregator's holding | The leader was killed a fixed 0.1 s later | It is killed as soon as the other aggregator has the holding, which must take at most 0.1 s of virtual time. A leader that ignores the holding fails. An earlier kill is an [expected failure](../bugs/r6-D5-lost-aggregator.md), with a known issue |
| A round trains while the previous update is undelivered | With `ignore_deadlines`, the test passed although a planted bug prevented that for every round with a deadline | A test in `test_machine.py` has deadlines on a virtual clock, and catches it |
| Round-trip times between replicas | `replication/conftest.py` fixes them at 1 ms, so no test of that directory ran their measurement | `test_round_trips.py` does, on a virtual clock. A maximum instead of the minimum fails |
| The refused clients of `test_allocator.py` | They began to report a pace, for a rule that was later replaced | Each test runs with and without one |
| Three slow jobs start within two loads | A test with blocking loads and a limit of three replaced it | It still passes, so both run |
| No member recovers from one disk if too many records are lost | It was deleted with a reverted fix, although the rule must hold without that fix | The same test again |

## Weaker, and accepted

| Check | Reason |
|---|---|
| A private schedule follows the device's speed, and skips an emptied round: `test_speed_changes.py`, one test of `test_schedule.py` | [A measurement showed the chats](../bugs/r6-new-probe-shows-overdue-call.md). The tests now use jobs without noise, one with steps of 50 s. The private cases are expected failures, with a known issue |
| The width of a noisy gain's interval | [It must hold for every population](../bugs/r6-F1-evaluation-mean-and-interval.md). The former assertion is an expected failure, with a known issue |
| Each audit line appears once | No leader knows whether its predecessor logged the last write. A repeated line has the same `index` |
| Device entries leave the revocation lists | Their expiry lost revocations, so they are permanent, and no test bounds the lists. `before:` entries of 0.5.0 are still tested |
| A job with few local steps has up to four more evaluations | Without them it could not pause in time. Other jobs keep the limit |
| A copy into a running coordinator delays no deletion | [It contradicted a former expected failure](../bugs/r6-B6-copy-into-running-replica.md). A key holder, whose blobs are secret, keeps the assertion |
| A replica holds every blob of its record | A full disk may delete one that a later commit has released. The simulation checks both conditions at each deletion, and catches the weaker rules |
| A job that cannot commit releases its clients at once | Only with a known outage. A new test bounds any other stall by its timeout |
| An evaluation has at least 128 tokens | Cropping the next window would bias the loss. The exception is exact, and the mean keeps the limit |
| A damaged blob of a backup restores nothing | The rest is now restored, with an error. `test_backup_faults.py` checks each loss, and that the result replaces no intact copy. A damaged state still restores nothing |
| Tests on real servers see no resync, or only a given one | `list_resyncs` omits one resync per update whose last request had no outcome after the commit, [as the client must resync then](../bugs/r6-A4-stale-update-without-resync.md), and any pause can cause it. A planted resync after an answered update failed all three tests that were tried. A client that never queries the outcome passes the one that was tried, but fails 15 cases of `test_unanswered_updates.py`, on a virtual clock |
| Three more tests with `ignore_deadlines` | Their clients see no deadline. None of their assertions concerns one, and `test_machine.py` tests deadlines |
| A leader starts without a segment of a job's logs | [Its salvage deleted intact data](../bugs/r6-new-leader-salvage.md). The same damage and assertions now follow a backup and a restore. Until then no job is served, and a new test requires an unchanged record |
| A follower catches up without a lost index blob | [That lost the blobs below the index](../bugs/r6-new-replacement-omits-blobs-below-lost-index.md). It must now wait, and catch up once the blob is back. The case of a content blob keeps its assertions |
| A continuation that 0.5.0 queued finishes without a command | [Its version is ambiguous](../bugs/r6-B2-origin-version.md), so it pauses. The test requires that reason, resumes it, and keeps its assertions. The changelog has the step |
| A job whose clients are all silent moves no other job's client for 3,000 s | Now 200 s, because [only a retry shows whether they would work](../bugs/r6-G2-leases.md). The healthy job must still commit in each of the 3,000 s |
| Two slow jobs move no client twice | Only until the first commit, with earlier deadlines for both. The former version had never passed |
| `run_key_holders` compacts no ledger | Only a run of over 2 s did, by chance, and `MemoryRecord` lacks the grace period that makes it safe. `test_cost_ledger.py` keeps its compactions during rounds |
| No scrub in the test of a damaged inode, and no status poll in that of a resumed download | Neither ran in a fast run, and each test's stub answered it wrongly. The faults and assertions are unchanged |
| Followers learn the leader's timeout within 1 s | That was a sleep in real time. The test now waits for the value, and keeps its stall |
| The timeouts of `test_failure_case_04_resources_level_off_over_300_rounds`, `test_revocation_sequences.py`, and one simulation each in `test_promises.py` and `test_slowness.py` | They rose from 240 and 300 s to 600 and 900 s of real time. They only end a hung run, and no promise states them. Rounds, seeds and assertions are unchanged |
| A client's thread outlives the main thread | [The fix was reverted](../bugs/r6-new-client-dies-with-main-thread.md), and two tests of its code went with it. Expected failure, known issue |
| All members restart together with a damaged disk | [The fix was reverted](../bugs/r6-new-members-restart-with-a-damaged-disk.md), with two mutations of its code. Expected failure, known issue |
| The range check refuses forged statistics | It samples, so one trial failed by chance. Now fewer than 10 of 200 may pass, which detects a partly broken check far more often. For a few huge values the limit fell from 10% to 5% |
| Hypothesis has no deadline | No property concerns time. Strategies and example counts are unchanged, and with `CI` set they stay derandomised |

## As strict

| Check | Reason |
|---|---|
| `issuer/test_registry.py` | An issuer that has lost its disk must now refuse the device by name, and not merely be unready. `test_revocation.py` keeps the unready case |
| `test_quality.py`, `test_job_view.py` | "No limitation" became the exact threshold. The rounds of the pauses are unchanged |
| `audit/evaluation.py` | It recomputes the new estimator with its own code, and the same tolerances |
| `partial_faults.toml` | The former cut dropped no packet. `test_partial_failures.py` still cuts the leader from the clients. The whole scenario has not been run since |
| The evictions, now in `deterministic/test_readmission.py` | The same four faults and assertions, with two seeds and the promises' checker. The cut link is now always the one that a seal uses |
| `support/cluster.py` | It only releases a test's ports |
| `support/aggregators.py`, and the clients' queries for an outcome | They follow the protocol. `list_uploads` omits only a query that an answer asked for, and one for the outcome |
| `test_stale_update_whose_answer_never_arrives` | It delays every PUT of the update, and not only the first, so no retry can remove the fault. The audit must still find the planted deletion |
| The two altered versions of `test_planted_faults.py` | The same manifests are altered, and no lost reply can remove the fault. The first fails if nothing is altered |
| The tests that moved to `test_scheduled_steps.py` | The same trainers and assertions, with a scripted service. Ignoring the real steps' durations fails one, and ignoring the remaining time fails all three |
| The simplified job of `test_allocator.py` | Its clients now report `pending_bytes`, without which four cases fail. The former model was wrong: it committed with clients that [join no cohort](../../docs/protocol.md). `test_allocation_progress.py` has clients that load |
| `test_stop_after_job.py` | The client must still exit, and now install the final version first |
| `gc.freeze`, `find_leader`, `start_second_job`, `ignores_registrations`, `send_all_stripes`, `disable_check_in_timeouts`, the interval of the spool scan, the late client's wait for its reference, and the virtual clock's heartbeat | Each establishes a precondition that a fast run had by chance. No assertion changed |
| Offline backups, `first@0`, the expiry of an origin, the tokenizer, exports, archives, mutations and the remaining files | The same or further assertions, with a new argument, name or message |

## Checks that earlier releases had weakened

| Check | Verdict |
|---|---|
| K43: the promise check accepts a stall for budget | **Weaker, and must be** while a job can run out of budget, which is a known issue with its own expected failure. The records must show fewer than `min_updates` clients that can pay |
| K43: it ignores a cancelled attempt's hashes | As strict for updates, since that attempt yields none. The retry's tensors are checked by their own hashes, or else by the client's report |
| K44: the audit's coarse rounding | **Restored:** one phone again ends its rounds after one step, now in every run, with the same limit. The width stays fixed, since omitted stripes are another error, with the expected failure in `test_masked.py` |
| K44: the finished job's gain, the self-pause, the padded seal, the seeded file | As strict. Each workload had left its precondition to chance: a clear gain, a clear rise, parts small enough to pad, a trained round. The assertions are unchanged |
| K45: the trainer holds the final version 5 s late | **Restored** for jobs without a schedule, and now checked at the event itself. A planted late write fails. **Weaker** with noise, where waiting would show the trainer's time, and with `round_seconds`, which shares that schedule |
| K46: `aggregation_error` under a guarantee | **Weaker, and must be:** weights by norm are the algorithm, so a plain mean is no reference. A wrong divisor still fails the exact recomputation. A short step is the expected failure in `test_masked.py`, with the former reference |
| K47: a return to an ended job in the deterministic simulation | **Restored:** no client may reopen a job that it has completed, or that had ended before its current job's submission. Both are planted. Any other return can race with the job's end |
| K47: the audit exempts uninstalled versions | As strict for one job, whose last version is never exempt. Only another job's sampled block is, which no phone has seen |
| K47: budget planning without servers | As strict. The costs are compared exactly, and `test_budget_shortage.py` and `test_masked_rounds.py` plan on servers |
| K48: the training loss alone pauses no job | **Weaker, and must be:** that loss depends on who reports, so it paused healthy jobs. A majority without a finite loss still pauses one, and the status says if nothing is checked |
| K48: a forger in a cohort of 100 to 399 without noise | **Weaker, and must be:** three sets would be sums below the minimum size. The known issue had no test, and now has an expected failure at both ends. A cohort of 400 passes |

## The first reviewer's own change

`test_parts_over_several_connections_survive_a_broken_one` failed in 2 of 16 loaded runs. The client omitted stripes, which left fewer than five parts, or made a further attempt, as it does after a real stall of 1 s.
The test now fixes the width, and lets only the planted reset end an attempt. Its assertions are unchanged, and 20 of 20 runs passed, four at once on one core.

A second model checked this change, and two in `aggregator/test_uploads.py`:

| Check | Verdict |
|---|---|
| The test of the parts | **As strict after one repair.** The stub of `is_stalled` also removed the polling of the sockets, so it now calls the real method with an infinite timeout. No stall timeout can hide a missed reset any more |
| Its former failures | **No product bug found.** With six copies on one busy core, 16 of 18 runs of the former test failed, all at the last assertion, the list of attempts. Every job completed with the right digests. In the traces that were read, each further attempt followed one without a reply and began with a query. The traces do not show which timeout ended an attempt |
| The mean of mixed widths | As strict. The same 37 payloads of four widths are compared exactly. `upload_bits=16` only admits them, and a new test covers the refusal |
| Non-finite or huge updates | As strict. Both widths must still be refused for `values`, four times. Without `upload_bits`, the wider ones would be refused for `size` before that check |

## The last changes

Another model that wrote none of them read b9194419, fb30e035, 8a130376, 5126de0a and 82398646.

| Check | Verdict |
|---|---|
| The two range check tests of b9194419 | **Stricter on balance.** A planted check that accepts every tenth refused update fails all five cases. Forged statistics may now pass in under 5% of 200 trials, instead of none of one |
| Its two altered versions | As strict, by reading. The same manifests are altered, and the same single violation is required |
| `send_all_stripes`, the spool scan's interval and `disable_check_in_timeouts` | As strict, by reading: no assertion changed. `test_population.py` no longer runs with the production check-in timeout, on which it asserts nothing |
| The allocation model of fb30e035 | As strict. A client that leaves a deadlocked load now sends no check-in, which changes the workload. The former model and tests also pass with the new allocator: 270 of 270, without their `xfail` marks |
| Three slow jobs start within two loads | **Weaker in fb30e035, and restored** by 8a130376 with the same text |
| No member recovers from one disk | As strict. 8a130376 restores the text that 34ef709e deleted |
| `FleetRun.wait_for_install` | **Weaker in duration only, and accepted.** The final condition is the same, and a stall still fails after 120 s. A slow job now has pytest's 300 s instead of 120 s. No caller expects the timeout |
| `check_resyncs` | **Weaker, and accepted.** A full download of the block between the update's creation and a `stale` answer counts as its resync, even without a restart. [The former rule reported a correct client](../bugs/r6-new-audit-required-a-second-resync.md). Five other downloads must still be violations, and the check of each round's base model is unchanged |

## The restorations, and three later commits

A model that wrote none of them read the restorations in 1b94fb63 and cff6770c, and 769cf773, cb4d80f7 and ce8eaf19. It ran the named tests once, except those of K45, the forger and the bundles. It did not repeat the planted bugs above.

| Check | Verdict |
|---|---|
| The audit log's lines after a restore | As strict as 0.5.0, except for the accepted repetition, and it now compares the indexes. It reads from the stored record whether a line must repeat, so it cannot show that the record's count is right |
| A single key holder's replacement | **Not equal to the former test.** The expected failure runs no coordinator, which is harder, and accepts any status but 200 instead of only 401. No passing test requires a refusal from the first answer |
| Unseen updates of clients of 0.5.0 | As strict: the former remainder, jobs and assertion |
| A key holder whose blobs are all damaged | As strict after the ledger's return. The test of 0.5.0 reached the pause without that step |
| A backup without `record.json` | As strict. With the spare record, the first history must be restored by its digest |
| `test_slow_replica_recovers` | Stricter: the former schedule and 300 s, and the blobs must be intact |
| `test_no_reply_is_both_trained_and_held_out` | The disjointness is as strict, with more files. 0.5.0 required every chat to be used, and the exceptions are now exact lists |
| A new leader and a lost aggregator's holding | Stricter than the fixed 0.1 s. Its first version killed the leader at once, which the expected failure now covers |
| The undelivered update with deadlines, and the round-trip times | New tests with exact assertions, which cover what the two fixtures hide |
| The refused clients of `test_allocator.py` | As strict: the same assertions for both values of `pace` |
| K44: the coarse rounding | Stricter: the limit is unchanged, and the test requires that the short round happened |
| K45: the final version | Stricter without a schedule, and unchanged with one |
| K47: a return to an ended job | Stricter: the former rule remains, and two further returns are violations |
| K48: the forger's expected failures | A new test, with a passing control at 400 |
| 769cf773 | Stricter: it only removes an `xfail` mark. Both cases fail with the fix reverted |
| cb4d80f7 | As strict. `client_step_seconds` is empty in every earlier test. Each of the four expected failures fails at its last assertion, and not at a precondition |
| ce8eaf19 | **Weaker in duration only, and accepted.** The watchdog rose from 300 to 900 s. The vectors and the ban on a compilation are unchanged |
