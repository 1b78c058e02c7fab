# New: `job status` does not name a key holder's lost cost ledger (open)

**Found by** CI, with no script. `test_lost_envelopes_pause_the_job_and_another_one_runs_after_its_cancellation` damaged every blob of the only key holder.
Since [a policy with plain jobs adds an entry](r6-new-restore-hides-plain-job.md), those include a ledger, and the job waited instead of pausing.

**Cause.** A key holder without its ledger ends each term, because it would forget costs. That is right, but only its log names the blob, about seven times a second.
The job's status says that the key holder "is follower and serves no job yet".

**Tests.** In `tests/coordinator/test_key_holder_read_errors.py`, the old test now spares the ledger, with the same assertions.
A new one shows that the job waits, and continues once a copy of the file returns. `test_job_status_names_a_lost_cost_ledger` is expected to fail. No fix was tried.

**Cost.** Losing every copy of the ledger now also stops key holders that have served no private job.
