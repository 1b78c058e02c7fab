# A job's key outlived a restore, and a test of a backup deleted live keys

**Found by** two model testers. After a restore, key holders kept the key and seeds of a job that was newer than the backup. And a backup that was
restored into a second cluster made the original's running job `key_lost`.

**Cause.** A leader reported exactly the ended jobs of its state. A restore drops later jobs from it, and cancels those that may still run elsewhere.

**Fix.** A key records the cluster id and the lineage that created it. Every 3 s while it has keys, a leader lists them and thereby claims its unended jobs.
It deletes its own lineage's unused keys at once, and those of another lineage once nobody has claimed them for 60 s. A key without a job is deleted only
within its cluster id, under the submission lock and a confirmed leadership. So an empty start deletes nothing. `key-holder jobs` and `end-job` serve
a cluster that is gone, and keys from before 0.4.0, which have no ids.

**First attempt.** The cluster id alone, which a restore keeps, would have let the copy delete even more.

**Tests.** `tests/key_holder/test_key_deletion.py`. On 4d3e2e4 the newer job's key stays. Both scripts pass.

**Cost.** After a restore, or for a job of 0.3.0, deletion takes a minute. An original that returns later
[regains its keys](new-copy-deletes-live-keys.md#an-original-that-was-silent-for-a-minute). One more request to the key holders every 3 s.
