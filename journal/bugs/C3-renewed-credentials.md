# A renewed credential stalled the job, or spent the budget

**Found by** model testers of the clients and of privacy. The round that ran when the profiles expired never closed, and a restart with a new enrolment did not help. A `refresh_token`
that returned a string had 23 of 23 updates charged and refused. A client exited with "has no other token" beside a renewed profile.

**Cause.** An update got its credential at the round's start, and after `envelope` the same bytes were sent for ever while further rounds were charged. The hook was called only after a 401,
and its last "no token" counted as final while the backoff suppressed another call.

**Fix.** The credential is taken at encoding, and its digest is stored with the update. An update with a replaced credential that is refused, or that no aggregator holds, is dropped
and trained again, which costs no budget. While the current credential is refused, the hook is called and rounds start only with a backoff. If it has also expired, the client refuses masked jobs
with that reason. "No token" is final only for requests from before that call.

**Rejected.** Trusting the local clock alone would lock out a device whose clock is ahead. Refunding a refused round would let an aggregator reset budgets.

**Tests.** `tests/client/test_credentials.py`, and in `test_access.py` `earlier_lack_of_a_token_is_not_final` and `refused_credential_is_replaced_through_the_hook`. All fail without the fix,
the last by a stall. The four original scripts pass. `--rotation` lost its trigger, because running clients now reread their enrolment; a copy that omits the enrolment between the rotation's steps passes.

**Elsewhere.** A refusal that took over 0.5 s followed a `received`, and the client never learnt of it. Such an answer now has `retry_after_seconds`, and the aggregator keeps the refusal for the next request.
That costs a `GET` for each half stall timeout without a verdict. Two tests show it, in `test_credentials.py` and `tests/aggregator/test_masked_uploads.py`.

**After a restart** the client had forgotten the refusal, and was charged again. `record.json` now holds the digest of a credential that was refused after its expiry. The JavaScript client
was charged in every round, and now keeps that digest too. It also exited while its enrolment file was being copied, and ignored a `budget` refusal.
The tests are `restarted_client_is_not_charged` in `test_credentials.py`, and `tests/javascript/test_renewals.py`. All fail on 47fad43.

**Each successful renewal doubled the hook's backoff,** until that exceeded a short token's lifetime. A 401 from a server that had accepted the token now resets it.
`each_expiry_of_an_accepted_token_calls_the_hook_without_a_backoff` fails on 47fad43.

**A routine renewal trained a round again,** if no aggregator held the update at that moment. With an issuer, renewals are routine and the previous credential stays valid.
Now only the key holders' refusal drops an update. `upload_continues_through_a_renewal` fails without that.

**Cost.** A refused credential can cost one round's training and a second upload. An expired credential is charged once, for up to two rounds. `record.json` has one more optional field. After a refusal by key holders with a wrong clock, a client
whose round closed without it waits for up to its backoff, from 30 s to 1 h.
