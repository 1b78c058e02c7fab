# An export under `flock DIRECTORY` hung

**Found by** a model tester of B4's fix, with `export_hangs_under_directory_flock`. It was a regression of that fix.

**Cause.** The publication waited without a limit for a lock of the user's own directory.

**Fix.** It waits 5 s, far longer than another export holds it, and then checks the name and publishes. A lock file of its own would stay in the user's directory after a kill.

**Test.** `test_export_ends_although_another_program_holds_a_lock_of_the_directory` in `tests/operations/test_export_publication.py`. The script passes. **Cost:** 5 s under such a lock.
