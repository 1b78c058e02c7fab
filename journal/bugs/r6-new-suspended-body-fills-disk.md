# new: a kept partial download filled the disk, and the next download started again

**Found by** a model tester of the download fixes, with `suspended_body_fills_disk`. On a disk for 1.5 models the client downloaded 10.9 MB for a model of 6.3 MB. 0.5.0 took 6.4 MB.

**Cause.** ENOSPC deleted the running download's body first, and [the suspended bodies](r6-G3-downloads-lost-at-job-change.md) only afterwards.

**Fix.** An append that finds the disk full deletes the suspended bodies, and writes its remaining bytes. Without a suspended body it fails as before.
Always keeping the body was rejected, because it would leave no space for `record.json`.

**Test.** `test_running_download_continues_in_the_space_of_a_suspended_one`. The script passes.

**Cost.** Two `stat` calls per 256 KiB.
