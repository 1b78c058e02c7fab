# K26: an overloaded emulator worker's memory was unbounded

**Found** in the runs of [a million phones](../million-phones.md#memory), without a script.

**Cause.** A worker started every due client, however many had not finished their check-in, and each holds a TLS connection.

**Fix.** At most 1,000 of a worker's running clients are without a job. Further ones start late, which the run's start delays record. Clients of a job do not count, because the leader's invitations bound them.

**Test.** `test_worker_whose_check_ins_do_not_end_does_not_load_every_phone`. The million phones were not run again, so the memory was not measured.

**Cost.** During an outage the servers get the retries of at most 1,000 idle phones per worker, and the other phones' check-ins afterwards.
