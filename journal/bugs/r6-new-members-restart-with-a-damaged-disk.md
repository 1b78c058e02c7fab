# New: commits halt if all members of an exclusion restart and one disk is damaged (open)

**Found by** a model tester of the core, with `survivors_restart_with_one_damaged_disk`, which still fails. Both remaining coordinators stay `recovering` until the excluded one returns,
although the guarantees let them restart on any disk. Nothing is lost. Key holders share the code.

**Cause.** Without a recovered member, `do_members_agree` needs stage 2 on every member's disk. An empty, corrupt or old one lacks it.

**Failed attempt (ea99185f, reverted).** All members had to answer, and the latest of their records had to have stage 2. The others could be lost, or older in the same lineage.
The argument was that the first later commit counts only members, so an undamaged one would have a later record. The simulation caught three planted variants, and 195 runs had no violation.

That argument covers one lineage. A second model tester broke it on real processes, with `former_lineage_member_and_one_wiped_disk`:

1. A and B are the members, and C is excluded. A backup of A is restored onto C, and B's disk is empty.
2. B and C found a new lineage with A's reply. A crashes before it stores that, so its disk still has stage 2 of the old lineage.
3. The new lineage confirms a job. All stop, B's disk is wiped, and A and B start first.
4. They continued the old lineage, and denied the confirmed job. Without the change they halt.

A wrong answer is worse than a halt. The change also let two replicas continue from an old record, beyond the fault model, if one disk was rolled back into an earlier exclusion and the other lost,
although the third replica ran and only answered 0.15 s later (`members_ignore_running_current_replica`).

**Rejected.** The report suggested the stage in `committed.json`. That file can lag, so it proves no stage, and an empty or old disk would still halt.

**Not tried.** A founding could wait until every replica with a record of another lineage has stored the new one. That would close the counterexample, and needs a new step in the protocol.

**Test.** The nine cases of `test_all_members_restart_together_with_damaged_disks` are expected to fail.
