# New clients count as absent once the absent ones are revoked (open)

**Found by** a model tester of the [plan without absent clients](C10-absent-clients-in-later-jobs.md), which introduced it. A continuation was accepted after four new clients were enrolled, and refused once
the four absent ones were revoked. The refusal names a remedy that works: a stated `fleet_size`.

**Cause.** The plan has only counts. The earlier job's absent clients are capped by the present uncharged ones, and those are now others.

**Not attempted yet.** The key holders would have to report how many valid credentials are older than the earlier job. Undoing the plan would bring back a stall that spends the budgets, which is worse.

**Test.** `tests/aggregation/test_planning.py`: `new_clients_that_replace_revoked_absent_ones_are_not_absent`, which is expected to fail.
