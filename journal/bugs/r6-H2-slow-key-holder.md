# H2: a key holders' leader that is short of processor time kept its role (K24)

**Found by** a model tester, with `leads/slow_key_holder_keeps_leading`: rounds went from 1.4 s to 2.6 s under "No problems".

**Cause.** A leader resigns for its disk or its links. Nothing measured the time of the masks' sums.

**Rejected.** Followers compute no sums, so a limit on that time has nothing to compare the leader with, and a larger job would depose leader after leader.

**Fix.** The leader compares its process's CPU time with the wall time for which sums are awaited. That ratio does not depend on the job. Below a quarter of one core in three consecutive rounds of at least 0.25 s, it resigns,
at most once an hour. A single key holder, or one that has already resigned, reports `processor_starved` in `cluster status` instead.

**Tests.** Two in `tests/deterministic/test_slowness.py`, where the process time is now 0, and `tests/key_holder/test_processor_watch.py`.
The script passed in two runs. In one the leader resigned with "it got 9% of one core". In the other the link monitor moved the role first.

**Cost.** Equally starved key holders each cause one failover an hour. A leader with more than a quarter of one core keeps its role, however many cores it could use.
