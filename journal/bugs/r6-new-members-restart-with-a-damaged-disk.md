# New: commits halted if all members of an exclusion restarted and one disk was damaged

**Found by** a model tester of the core, with `survivors_restart_with_one_damaged_disk`, which now passes. Both remaining coordinators stayed `recovering` until the excluded one returned,
although the guarantees let them restart on any disk. Nothing was lost. Key holders share the code.

**Cause.** Without a recovered member, `do_members_agree` needed stage 2 on every member's disk. An empty, corrupt or old one lacks it.

**Fix.** All members must answer, and the latest of their records, R, must have stage 2. The others may be lost, or older in the same lineage. No more records may be lost than the fault model allows.

**Why it is safe.** Suppose that a commit is later than R, and take the first one.

1. The stage changes by one per commit, and a takeover commits the record that it found unchanged. So that commit has R's exclusion at stage 1 or 2, and counts only members.
2. It is on a majority, and only a minority is damaged. So one member has a record later than R, which is a contradiction.

Every member had stored stage 1 before R was written, so each later promise quorum also consists of members, and includes an undamaged one.

**Rejected.** The report suggested the stage in `committed.json`. That file can lag, so it proves no stage, and an empty or old disk would still halt. It only counts as evidence of a later commit.

**Tests.** In `tests/replication/test_exclusion.py`, `test_all_members_restart_together_with_damaged_disks` failed in all nine cases.
Directed schedules catch three unsafe variants by a lost commit: a later member's record is ignored, stage 1 suffices, and an absent member counts as empty. The first is the former `own_stage_suffices`, rewritten for the new code, with its schedule unchanged.
150 seeds of `simulation.run --outages` and 45 further runs of the new schedule, with every kind of damage, had no violation.

**Cost.** None within the fault model. Beyond it, one of three disks may be rolled back into an earlier exclusion while the other member's is lost, and the third replica does not answer.
The two used to wait, and now continue from the old record. The third then halts with `restore_conflict`, and keeps its data. Two disks that were both rolled back to stage 2 already did that.
