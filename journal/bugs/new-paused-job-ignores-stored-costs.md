# A new leader planned without a paused job's stored costs

**Found by** a model tester of [an earlier fix](new-pause-loses-reported-costs.md). A job with full spools was paused, its clients went offline, and the leader restarted.
A continuation's plan then lacked the costs that the clients had reported.

**Cause.** A plan used the stored costs only once their job had ended.

**Fix.** It always includes those that an earlier leader stored.

**Test.** `stored_costs_of_a_paused_job` in `tests/coordinator/test_report_retention.py` fails without the fix.

**Cost.** After such a failover, a plan counts the paused job's open rounds twice, as paid and as reserved, which means more noise. Cancelling the job first avoids that.
