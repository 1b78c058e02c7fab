# G8: a download was told that a blob under repair does not exist

**Found by** a model tester (`replication/repair_answers_blob_does_not_exist`). With one flipped bit on the leader and a repair of over 30 s, `job export` failed with "does not exist".

**Cause.** `prepare_download` returned normally after its timeout, and the handler then found the blob marked as damaged.

**Fix.** It raises the new 503 `repair_pending`. `LeaderFinder` counts that as progress and logs why it waits. A repair that stalls fails, and then gives an ordinary 503. Earlier clients retry it like any 503.

**Other places.** Every download of the operator's tools uses this handler through `OperatorClient.download_blob`.

**Unchanged.** HEAD still answers 404 for a damaged blob. A submission uses it to decide what to upload, and that upload is the only repair if no peer has the blob.

**Tests.** `test_download_is_unavailable_until_a_slow_repair_has_ended` and `test_caller_retries_a_pending_repair_beyond_its_retry_seconds` in `tests/replication/test_blob_repair.py`. The script passes.

**Cost.** One new error code.
