# New: `job status` did not name a key holder's lost cost ledger

**Found by** CI, with no script. `test_lost_envelopes_pause_the_job_and_another_one_runs_after_its_cancellation` damaged every blob of the only key holder.
Since [a policy with plain jobs adds an entry](r6-new-restore-hides-plain-job.md), those include a ledger, and the job waited instead of pausing.

**Cause.** A key holder without its ledger ends each term, because it would forget costs. That is right, but only its log named the blob, about seven times a second.
The job's status said that the key holder "is follower and serves no job yet".

**Fix.** The key holder keeps the error of its load, and gives it in its refusals and its status. So `job status` and `cluster status` name the blob, and `fedlap_key_holders_available` is 0.
It waits before it resigns, from 0.05 s to 10 s in successive terms. A caller whose last answer was a redirect reports the error of the node that it named.

**Tests.** In `tests/coordinator/test_key_holder_read_errors.py`, the old test now spares the ledger, with the same assertions.
A new one shows that the job waits, and continues once a copy of the file returns. The expected failure is replaced by one that waits for the blob's name in both statuses, and for a delay of 5 s.

**Cost.** Losing every copy of the ledger now also stops key holders that have served no private job. A returned file takes effect after up to 10 s. `ReplicaStatus` has `load_error`.
