# A transient read error spent a client's budgets permanently

**Found by** a model reviewer, from reading. After one `EIO` on `record.json`, the client took part in no private job until the file was deleted.

**Cause.** The client replaced the intact file with a record in which every budget is spent.

**Fix.** It still runs with spent budgets, but keeps the file as the hard link `record.json.unreadable-ledger`, and takes the ledger from it at the first start that can read it.
The link is deleted before a later charge is sent, so it never restores a spent budget. A model tester showed that the same error can fail the link. The client then exits, and leaves the file.

**Test.** `tests/client/test_record_read_errors.py`: 3 of 5 cases fail without the fix. The others cover a permanent error and a deleted record.

**Cost.** One `unlink` per saved record. Recovery needs a restart of the client, and a file system with hard links.
