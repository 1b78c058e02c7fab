# Review of the deleted and changed checks

A model reviewer that wrote none of them compared 41b05ef with 3db13a88: tests, the promise check, goals, scenarios, the audit and docs/guarantees.md.
It listed every deleted test, and every definition that lost a line, from the syntax trees. It read the changed lines, up to 170 characters each.
Deleted tests were matched to this directory's lists and to their successors by name, and only doubtful ones were read.

## Restored

| Check | Finding | Now |
|---|---|---|
| The audit's comparison of statistics without noise | Switched off, and in no list | Every served set must be exact, and too many served sets violate P5. `audit/test_statistics_checks.py` plants both bugs |
| `branches_that_0_3_0_ended_with_equal_costs_count_in_both` | Deleted, but a cost is still lost. No fix exists, since the archives are equal | Expected failure, known issue |
| `a_total_limit_includes_two_jobs_updates_that_no_key_holder_saw` | Passed before, and was deleted: a regression. Adding the reports would count twice those that the total limit already bounds | Expected failure, known issue |
| `released_blob_is_kept_until_a_copy_has_been_idle_for_the_grace` | Passed before. A blob that the copy skips is now deleted at once, and the known issue had been removed | Expected failure, known issue |
| `a_growing_file_whose_chats_share_their_first_exchange_gets_a_held_out_chat` | Its successor has 25 openings, not one. With one, nothing is held out, or one time in ten nothing is trained, on every device of that app: a regression | Expected failure, known issue |

## Former expected failures

pytest collected 48 cases at 41b05ef, not 49.

| Cases | Outcome |
|---|---|
| 4: the main job's error, harmful clients (2), processor time | Still expected failures, with known issues |
| 1: forged losses | A narrower expected failure, with a known issue |
| 1: equal branches | Restored above |
| 10: inflated deadline, fleet model (2), JavaScript ledger, unrecorded revocation, damaged inode, copies (2), lost blob, own certificate | Tests of the same situation without the mark |
| 32: reporters (18), failover (2), schedule (3), guard (2), offline costs, command id, coverage, early backup, lagging directory, edited chat, killed tokenizer | Rewritten against the new design, without the mark |

The early backup's key now lives for 30 days, by design.

## Weaker, and accepted

| Change | Reason |
|---|---|
| P4's resync reads the base locally | The whole block is still verified |
| The training loss alone pauses no job; a cohort of 100 to 399 without noise has one set | Both follow from paired evaluation. Status and the known issues state them |
| After an exclusion, a replica that was only cut off cannot replace a failed member | Stated in the guarantees; it halts and loses nothing |
| [Two flaky tests](stability.md) have another workload | Their assertions are unchanged. `test_privacy_checks.py` no longer meets a round that a deadline shortens, which it did only by chance |
| Budget planning runs without servers; 11,000 refusals are counted within 10% | The costs are compared exactly, and the count comes from a sample |
| Three blob tests no longer alter file times | A changed time now marks another process's file. They step the clock or corrupt the content, which are the real situations |
| A truncated `cp` over an unreadable blob is no longer survived | The operator overwrites that file. The product's own downloads never do |
| A spool file that is damaged at byte 6; a cut follower answers 503 | The sums are still compared, and the token is still refused |

No existing goal or scenario changed. The test of expiring revocations went with that mechanism, which had made a revocation depend on clocks.

## The seal's timeout

The padded seal's limit fell from 1,115 s to 945 s, with the same settings. The timeout now limits silence. A trickling sender
is still abandoned when the slow request's probe evicts it. The simulation's fixed hash seed hides no dependence on set order from real processes, which get random ones.
The same seeds now give other executions, because keys draw from them.

## The reviewer's own changes

Four tests pass a `Revision` to `evaluate_pair` instead of a digest, with the same assertions. The traces of `test_public_times.py` also count corrupt blocks. No second model has checked these.

## Concurrent jobs, the small client and update norms

Another model reviewer, which wrote none of it, read the changed lines of these files between 3d5b1d17 and 57c312b3.

| Change | Verdict |
|---|---|
| [concurrent-jobs.md](concurrent-jobs.md): state, commands, dashboard, aggregator disks, fleet sample, alerts, recorded blobs | As strict. Each keeps its situation through `after_job_id` or an argument |
| A paused job reserves nothing under a total limit | A changed design, not a looser test. Its successor checks a refused and an accepted resumption |
| Two jobs' unseen updates are no longer expected to fail | Accepted. It passes only for clients that report `remaining_total_cost`. The key holders' limit does not rely on that |
| A client may return to a concurrent job in the deterministic simulation | Weaker: also to one that has ended. The promise check forbids that if the job ended before the other's submission |
| [small-client.md](small-client.md) | As strict. The untrusted-asset tests now cover only Transformers' path, and `test_client_refuses_a_table_beside_a_crafted_tokenizer` covers the table's |
| The promise check's `_is_account_spent` | Looser: it charged every open round at the largest norm, so one cancelled job justified any refusal. **Replaced** by a bound for each client from its recorded updates, and a count of the clients with 5% left |
| The promise check's faults at commit steps | **In no list:** they had stopped firing when the launcher began to count only a scenario's main job. Restored |
| The promise check's replays | It accepted "has ended" for all jobs but the last, although aggregators now look up any job. Every job must now answer `counted` |
| `aggregation_error` under a guarantee | **Weaker, and accepted.** The reference now has the job's own norms and divisor, so a step that is too short because of those, or of a small cohort, is no error. The old reference would count the intended weights as one. Rounding and omitted stripes still count, the limits are unchanged, and `main_job` still misses its own. The figures 0.16 and 0.14 are not comparable. The expected failure in `test_masked.py` keeps the old reference, so it is stricter than the goal |
| "1% of a cohort can ruin the job", formerly 5% | A correction from a measurement, in the threat model's column *Can*. No promise changed. The former norms also lost all gain to 1% after 30 rounds, at a loss of 2.94 against 2.85. The goal is reported as missed |
| Commit 6c0c0a62 | As strict. At 41b05ef the fleet model's `max_selection_factor` was the committed cohort, which keeps its limit of 1.3 under a new name. The limit of 1.95 is an additional one, on a figure that includes replacements |

## From 57c312b3 to dde31b2f

The same reviewer read every removed line of the tests, and the changes of the hash, the masks, the noise, the spool, the key holders' store and the commit. No goal or scenario changed, and it found no violation of P1, P2, P5 or P6.

| Change | Why it keeps the promises |
|---|---|
| The update's hash | Only the order in which it finds the leaves' bounds changed. The audit still computes its own |
| Masks through AES-GCM | They equalled the counter-mode stream in 1,500 random reads, consecutive or not |
| The noise's own logarithm, sine and cosine | 2,000,000 values were within 4e-15 of NumPy's, and the extreme words give 13.4 and 0 |
| Key holders stage changes and flush them together | Every verdict, release and sum of masks waits for a flush that includes its change. Every refusal confirms the leadership after one |
| An empty reply to a release | It is sent only if the recorded selection equals the requested one, and the check words still verify the sum |
| Masked words are added before the upload's digest is known | A failed upload is subtracted from its verified file, or the segment is rebuilt. A seal reads exactly its selection. The promise check passed with updates of 1.5 MB, which take this path |
| A selection and its reduce are sent together, and the sums are written while they arrive | An aggregator serves no sum before the selection. The seal is recorded only after the whole blob is replicated, and before the release |
| Compressed blobs between key holders | A batch of envelopes is compressed without anything that a client can change later, so its length is no repeatable query |

| Changed check | Verdict |
|---|---|
| Those in [commit.md](commit.md), [funnel.md](funnel.md) and [issuer.md](issuer.md) | As strict. The mutations still plant the same bugs |
| A completed device's trainer may take 5 s to hold the final version | Weaker, and accepted for private jobs. It now applies to jobs without noise too |
| A field may be described in `openapi.yaml` instead of the protocol page | As strict: each field is still documented |
| `test_repeated_losses_do_not_keep_a_round_open` | Its lower limit follows the shorter wait, and it has gained an upper one |
| "The last cohorts spend the reserve" is no longer expected to fail | The known issue remains, **now without a test.** 121 random small jobs that started, 101 of them with the fewest clients that let them, all finished. So it is either fixed or rare |
| The padded seal has a cohort of six | As strict, by a second model's reading. The seed, the limit and the three pads stay, the job is still plain by default, and both parts remain small enough to be padded |
| A lost disk readmits no revoked device, without `--urgent` | Stricter, by the same reading. It keeps the acceptance before the revocation, adds the refusal after it, and leaves the checks of the lost disk unchanged |

## From 56a97a04 to the release

Another model reviewer, which wrote none of the product, read each product commit up to 7014f57e and each changed check. A second model reviewed [its own changes](promise-check.md).

| Changed check | Verdict |
|---|---|
| `test_the_finished_job_states_the_gain_that_its_clients_measured` has an update that is independent of the step count | As strict. Its subject is that the stated gain matches the clients' losses, and those assertions, the rounds and the deadlines stay. No promise says that a deadline leaves all steps |
| A phone on a fleet host now exchanges data with another site's relay | Stricter. It waits for two round trips, and the old test sent only the handshake |
| `test_budget_is_left_for_the_last_round`, and the leader's site with very slow links | Stricter: both lost their expected failure, with the same cases and limits. The jobs that still run out of budget have a new one |
| `test_leader_finishes_a_due_commit_before_it_stops` | As strict. Only its patch moved into a fixture, and it keeps its limit of 15 s although a stop may now wait longer |
| The scheduler tests' fleet passes `median_block_seconds` to the next leader | As strict. It follows the product's job runner |

No goal or scenario changed, and the guarantees changed only in wording. The reviewer found no regression. These changes are closest to a promise:

| Change | Why it keeps the promises |
|---|---|
| A new leader awaits running aggregators | It waits at most one failure timeout from its takeover, and never delays a round that is already sealed |
| A follower or key holder delays its planned stop | The hold changes no replicated state, and ends after 60 s without the leader. The promise check's SIGTERM faults cover it |
| A seal no longer waits to unfreeze a lost aggregator | That notice could already time out |
| Blob downloads resume, and prefetches use ranges | The digest still decides whether a blob is stored |
| A queued write's error is raised by the next round | That round raises it before its output is taken, so no update comes from a wrong block |
| A refill respects the budgets' cohort limit | It still adds as many members as the round lacks |
