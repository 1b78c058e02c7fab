# new: after the move to a new cluster, its own operator.toml was revoked

**Found by** a model tester who reviewed the collection of later revocations, with `move_locks_out_operator`.

**Cause.** `cluster restore` checked only the backup's entries. An aggregator's disk can bring a later `subject:operator`, the subject that every `cluster init` uses.

**Fix.** If the backup names none of the node's authorities, `restore` treats that subject as revoked. It issues a token with a new one, or without the authority prints the command.

**Tests.** The last two of `tests/operations/test_restored_operator.py`. The script passes.

**Cost.** After a move the operator's subject is `operator-XXXXXXXX`.
