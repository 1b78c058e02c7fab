# New: a lost index blob was not rewritten while one coordinator was down

**Found by** a model tester (`absent_coordinator_prevents_index_rewrite`). With one coordinator excluded, the index of ended jobs was corrupt on the other two. Neither rewrote it, status showed `Restart: safe`, and the restarts lost the last copy, in memory.

**Cause.** The rewrite waited for `lost_blobs`, which needs a denial from every peer.

**Fix.** The rewrite starts whenever the local disk lacks an index blob, because the digest verifies the bytes. Until then status shows `Restart: not safe`.

**Tests.** `test_lost_segment_is_rewritten_while_a_coordinator_is_down` in `tests/operations/test_lost_indexes.py`. The script ends with the job intact.
The test deletes the files, or flips a bit. After a flip it sends `VerifyBlob`, because the scrubber did not find the damage within 60 s on an overloaded core.

**Status named no file** while a peer was unreachable, and reported `catching_up`. It now reports `blob_lost` once every reachable replica lacks the blob, if those are a majority.
The remedy starts with the unreachable replicas, from the new field `possible_holder_ids`. Discarding a record still needs a denial from every peer.
`tests/replication/test_lost_blobs.py` has the case, and that of an isolated replica, which names nothing.

**Status then contradicted itself**: `blob_lost` said to replace no disk, while other entries advised replacing the unreachable replica. All now permit a replacement only for a lost machine or disk, which discards no copy.
`test_status_with_a_lost_blob_advises_a_replacement_only_for_a_lost_machine_or_disk` in `tests/operations/test_diagnosis.py` shows it.

That condition needed a fetch, which a recovering replica does not make, so a model tester lost a blob by following the advice (`recovering_replicas_advise_replacing_last_copy`).
Status now always advises a replacement only for a lost machine or disk. `test_recovering_replicas_advise_a_replacement_only_for_a_lost_machine_or_disk` shows it, and four tests expect the new text, which a model tester found as strict.

**Open.** If both coordinators restart before the rewrite, their terms also end without the 2 s delay of a lost index. That delay is not applied to `UnavailableError`, because it would slow the failover from a leader that cannot reach its peers.

**Cost.** A coordinator may encode its indexes in a thread while it downloads the same blob from a peer.
