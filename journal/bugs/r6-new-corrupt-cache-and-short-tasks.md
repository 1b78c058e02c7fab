# new: one flipped bit in a cache kept clients with short tasks from ever getting the model

**Found by** a model tester of the clients, with `corrupt_cache_blocks_short_tasks`. In 18 tasks the file was downloaded and discarded 7 times, without a warning.

**Cause.** The partial download survived a restart, but the memory of the cache's failure did not. So the next task continued a good prefix at the same bad cache.

**Fix.** `record.json` lists the blobs that are to be completed from the aggregators, in any job and until they are stored. A blob joins the list after a wrong digest, after as many failures
as there are caches, or if the task ends before the cache has answered. Every wrong digest is a warning that names the URL.

A count beside the partial download was rejected: it would be lost with the body, and every custom store would have to keep it.

**Tests.** `tests/client/test_long_downloads.py`. The script passes, but its slow client now leaves the cache for its rate, before the flipped bit. It also passes on a copy of the client that stays with a slow or silent cache.

**Cost.** A new field of `record.json`, with a default, and two writes of that file per failed download. The counts that lengthen a timeout, or replace trained values with a full block, still start at 0 in each process.
