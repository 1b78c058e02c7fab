# Clients that the key holders had revoked still counted as budget supply

**Found by** a model tester of the core. The key holders revoked 56 of 100 clients at version 2. The cohorts did not shrink, and the job stopped at version 44 of 60, without naming the cause.

**Cause.** The leader knows only [its own revocations](new-revoked-clients-count-as-supply.md). A client with the verdict `envelope` kept reporting its whole budget, and was preferred for it.

**Fix.** Such a client reports `is_credential_refused` until an update is accepted or its credential changes. The supply and the census treat it like one that cannot load the model, and `job status` counts these clients.

**Rejected.** A refusal of the job would end the invitation, but the client must keep sending its update in case the key holders' clock is wrong. A budget of 0 during the backoff would count again after 30 s.

**Tests.** `refused_credentials_lower_the_cohort_limit` stops midway if the leader ignores the field, and `client_reports_a_refused_credential` checks the client. The tester's script passes.
The JavaScript client at first did not send the field, which `reports_a_refused_credential_until_it_is_replaced` in `tests/javascript/test_renewals.py` shows.

**Cost.** One optional field in a check-in. A revoked client counts until its first refusal, and again after a restart. It can still be invited, which slows rounds.
