# G1: a withdrawal just before round 1 crashed the job's runner

**Found by** a model tester of recorded histories, with `history/withdrawal_before_round_one_pauses_job`. The runner failed with `KeyError`, and three failures paused the job.

**Cause.** The readiness is a snapshot of the last refresh, and a withdrawal removed the client only from the table. The first cohort came from the snapshot.

**Fix.** `Invitations.readiness` drops the clients whose invitations have ended since the refresh, so no reader sees one. It filters once per read after a removal, not once per removal.
Filtering only in `choose_first_cohort` would have left the same stale entries in the status and the funnel.

**Test.** `test_clients_that_withdraw_after_the_last_refresh_are_not_in_the_first_cohort` in `tests/coordinator/test_scheduler.py`. The script passes.

**Cost.** One pass over the invited clients after a batch of reports that has a withdrawal.
