# B5: wiped clients opened a job that could not finish

**Found by** a model tester (`leads/wiped_clients_start_unaffordable_job`). Reinstalled clients reported a full budget, so round 1 opened, and the job spent the other clients' budgets and stalled.

**Cause.** The estimate of the affordable updates counted only the clients' reports.

**Fix.** Before it opens round 1, the runner fetches the ledger's cost of each measured client, and decides again. The lower remainder counts there, and in the limit on the cohort's size.
Clients that are measured after round 1 count with their reports until the key holders refuse an update.

**Tests.** `test_round_1_waits_although_wiped_clients_report_a_full_budget`. The script passes.

**Cost.** Round 1 of a private job waits for one round trip to the key holders. Their reply can now list costs by client, which follow from participation alone.
