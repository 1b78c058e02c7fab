# A raw download needed twice its size on a client's disk

**Found by** a model tester of the client, by reading. The body was copied into its blob, so `download = "raw"` needed `M + 3 B` against the documented `M + 2.8 B`, and frozen tensors twice their size.

**Fix.** A body that is the blob is verified, synced and renamed.

**Test.** `tests/client/test_disk_store.py`: `raw_download_is_verified_and_needs_no_space_for_a_copy`, which fails without the fix.

**Cost.** Not measured.
