# New: after a new enrolment, clients declined a job for up to an hour

**Found by** a model tester of the operator's tools, with `enrolled_clients_keep_declining_job`. The policy was relaxed, and the clients were enrolled again and restarted, but the job stayed at version 0. The funnel named their former policy.

**Cause.** A client that leaves a refused job for another stores the time, and lists the job in `declined_job_ids` for an hour. A new enrolment changed only the open job.

**Fix.** The decline stores a digest of the enrolment, and holds only under that one.

**Rejected.** Forgetting declines at each start. An application that ends its client between check-ins would then load every declined job again.

**Test.** `test_a_new_enrolment_ends_a_decline`, with and without a restart. The script passes. The JavaScript client keeps declines only in memory, and applies a renewed enrolment to every job.

**Cost.** One optional field in the client's record. After each renewal of its credential, and once after the upgrade, a client can be offered a declined job again.
A job that it declined for a load error still waits for the hour, if the client has served another meanwhile.
