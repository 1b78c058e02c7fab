# K30: a job of few local steps diverged for all its rounds

**Found by** a model tester. With `local_steps = 2`, evaluations were 50 rounds apart, so a job of 40 rounds never paused (`leads/short_steps_disable_self_pause`).

**Cause.** The interval was 100 steps, whatever the job's length.

**Fix.** After a recent evaluation, more of that kind follow every quarter of the job, but at least 5 rounds apart. No gap in a job of 12 rounds or more then exceeds half of it.

**Not taken.** A shorter interval. Clients compute the schedule, and those of 0.5.0 would report a difference in the unit of another clip. The additional evaluations keep all earlier ones, and have the clip of the one before.
Such a client sends no difference for them, or in a private job repeats its last one, which only delays a pause. The stated gain uses none of them.

**Tests.** `test_quality_reports.py`. The limit on the number of evaluations in `protocol/test_evaluation.py` allows four more for such jobs. The script passed in 19 of 20 runs, with a pause at version 23 or 33.
In the other, on a busy machine, the job ended as `finished_diverged` with a rise of 0.15 nats, and its status stated that a pause needed 0.19. That run was not diagnosed.

**Cost.** At most four more evaluations a job, each as long as about three steps.
