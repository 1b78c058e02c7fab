# A transient read error reset a client's state

**Found by** a model tester of clients. After one `EIO`, the JavaScript client overwrote its ledger with a full budget. The Python client overwrote `training.json`, and trained its held-out chat.

**Cause.** Both took a failed read for an absent or lost file. Node's `existsSync` returns false for every error.

**Fix.** The JavaScript client accepts only `ENOENT` as absence. The Python client exits with the file's name and two remedies.

**Tests.** `only an absent record is empty` and `read_error_does_not_reset_the_history` fail without the fix.

**Cost.** A permanently unreadable `training.json` must be deleted before the client starts. No server has a copy of it.
