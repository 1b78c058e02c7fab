# A leader on old copies of its disks deleted later jobs' keys at once

**Found by** a model tester of [key deletion](new-copy-deletes-live-keys.md), by reading.

**Cause.** Only keys of another lineage had to be unclaimed for 60 s, and old copies keep their lineage.

**Fix.** The key of a job that the leader's state lacks must be unclaimed too, unless that state lists the job as ended.

**Test.** `leader_on_an_old_copy_of_its_disk_spares_the_claimed_key_of_a_later_job`: the key was gone without the fix.

**Cost.** The key of a submission that was never committed stays for a minute. No envelope exists for it.
