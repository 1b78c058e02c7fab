# New: a suspension during one measurement delayed every later change of job

**Found by** a model tester, with `suspension_in_load_delays_next_job`. After a SIGSTOP of 20 s during a load, the next two jobs of one round took 32 s each instead of 2 s.

**Cause.** An unload's fixed time includes a garbage collection, which the load timed once. Private jobs of one workload keep that value. Every other measurement takes the shorter of two runs.

**Fix.** This one does too. No other single measurement remains in the client.

**Test.** `test_suspension_during_the_timed_garbage_collection_lengthens_no_unload`. The script passes, with 1.9 s and 1.3 s.

**Cost.** One more garbage collection per load of a job with a schedule.
