# A4: a resync never ended on a damaged base

**Found by** a model tester of the resync, with `resync/stale_resync_never_repairs_base`. In 110 versions 48 downloads of the trained values failed, and none was `full`.

**Cause.** The store deletes a base only with the trained values on it, and only a verification of the whole store does that, which did not start during a resync.
The fallback to `full` needed two failures of an identical download, which each new version changed.

**Fix.** A corrupt source starts that verification in a resync too, and mismatches add up per block. Two leads had the same effect: the check of one source could clear the
request for the whole verification, and the resync of an unchanged block discarded its download without verifying the stored copy.

**Tests.** The last three of `tests/client/test_model_files.py`. The script passes.

**Cost.** The resync of an unchanged block hashes it once more.
