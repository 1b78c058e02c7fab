# New: `retained_job_count` frees nothing on disks without inodes

**Found by** a model tester, with `exhausted_inodes_never_expire_jobs`. A job's commits used the last inodes of every coordinator. After the runbook's remedy the surplus job remained, and commits stayed halted. Nothing is lost.

**Cause.** A disk counts as full only by its bytes. The expiry also needs new files for its index and record, and the `reserve` file frees a single inode.

**Failed attempt.** A disk with fewer than 16 free inodes counted as having no free byte. The script still failed, with one coordinator and with three, probably because the expiry's own files did not fit.
A fix needs a reserve of inodes, which was not written.

**Open.** `test_a_disk_without_inodes_counts_as_full` is an expected failure, and covers the first cause. A failed write often leaves one inode free, which the replicas' probe accepts.
