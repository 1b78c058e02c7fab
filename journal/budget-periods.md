# Budgets per period

**Problem.** A budget never refilled, so a second month's continuation was refused. A budget that refills with time would let a clock spend one chat again and again.

**Choice.** A budget belongs to the chats of a period, and not to the time at which a job runs. A job names periods, reads only their chats, and each update counts in full against each of them.
Only a job without periods involves a clock. One function, `BudgetScope.sum_costs`, serves the client, the key holders and the planner. Ledger entries gain the job's periods, and no row is added.

| Question | Decision | Rejected |
|---|---|---|
| What is a period? | A range of UTC days. Costs count wherever ranges overlap | A name as the account's key: changing from months to weeks would give every chat a second budget |
| Jobs from before the setting | They count against undated chats and every period that starts before `budget_start`: two days after the setting, or [after their last charge](bugs/r6-D2-wrong-clock-second-budget.md) | Against all periods: an existing cluster would never refill. Against undated chats alone: an application that dates its old chats would refill them |
| A job without `periods` | Refused, with an example | The last complete period: an application with undated chats would train zeros, and no one would see why |
| A `created_at` that cannot be read | The chat is in no period, and the client logs its line | Undated: correcting the value would move the chat into a second budget. Guessing milliseconds |
| A time without an offset | UTC | The device's zone, which changes |
| A custom trainer | Refuses such a job unless it has `select_periods` | Trusting it: every existing one would spend all its data in each period |
| A client without any chat | Takes part, with zeros | Declining, as in other jobs: that shows whether its only chats exist |
| The cumulative epsilon | [The limits that the key holders enforce](bugs/r6-D1-false-statements-of-epsilon.md), once for each job's last period | The sample's maximum, which is no bound in a large fleet |

Months compose as Gaussian mechanisms, so epsilon 8 a month is 12.2 over two and 15.6 over three, by calculation.

**Limits.**

- A client parses a changed chat file whole, so the chats of other periods can cost a round a step. They do not change which examples are drawn or held out.
- A continuation keeps its origin's delta, also in a new period.
- Reservations are kept by rank, not by client, so unended jobs seemed to charge the same clients even if their eligibilities were disjoint.
  Plans and `budget show` now predict each group of sampled clients that are eligible for the same jobs. Beside two such jobs at epsilon 4 of a total of 8, a job for all clients got a cost of 0.94 instead of the 1.64 that was left.

**The leader computes what is left.** The command first did so from one policy query per period, which left the dashboard and other languages without it.
Validation and rehearsal without a cluster refused every job with `periods`, because their assumed policy had no budget period. It now has the one that the job names.
