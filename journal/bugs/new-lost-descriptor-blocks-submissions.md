# A single key holder with a corrupt descriptor refuses later jobs

**Found by** a model tester of disk faults. The running job paused as `key_lost`. After the stated remedy, a cancellation, the next submission failed with "no coordinator has an intact copy of blob".

**Cause.** The key holder still reads the cancelled job's descriptor, and has no peer to fetch it from.

**Fix.** None was tried. The coordinators have the same blob, and could send it again.

**Test.** `job_is_accepted_after_the_one_with_a_lost_blob_is_cancelled` is expected to fail.

**Cost.** None.
