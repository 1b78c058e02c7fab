# A4: a stale update caused no resync if the check-in was answered first

**Found by** a model tester of the resync, with `resync/late_upload_skips_resync`. The aggregator answered `stale` to a request that the client had cancelled. K51, a kill before
the answer is stored, is the same bug.

**Cause.** The commit of a round deleted its update, whatever had become of its requests.

**Fix.** Both clients count an update's unanswered requests. If any is left at the commit, no round starts: the client waits for the running request, or sends one `GET`.
After a lost request, every outcome but `counted` is a resync, because that request can still arrive. The Python client stores the round in `record.json` before the first request, so
the rule survives a kill, a move to another job and a lost update file. A job that `record.json` has lost is resynced whole.
The audit and the promise check now record refusals inside the aggregators (`simulation/host/refusal_recorder.py`).

Counting every unanswered update as stale was rejected: the answer to a round's last update races with its commit. Storing the round at the encoding saved a write, but a kill
during the encoding then caused a needless resync. The seeded test found that a job which the record has lost may also have an update of a round that is still open.

**Tests.** `tests/client/test_unanswered_updates.py`, `test_random_faults.py`, `tests/javascript/jobs.test.mjs`, and `stale_update_whose_answer_never_arrives` in
`tests/audit/test_planted_faults.py`. The script passes. Three changes to existing tests: those that commit a round during its upload answer that request themselves, `list_uploads` of
`test_transfers.py` omits a query that an unconfirmed answer asks for and one for an unknown outcome, and `update_is_charged_durably_before_it_is_saved_or_sent` completes the second write.

**Cost.** One more write of the record before each upload. One `GET` after an interruption or a lost request, and a block's trained values if that update has not counted. A kill between a `stale` answer and the update's deletion can cause two resyncs.
