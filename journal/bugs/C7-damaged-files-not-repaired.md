# C7: servers did not repair damaged files that they met

**Found by** model testers of review, stress and data integrity. In each case intact copies existed.

| Symptom | Cause | Fix |
|---|---|---|
| One unreadable sector on the key holders' leader stopped the job | `BlobStore` passed EIO on, and only mismatches started a repair | EIO, EBADMSG and EUCLEAN are an `IntegrityError`, also in the commit's reader. Any other error of a read ends the term, as that of a write does |
| One corrupt blob on the leader failed every export and `--from` | Both bypassed the repair | A download of a live blob first verifies it, for up to 30 s, and fetches it if it is damaged or missing. A submission verifies its inputs |
| A corrupt or deleted cache file was served, or answered 404, for good | Entries were never checked | A file is hashed before a use, at most once a second and at least once a minute. A missing directory is created again |

Not chosen for the cache: hashing when a client repeats a request needs state per client, and misses clients behind a proxy. Checking every sent buffer would
repeat after each blocked write. So damaged bytes can still be served until the next check, and the client's digest rejects them.

A coordinator that serves an aggregator does not verify first: the aggregator does, and asks the next coordinator.

**Tests.** `tests/replication/test_blob_repair.py`, `tests/coordinator/test_corrupt_blobs.py`, `a_read_error_is_corruption` in `test_source.py`, and
`damaged_cache_file_is_replaced` in `tests/aggregator/test_downloads.py`. On 4d3e2e4 reads raised OSError, the download failed its digest, and the cache never recovered.

**Original scripts.** All three pass, and `damaged_cache_is_served_for_good --corrupt`.

**Cost.** One more SHA-256 per exported blob, and per use of a rarely used cache file, whose request waits up to 0.25 s. Not measured.
