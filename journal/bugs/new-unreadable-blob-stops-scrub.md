# One blob that a replica could not open stopped the repair of all older ones

**Found by** a model tester of the core. One blob had another owner, as after `sudo cp`. Seven corrupt patches stayed corrupt, and status showed no problem.

**Cause.** Any `OSError` ended the scrubber's pass, and each pass began with that file.

**Fix.** The pass continues with the next blob. A blob without read permission is [quarantined](new-slow-copy-loses-blobs.md), so it counts as missing until a peer replaces it or it becomes readable.

**Test.** `blob_that_cannot_be_opened_does_not_stop_the_repair_of_others` in `tests/replication/test_service.py` fails without the fix.

**Cost.** Such a file is renamed, so correct the owner of the whole directory.
