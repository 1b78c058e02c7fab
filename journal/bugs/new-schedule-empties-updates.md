# Under the fixed schedule, a slow device sent only zeros

**Found by** a model tester of privacy, in the [fixed schedule](E1-template-timing.md). With fsyncs of 400 ms, all 30 updates of a job were zeros, and the job finished on noise.
A client that became four times slower after its measurement lost four and five rounds of ten.

**Cause.** `finish_round` synced the training history inside the scheduled call, and the measurement has no fsync. More generally, the real steps ran until only
the measured reserve was left, so whatever made the last step or the round's end slower than that reserve discarded the whole round.

**Fix.** Under a guarantee the history is written on its own thread, so a crash can lose its latest rounds. The real steps also stop when 1.5 times the
longest real step of this and the last round, plus the last round's end, no longer fits. That changes only the content of the update, and no scheduled time.

**Not done.** Measuring again during a job: a template decides whether the thread and the processor are free at that time, so the new schedule would depend on the chats.
A device on which one step takes longer than a whole round therefore still sends zeros. Its warning now recommends a restart, and an `xfail` test shows it.

**Tests.** `test_round_ends_while_the_history_waits_for_an_fsync` and `test_device_that_has_become_slower_runs_fewer_steps` failed before the fix.

**The original scripts** pass, in one run each on a busy machine. With the slow fsync, all 30 updates have 6 to 20 steps. A SmolLM2-135M client that shares its core with three
busy loops from round 2 on loses that round, and then runs one step of ten in each.

**Cost.** In a private job, a crash can lose the latest rounds of the training history, and a slowed device runs fewer steps. Not timed.
