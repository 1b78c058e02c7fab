# One copied blob kept all orphans until the next start

**Found by** a model reviewer of [the fix for slow copies](new-slow-copy-loses-blobs.md). Unreferenced blobs from before the start, such as a key holder's seeds after a crash, stayed although the copied blob was deleted or referenced.

**Cause.** The garbage collector never reset its flag for copied blobs.

**Fix.** It derives the set of unreferenced copied blobs from each listing.

**Test.** Both cases of `orphan_from_before_the_start_is_collected_once_no_copied_blob_remains` in `tests/replication/test_replaced_directory.py` fail without the fix.

**Cost.** Two lookups per blob and listing.
