# G6: with one of five dead, a restart of two halted the cluster

**Found by** a model tester (`replication/four_of_five_stay_halted`). Four coordinators ran, and two stayed `recovering` until the dead one returned.

**Cause.** Replicas were excluded only while exactly a majority remained. Two recovered peers of five prove nothing without an exclusion.

**Fix.** A single absent replica is excluded too. [The argument](../replica-exclusion.md#why-it-is-safe) needs two changes: stage 2 waits until all four members have stored stage 1, and a member recovers from two.
A second absence steps down to stage 0 and excludes both. Commits never wait for the fourth member.

**Tests.** `tests/replication/test_partial_exclusion.py` has the restarts, random outages, and two weaker rules that each break an invariant: recovery from one member, and stage 2 after a majority of members.
`is_in_every_quorum` is no longer true of one member, and is now `has_final_exclusion`; the existing mutations changed only in that name. `simulation.run --partial-outages` had no failure in 1,200 seeds, with 877 writes of such a stage 2, nor had 130 runs of the lineage and restart schedules with five replicas. The script passes.

The bounded model of five replicas, with one excluded and up to two bad disks, first exceeded 40 million states. It terminates without the late Accept of a stopped leader, and with the restrictions below.
An atomic recovery lets no other replica act between its replies. It has no blobs or lineages, and compares states by 64-bit hashes.

| Rule | Start | Epochs, writes, restarts | Restrictions | Result |
|---|---|---|---|---|
| Shipped | Stage 2 | 1, 1, 2 | Empty disks only | No violation in 15.3 million states |
| Shipped | Stage 2 | 1, 1, 2 | Atomic recovery; kept, empty or old disks | None in 12.6 million |
| Shipped | Stage 2 | 1, 3, 2 | Atomic recovery, empty disks only | None in 45.0 million |
| Recovery from one member | Stage 2 | 1, 1, 2 | The same | A lost version |
| Shipped | Stage 0 | 1, 3, 1 | The same | None in 39.9 million |
| Stage 2 after a majority of members | Stage 0 | 1, 3, 1 | The same | A lost version |

**K27** is narrower for five: once the first absent replica is excluded, a member may crash before the second is. The two cases of the fault model remain. A crash before any exclusion cannot be told from a rolled-back disk,
and a member that fails before a readmission may hold the only other copy.
The model of three loses a version under each direct remedy: if a restarted replica recovers from any one peer, and if the returned replica counts towards its own readmission, because a wiped leader then recovers from the member that seemed dead.
Shorter timeouts for the exclusion only trade the first case for the second, so neither was narrowed further.

**Cost.** If one of five is cut off for 30 s, and two members then fail before it is readmitted, it can no longer complete the majority. That is the fault model's second case. A stop of one of five adds four small commits.
