# new: a submission was refused as "not staged" while the leader repaired one of its blobs

**Found by** a search for intermittent tests: `test_downloads_and_a_new_grid_use_the_intact_copies` failed in 1 of 3 runs with paused server processes.

**Cause.** A replica renames an unreadable file, and the repair restores the name. The submission computed the path before the repair and checked it afterwards.
No other caller of `get_path` holds a path across `ensure_blob`.

**Fix.** It computes the path after the repair.

**Test.** `test_submission_accepts_a_blob_whose_repair_restores_its_file_name`. There is no script.

**Cost.** None.
