# A8: blobs were trusted unhashed

**Found by** a model tester of data integrity. One flipped bit on the leader gave a resubmitted model a grid 16 times as coarse, for the whole job.

**Cause.** The submission mapped the blocks and checked only their sizes. **Fix.** It verifies or repairs every blob, and computes the grid from
bytes that were hashed after they were read. No server maps a file any more, so EIO is never a SIGBUS.

Every read of a server's disk that can reach a version or a release:

| Node | Bytes | Use | Verified by | Before |
|---|---|---|---|---|
| Aggregator | Spool files | Sums | CRC-32 of each read ([A6](A6-unverified-spool.md)) | Not verified |
| | Ranges beyond an upload's prefix | Validation, range check | The update's SHA-256 | The same |
| | Cached blobs | Building revisions | The result's digest | The same |
| | Cached files | Downloads | The client; now also [the cache](C7-damaged-files-not-repaired.md) | The client |
| Coordinator | Version 0's blocks | The grid | `read_blob` | Not verified |
| | Staged blocks and assets | Version 0 | `ensure_blob`, and each receiver | The receivers |
| | Version 0's block, master copy | The next revision | `SourceReader` hashes what it returns | The same |
| | Stored masked sums and their selection | Finishing a round | `read_blob` | The same |
| | Patches and snapshots | `--from` | `read_blob`, and the result's digest | The same |
| | Descriptors, manifests, logs, indexes | State | `read_blob` | The same |
| | Any blob | Peers, aggregators, exports | The receiver's digest | The same |
| Key holder | Descriptor, batches of mask seeds, release, costs, revocations | Release, budgets | `read_blob` | The same |
| Both replicas | `record.json` with keys and noise secret, `promise.json`, `committed.json` | State | Their checksum | The same |

Numba's cache of compiled kernels is code, like the installed packages, and has no checksum. Memory errors are outside the fault model.

**Tests.** `tests/coordinator/test_corrupt_blobs.py`. With a mapped block, a job was created from bytes that changed after their verification.
**Original script:** `corrupt_blob_changes_grid` passes.

**Cost.** A submission hashes each block twice more, and holds up to two blocks in memory instead of mapping them. Not measured.
