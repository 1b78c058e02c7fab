# G6: with one of five dead, a restart of two halted the cluster

**Found by** a model tester (`replication/four_of_five_stay_halted`). Four coordinators ran, and two stayed `recovering` until the dead one returned.

**Cause.** Replicas were excluded only while exactly a majority remained. Two recovered peers of five prove nothing without an exclusion.

**Fix.** A single absent replica is excluded too. [The argument](../replica-exclusion.md#why-it-is-safe) needs two changes: stage 2 waits until all four members have stored stage 1, and a member recovers from two.
A second absence steps down to stage 0 and excludes both. Commits never wait for the fourth member.

**Tests.** `tests/replication/test_partial_exclusion.py` has the restarts, random outages, and two weaker rules that each break an invariant: recovery from one member, and stage 2 after a majority of members.
`is_in_every_quorum` is no longer true of one member, and is now `has_final_exclusion`; the existing mutations changed only in that name. `simulation.run --partial-outages` had no failure in 1,200 seeds, with 877 writes of such a stage 2, nor had 130 runs of the lineage and restart schedules with five replicas. The script passes.

The bounded model, adapted to this rule, gave little evidence. It found no violation in 7.5 million states with one restart, but the weaker recovery rule needs two, and those bounds exceeded 40 million states.

**K27** is narrower for five: once the first absent replica is excluded, a member may crash before the second is. The two cases of the fault model remain. A crash before any exclusion cannot be told from a rolled-back disk,
and a member that fails before a readmission may hold the only other copy.

**Cost.** If one of five is cut off for 30 s, and two members then fail before it is readmitted, it can no longer complete the majority. That is the fault model's second case. A stop of one of five adds four small commits.
