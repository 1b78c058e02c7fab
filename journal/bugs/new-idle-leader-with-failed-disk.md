# An idle leader with a failed disk refused every submission

**Found by** a model tester of the core. With a read-only disk and no job, the leader stayed, and each submission failed after 30 s.

**Cause.** Only a failed commit made a leader resign, and a submission fails earlier, at its staging. The probe's error reached only the status.

**Fix.** Replies say whether a replica's disk fails. A leader resigns after 2 s of failed probes if the followers with intact disks are a majority. That includes a full disk.

**Test.** `idle_leader_resigns_if_its_disk_fails_but_not_if_all_do` in `tests/deterministic/test_status.py`: the leader stayed without the fix. The original script passes.

**Cost.** One failover. If all disks are full, nobody resigns.
