# One damaged inode stopped the deletion of all blobs

**Found by** a model tester of disk faults. After it cleared the ext4 inode of a released blob, a coordinator kept 134 unreferenced blobs, and a key holder 234.

**Cause.** An error on one file ended the garbage collector's pass. The scrubber's fix for the same mistake had not been applied here.

**Fix.** A damaged file is logged and skipped, in the search and in the deletion.

**Test.** Both cases of `one_damaged_inode_does_not_stop_the_deletion_of_other_blobs` fail without the fix.

**Cost.** The damaged file stays until `fsck` removes it. A node with a damaged inode of a referenced blob still exits at its start, and names the file.

**Closed** by [one repair path](../blob-ownership.md#repair): such a blob is missing, and is fetched from a peer.
