# A9: expiry deleted the newest job, and was on by default

**Found by** a model tester of the operator's tools. After a restore, a submission deleted a cancelled continuation that held the
last copy of a trained model. By default each submission also deleted all but ten ended jobs, silently.

**Cause.** Jobs at version 0 expired first, although a continuation's version 0 is a result.

**Fix.** `retained_job_count` is unset by default. Only an untrained job with an imported model goes first; the others expire in the order
of their ends. Submission order would delete a long job before the short ones that were cancelled while it ran. The audit log derives an
`expire` entry from each removed job, and the status of the submitted job lists the ids, so a repeated request prints them too.

Earlier releases wrote their default of 10 into every `node.toml`, so a new default alone would have changed nothing for them. The file is
now format 2, and 10 in a file of format 1 counts as unset. An operator who chose 10 must say so again, which loses nothing.

**Tests.** `tests/coordinator/test_retention.py`. On 4d3e2e4 jobs were missing from the list. `test_state.py`'s test of the order now marks
its cancelled jobs as imported.

**Original script.** It passes, but sets the limit by replacing a line that no longer exists. A copy that adds the line passes too.

**Cost.** Disks grow with every job. See [the remedy for a full one](new-full-disk-remedy.md).
