# New: after a restore, a signed export stated epsilon 8.2 where it was infinite

**Found by** a model tester of the [fix of D1](r6-D1-false-statements-of-epsilon.md), with `restore_hides_plain_job_from_cumulative_epsilon`. The script passes.

**Cause.** The coordinators' record counted as the complete list of plain jobs. A restore shortens it, and another cluster has its own.

**Fix.** Key holders whose policy permits plain jobs add one entry to their ledger before they answer anything. A merge carries it along, and no cumulative bound is stated with it.
After a restore, no bound is stated either if the key holders lack rounds of a known job, or if the restored record was of 0.5.0 or earlier.

**Rejected.** Withholding the bound only after a restore misses other clusters. Recording each plain job at the key holders would make it wait for their write.

**Tests.** `tests/coordinator/test_stated_epsilon.py` has the cases, and seeded histories with restores, damaged backups, rollbacks and expiries. Each of their four groups fails without the fix.

**Still open.** If both parties return to copies from before a job, nothing shows it. That has an expected failure.

**Cost.** A policy that has permitted plain jobs ends the cumulative bound, even if none ran. So does a restore together with a job whose rounds the ledger never listed, as before 0.5.0.
