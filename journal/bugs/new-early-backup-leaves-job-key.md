# A restored backup of 0.2.0 left a dropped job's key live

**Found by** a model tester of the operator's tools. The key of a job from after the upgrade was still listed 180 s after the restore.

**Cause.** A leader finds the keys of dropped jobs by `cluster_id`. A backup from before 0.3.0 has none, so the restored cluster drew another one than the upgrade had.

**Fix.** Both derive the id from the first submission in the audit log, or from the first job if there is none, as in 0.1.0. A cluster without any job still draws it.

**Still open.** The ids differ if 0.3.0 drew the cluster's, if the backup has no job, or if it is from 0.1.0 and a job was submitted between it and the upgrade.
The key then looks like another cluster's. Suspending every unclaimed key was rejected, because one cluster must not act on another's jobs. `key-holder end-job` deletes it.

**Test.** `tests/key_holder/test_early_backups.py` fails without the fix, and its case through 0.3.0 is expected to fail. In the tester's script, the key is suspended after about a minute.

**Cost.** None on the data path. Copies of one earlier cluster now share its id, as restored copies of later ones do.
