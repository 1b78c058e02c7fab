# New: a replacement never joined if one blob had no intact copy

**Found by** a model tester (`replacement_never_joins_with_lost_blob`). One contributor list was corrupt on both remaining coordinators. The replacement stayed `recovering`, status said "lacks 0 blobs. Wait", and the next crash halted all jobs.

**Cause.** A replica stored a record without a lost blob only if its previous record had referenced that blob. That keeps an uncommitted record from spreading without its blobs, but on an empty or old disk every blob is new.
A running follower that had missed the blob's commit was stuck too. Status counted the missing blobs of the empty record.

**Fix.** A blob that every peer denies is also excused if a peer's committed record references it. A majority has stored it before, so no commit depends on the new copy. The backfill keeps asking for it.
Status reports `blob_lost` with up to three digests, but not their jobs, and gives no count for a recovery.

**Tests.** `tests/replication/test_lost_blobs.py`, with two weaker rules that the simulation catches: an uncommitted reference, and any committed record. `test_status_names_a_lost_blob_and_no_count_for_a_replica_without_a_record` in `tests/operations/test_diagnosis.py`. The script passes.

**Cost.** One query to each peer per attempt that finds a new blob lost. A replica's status has the new field `lost_blobs`, and there is one new problem code.
