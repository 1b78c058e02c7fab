# A refill ignored the cohort limit, and spent a job's last budgets

**Found by** traces of the modelled jobs that [still stopped](new-cohort-limit-ignores-repeats.md), and by adding dropouts to that sweep. With 15 of 130 clients running and a budget of three rounds each,
6 rounds with `min_updates = 6` had a cohort limit of 6. One dropout in round 1 made rounds 1 and 2 take all 15, and the job stopped at version 4.

**Causes.** The cohort limit assumes that no cohort exceeds it, and that the clients with the most budget train first. The scheduler kept neither condition:

- A refill added every ready client to both open rounds, up to the job's largest cohort.
- Rotation ranked a member by its reported budget, which still included its unpaid open rounds. Members stayed until they were spent, and the round after them began with a refill.

**Fix.** A refill adds clients up to the cohort limit, or as many as the round needs. Rotation and the limit share one count, of the rounds that a client can pay for after its open ones.
Noise, admission and the clients' accounting are unchanged, and so is a job whose budgets do not limit it. The status of a job without budget now also says that its latest version can be exported.

**Measured** in the fleet model, on the jobs of 5 to 10 rounds in `experiments/scarce_budgets.py`, with 6% dropouts and the fewest clients that open round 1, or one more. 88 of them have two clients or more beyond `min_updates`.

| Change | Jobs that run out of budget | Updates a round, over `clients_per_round` |
|---|---|---|
| None | 10 | |
| The refill's limit | 8 | 0.820 |
| **That, and the rotation's count** | 4 | 0.825 |
| Those, and a limit that assumes the worst choice of the next cohort | 4 | 0.825 |

Faster check-ins while budgets are scarce saved no further job. The design was chosen on those jobs. On 200 others of 5 to 24 rounds, from `scarce_budgets 1000 100 0.06`, **10 ran out of budget before, and 3 do now.**
Those three lack only their last round.

**Fixed later,** by [a reserve](r6-K22-last-rounds.md). A short job could lack its last round, mostly if a budget pays for every round but one. `min_updates` clients must then each skip a round, and the few others may be absent or not yet invited.
No estimate can exclude that, because clients can leave at any time. `budget_is_left_for_the_last_round_if_it_pays_for_all_rounds_but_one` was expected to fail.

| Rejected | Why |
|---|---|
| A spent client sends an update of norm 0 | It would fill the minimum sum size with zeros. The key holders also limit a subject's rounds, since a harmful client can state any norm |
| Close the last rounds below `min_updates` | It is the operator's stated minimum, and in a small job also the policy's |
| End the job by itself | New clients can still finish it, and its last pass cancels part of the noise |

**Tests.** `replacing_a_dropout_does_not_spend_the_budgets_of_all_ready_clients` fails without the fix, and `budget_is_left_for_the_last_round` was expected to fail.
