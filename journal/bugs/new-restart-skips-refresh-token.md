# After a restart with an expired credential, `refresh_token` was never called

**Found by** a model tester of the clients. The client refused every masked job until its token expired, and a job that needed it stalled.

**Cause.** The refusal had two copies. `record.json` restored the one that prevents uploads, but only an upload's answer set the one that calls the hook.

**Fix.** Whenever the state machine finds the credential expired and refused, it tells the token source. That also covers a plain job's upload, whose answer clears the second copy.
The hook runs after the first check-in, before the client sends a refusal.

**Test.** `test_hook_replaces_a_credential_that_was_refused_before_a_restart` fails on fae4206 with that refusal. The tester's script passes.

**Cost.** None. No format changes.
