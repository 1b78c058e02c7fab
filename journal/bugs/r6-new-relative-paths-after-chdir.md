# new: `os.chdir` in the application changed the meaning of a client's relative paths

**Found by** a model tester, as a lead without a script. After `os.chdir`, the store no longer wrote `record.json`, which has the privacy ledger, to its locked directory. The chat file had no chats, `training.json` moved, and the profile was not found.

**Cause.** Long-lived objects kept relative paths, which the system resolves at each use.

**Fix.** `DiskStore`, `ProfileRenewer`, `ChatFile`, `MemorisationGuard` and the profile reader make their paths absolute when they are created, and `serve_client` before it compiles the kernels. Symbolic links are not resolved, so replacing one still takes effect.

**Tests.** `tests/client/test_relative_paths.py`.

**Cost.** None. Messages name the absolute paths.
