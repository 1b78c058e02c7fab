# New: a job whose range checks were refused kept every client

**Found by** a model tester (`damaged_ledger_starves_other_jobs`). After the cost ledger was damaged, a plain job beside the private one was still at version 0 after 200 s.

**Cause.** The key holders refused the checks, which is no outage. The aggregator still counted the unchecked uploads as active, and the stall detector takes active uploads for progress.

**Fix.** While the key holders refuse a job, its unchecked uploads are not active. Any other failure of a check was already an outage. The job is then blocked after its timeout.
The tester suggested counting only received bytes as progress. That needs another field, and an upload that waits in a busy aggregator's queue would count as a stall.

**Test.** `test_a_job_whose_range_checks_are_refused_gives_up_its_clients`. The script passes: the plain job had version 3 after 49 s. There is no cost.
