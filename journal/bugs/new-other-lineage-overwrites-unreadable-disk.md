# Another lineage overwrote a disk whose records were unreadable

**Found by** a model tester of replication. Three coordinators started without their volumes. The real disks returned one at a time, each with 8 s of `EIO`, and the empty lineage replaced all three.

**Cause.** [The earlier fix](new-read-error-at-start-erases-cluster.md) guarded only a new lineage. Beside a majority, an unreadable disk still counted as empty.

**Fix.** A replica that loaded neither record file, and had a read error on one, halts with `unreadable_record` and retries. If either file is intact, it identifies the lineage, so one bad sector is still repaired.
A second tester showed that this missed a branch of the same lineage: only `committed.json` revealed it, so one bad sector there erased six versions.
Counting `record.json` as committed then halted a former leader whose last write no majority had accepted, and missed an absent file. Now the latest record with a successor in its own term counts, which is certainly committed. Looking only at the last term had missed a disk that ended with a takeover.
Beside a damaged file the record itself counts too, but only against a term that followed a restart.

**Test.** Those of `tests/replication/test_unreadable_state.py` from `other_lineage_does_not_overwrite` on. Each fix has a case that fails without it.

**Cost.** If both files stay unreadable, or one does and the other is absent, the operator must move the data directory away. So too for a former leader with a damaged `committed.json` and a last record that no majority accepted, if a replica that had just restarted elected its successor. `conflict_reason` has one more value.
