# Check-ins during a pause enlarged the job's record

**Found by** a model tester of [an earlier fix](new-pause-loses-reported-costs.md), which caused it, with 10,000 clients that checked in during a private job's pause.

**Cause.** Every 5 s the leader merged its quantiles with those that it had stored last. Their ranks change with the number of clients, and a merge keeps the ranks of both.

**Fix.** It merges them only with the quantiles that it found when it took over the job.

**Test.** `do_not_accumulate_quantiles` in `tests/coordinator/test_report_retention.py` stores 1,210 quantiles without the fix, and at most 256 with it.

**Cost.** None. Each failover after a pause can still add 256 quantiles to both distributions.
