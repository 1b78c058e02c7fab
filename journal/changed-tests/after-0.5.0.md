# Review of the checks that changed after 0.5.0

A model that wrote none of the changes compared 52950b07 with 6fd46586: `tests/`, the audit, the promise check and the scenarios. It read every hunk that removes a line, and every
existing function that only gained lines, such as an expected-failure mark. It did not read the new tests, except as successors. No goal changed.

## Weaker, and restored

| Check | Finding | Now |
|---|---|---|
| The audit log's lines after a restore | Any number of repeated `submit` lines passed | Each leader's lines are compared exactly. Only the stored record's last write may repeat, once. A planted duplicate fails |
| A single key holder's replacement | It had to refuse a revoked token from its first answer, and then only eventually | Expected failure, known issue. Waiting for a coordinator would stop a key holder that has none |
| Unseen updates of two jobs under a total limit | The test's clients changed to the new report. With that of 0.5.0, the plan exceeds the limit by 9%: a regression | The test passes with [a bound from the old field](../bugs/r6-new-plan-ignores-old-remainder.md). Without the earlier job's report: expected failure, known issue. Clients and key holders still enforce the limit |
| A key holder whose blobs are all damaged | The test spared the ledger | Both cases run. With a damaged ledger the job waits for its copy, and then pauses as before |
| A backup without `record.json` | The test also removed the new spare record | A second test keeps it: another history is refused, and the job is restored |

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

## The reviewer's own change

`test_parts_over_several_connections_survive_a_broken_one` failed in 2 of 16 loaded runs. The client omitted stripes, which left fewer than five parts, or made a further attempt, as it does after a real stall of 1 s.
The test now fixes the width, and lets only the planted reset end an attempt. Its assertions are unchanged, and 20 of 20 runs passed, four at once on one core.

A second model checked this change, and two in `aggregator/test_uploads.py`:

| Check | Verdict |
|---|---|
| The test of the parts | **As strict after one repair.** The stub of `is_stalled` also removed the polling of the sockets, so it now calls the real method with an infinite timeout. No stall timeout can hide a missed reset any more |
| Its former failures | **No product bug found.** With six copies on one busy core, 16 of 18 runs of the former test failed, all at the last assertion, the list of attempts. Every job completed with the right digests. In the traces that were read, each further attempt followed one without a reply and began with a query. The traces do not show which timeout ended an attempt |
| The mean of mixed widths | As strict. The same 37 payloads of four widths are compared exactly. `upload_bits=16` only admits them, and a new test covers the refusal |
| Non-finite or huge updates | As strict. Both widths must still be refused for `values`, four times. Without `upload_bits`, the wider ones would be refused for `size` before that check |
