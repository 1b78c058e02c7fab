# A client gave up a job while `refresh_token` was bringing a new credential

**Found by** `test_refused_credential_is_replaced_through_the_hook`, which failed once on a loaded machine. The client exited with "the client's credential has expired".

**Cause.** The key holders refused two updates at once. The first refusal called the hook. The second found the next call not yet due, and reached the state machine, which left the job and thereby cancelled the first.

**Fix.** A refusal waits for a running call of the hook, and takes over one whose caller was cancelled.

**A wrong guess.** A slow hook alone did not repeat it in 12 runs. With the key holder paused for the first two rounds, 5 of 8 runs failed before the fix, and none after it.

**Test.** Both cases of `second_refusal_of_a_credential_awaits_the_running_hook` in `tests/client/test_access.py` fail without the fix. The original test is unchanged.

**Two more ways,** which `error_of_the_hook_does_not_end_a_client` shows. It failed without either fix.

- A model tester of the clients let the hook raise one `ConnectionError`. With `stop_after_job` the client exited before the retry. It now reports the refusal, and stays while a retry is due.
- The test then showed an exit without an error, and without the final version: the new credential had arrived during a check-in that still carried the refusal. A refusal now ends the client only if it still applies.

**Cost.** With `stop_after_job`, a client whose hook fails for ever runs until the job ends. While the credential is refused, every check-in waits for a running call, not only the one that made it.
