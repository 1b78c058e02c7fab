# One download URL had other bytes in a later job

**Found by** a model tester of clients. `/v1/revisions/DIGEST/full` had 55,235 bytes in a job and 82,261 in its continuation, although the response is marked immutable.
A download that starts at the nginx cache and resumes at an aggregator then fails its checksum.

**Cause.** The URL names only the revision, but its encoding used the job's grid, or the job's stored snapshot. So did the jumps that two jobs can both serve:
from a revision to itself, and between two blocks.

**Fix.** These patches no longer depend on the job. `infer_grid` finds each matrix's quantum from its values, chunk by chunk, and a snapshot is encoded again.
Two other designs were rejected. A path that names the job would leave the old path wrong, and change every client and cache. Full precision throughout
would take 64% more bytes on a typical grid.

On real processes behind nginx, with Python and JavaScript clients and three kinds of continuation, 6 of 6 resumed downloads were invalid before the fix, and none after it.

A jump between two revisions of a block keeps the job's encoding. Another job serves it only if it computes the same revision, bit for bit.
A patch's header also names the 16-bit type, and its segments follow the tensors, so equal bytes in another layout have another patch.

**Test.** `test_full_patch_of_a_revision_is_equal_in_a_continuation` in `tests/aggregator/test_revisions.py` fails without the fix in 10 of its 12 cases.
`tests/codec/test_grid.py` checks the size and the round trip with an inferred grid.

**Cost.** The inference takes about 0.8 ms per chunk of 262,144 values, beside 1 to 2 ms of encoding, once per aggregator and revision. A revision with a snapshot now needs a build too.
The size is within 1% of the former one for a Gaussian matrix, and up to 30% smaller for a continuation's version 0. Full patches always have format 2, and the upgrade empties the nginx cache.
