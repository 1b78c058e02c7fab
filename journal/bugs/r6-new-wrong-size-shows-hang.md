# new: a blob of the wrong size showed whether a trainer hung

**Found by** a model tester, by reading. It has no script.

**Cause.** A manifest can name any stored blob as a block. Only the trainer's thread found that its size was wrong, in a correction or an evaluation's reference. So a client resynced unless a call hung, which a chat can cause.

**Fix.** The store compares the size when it opens a revision, on another thread. A stored blob of the right size has its digest as its checksum, unless the disk has damaged it.

**Tests.** `test_blob_of_another_size_causes_a_resync_although_the_trainer_hangs`. Three tests of `test_public_times.py` had used such a blob to fail a call on the trainer's thread, and now use a damaged one.

**Cost.** One `fstat` per opened revision.
