# Review of the checks that changed with job format 7

By a model reviewer that wrote none of the changes. It covers 5ec8c67f to a7138238.

## Method

A script compared the syntax tree of every test function in both commits. At d2022e9a, 170 tests had disappeared or were renamed, 261 had changed, and 179 were new.
The reviewer compared that list with the authors' lists, and read the diffs of the tests, the audit and the promise check. It repeated both for the later commits.
It ran each loosened test at its old limit, and planted bugs under the rewritten ones.

No limit changed in `tests/replication` or in an existing goal or scenario. The audit and the promise check lost only their branches for plain jobs.

## Verdicts

| List | Verdict |
|---|---|
| [Allocator](allocator.md) | Its reasons for preemption and outages hold. Four checks were weaker without need. One of them hid a bug, and more seeds found another |
| [Servers without plain jobs](plain-jobs-servers.md) | The deleted situations cannot arise. Three checks were weaker, and are restored |
| [Clients without plain jobs](plain-jobs-clients.md) | One reason was false, and its test failed at random. Two situations were lost, and are restored |
| [Norm proof](norm-proof.md) | As strict or stricter, except for one dropped parameter. Its three expected failures became ordinary tests |
| [Key holders' workers](key-holder-workers.md) | As strict |
| [Leader's columns](leader-load.md) | As strict, except for two tests of one random draw. One keeps its old assertion as an expected failure. The other asserted an event with a chance of two thirds, so its replacement is valid |
| [Selections as tags](release-selection.md) | As strict |

## Findings

| Check | Finding | Now |
|---|---|---|
| The allocator's liveness: 12 hours instead of 6, and 12 seeds instead of 27 | Not needed: the slowest of the 27 seeds takes 4,460 s | The old bound and seeds |
| The same with 200 seeds | **In seeds 99, 143 and 198 a viable job never finishes,** also in 12 hours. In 99 it forgot its failed clients while a failing job held their replacements | It waits for that job's timeout, and the seed takes 2,945 s. The other two are strict expected failures and a known issue |
| `stalls_without_a_known_cause` | Its replacement checks the minimum, and not the surplus. **Each retry of a stalled job cut a healthy cohort from 20 to 13,** because it claimed a tenth of its own cohort of 100 | `a_stalled_job_keeps_another_s_surplus_only_until_its_timeout`. After a timeout the margin is at most a fifth of the minimum |
| `two_jobs_commit_if_the_clients_that_work` | It required a commit in every period, and its replacement only 20 commits | `two_jobs_keep_their_periods_if_...`, with the old 50 seeds and 30 timeouts |
| `half_of_the_clients_fail` | It allowed 36 timeouts instead of 7.5, and ignored the other job. The list says neither | The old limit and assertion, on 7 of the 252 choices. In one run of all 252, the slowest first commit took 295 s |
| Real training with `update_rms` | Clipping was not the cause. With that key one run had an error of 0.27, and without it six of nine had about 0.10. In rounds of milliseconds, clients sometimes omit stripes | The default `update_rms`, rounds of 3 s, and the old limit of 0.2. Four runs had 0.099 to 0.105 |
| `failure_case_14_huge_update` | Its random bytes failed the commitment, so it passed with a verifier that accepts every proof | It also sends two huge updates with correct commitments |
| The large block | It asserted 150 MB. The update had 199.2 MB | 101M parameters, and over 200 MB |
| `sum_omits_a_contributor` | The stated reason is true, but no test checked it | `sum_that_omits_a_contributor_is_never_unmasked_or_announced` |
| The audit's double count | It moved to the leader. The check words do not notice an aggregator that doubles only the values | `aggregator_that_adds_only_the_values_of_an_update_twice` |
| `codec/test_fold.py`: a malformed payload, an unusable accumulator | Nothing covered them | `fold_refuses_a_truncated_payload_...` |
| `key_holder/test_verdicts.py` lost epsilon 100, and `aggregator/test_uploads.py` its unaligned range | In no list | Restored. The range is 100,002, because sums come in pairs |
| `refused_credentials_lower_the_cohort_limit` | Its old seed no longer finishes | The old assertion is a strict expected failure |
| Three tests of budget reports from 0.5.0 clients, one an expected failure | Those clients can no longer check in | Deleted with their code and their known issue. `a_changed_total_limit_adds_no_spending` keeps one situation |

These changes are valid:

- The stripes in `client/test_deliveries.py`. They describe the plan, and the test's assertions about them are the same.
- The allocator's limits that grew by one release or one timeout, because no job takes clients any more.
- The rates in `test_idle_clients.py`, which follow a larger reserve.
- `support/aggregators.py` waits 60 s for a verdict instead of 0.5 s, which no list says. Two tests cover the expiry.
- The audit's planted excess of 1% now survives the encoder's retry, with the same assertion. `support/clients.py` reads its hook after the save.
- The walkthrough reserves 18 ports, the dashboard has a sixth chart, and `issuer/test_directory.py` states its policy. Their other assertions are the same.
- `test_budget_shortage.py` omits `model`, and `test_chats.py` names its ignored key `score`. The changelog announces both new refusals.
- `deterministic/test_funnel.py` keeps its `dropped_out` client, and adds one whose trainer raises.
- The three tests of clients that cannot read a job's format. A refused client is in no sample, so a partly upgraded fleet gets the wait of `round_1_waits_until_enough_unrevoked_clients_have_checked_in`.
  But the plan now counts such clients, so state `fleet_size` until they are upgraded.

## Planted bugs

`deterministic/mutations.py` has at least one for each of P1 to P5, and those of `test_promises.py` all fire. The tests in `tests/audit` plant those for P6. All 67 planted edits in the tests still matched the source.

| Planted by the reviewer | Caught by |
|---|---|
| Every proof is valid | The new `failure_case_14_huge_update`, and not the previous one |
| No commit timeout | All 8 cases of `releases_its_minimum` and `a_stalled_job_keeps` |
| A timeout releases no stalled client | 11 of 16 cases of `keep_their_periods` and `half_of_the_clients_fail` |
| A donor releases its minimum | `a_healthy_job_keeps_its_minimum`, in 3 of 4 cases. Three guards overlap, so all had to be removed |

## Promises and known issues

The text of P1 to P6 is unchanged, and the threat model only loses the plain jobs. Every known issue in the README has a strict expected failure.
One behaviour is weaker, and the changelog says so: `priority` preempts no minimum. The two known issues about hung and slow trainers left the README, although parts remain as
[documented behaviour](../../docs/shared-fleet.md#scarce-clients): a hung job keeps its clients for ten minutes, and a slower step restarts.

## Not checked

- The new tests of the norm proof, the native client and the timeline, and the diffs in `tests/javascript`. The reviewer relied on the lists there.
- The bodies of the deleted tests of the range checks and the plain codec. It compared their names with the replacements.
- Whether the known issues that did not change are still accurate.
- Random faults beyond the default seeds. Even seeds now run masked jobs, so their executions differ.
