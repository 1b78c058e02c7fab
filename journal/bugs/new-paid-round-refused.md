# A client refused a round that it had paid for

**Found by** a model tester of the clients. A client that was interrupted in the last round of a small private job reported a spent budget for ever, and the job never got its last version.

**Cause.** An uninvited client refuses once no new round is affordable. A charged round costs nothing, but a refusing client is not invited, so it never learnt that this round was still open.

**Fix.** The aggregator knows the latest version. It treats such a client as available while one of its charged rounds is uncommitted, and says so with `is_refusal_deferred`, so that
`--stop-after-job` does not exit. The JavaScript client follows that field, and no longer refuses an assignment that it can afford.

**Rejected.** Withholding the refusal in the client: the leader need not invite it, so it would never learn of the commit, and never exit.

**Test.** `spent_budget_is_no_refusal_until_the_last_paid_round_is_committed` in `tests/client/test_job_changes.py`, which fails on 47fad43.

**Cost.** One optional field of the reply. A client without budget may keep its invitation until its last round commits.
