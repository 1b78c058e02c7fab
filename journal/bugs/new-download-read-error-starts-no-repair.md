# A read error during a node's download started no repair

**Found by** a model tester of disk faults. An aggregator met a bad sector on the leader and used another coordinator. The leader logged nothing, and its backups failed with only `[Errno 5]`.

**Cause.** Only a receiver that got wrong bytes asked for a verification. After a read error it gets none.

**Fix.** The sender verifies the blob after a read error. A backup's error names the file.

**Tests.** `read_error_during_a_download_starts_a_repair` and `read_error_of_a_backup_names_the_file` fail without the fix.

**Cost.** None. A backup only reads the node's directory, so it starts no repair.
