# `token revoke` hung for 10 minutes if the leader fell silent while it waited

**Found by** a model tester of access, who stopped an aggregator and paused the leader 5.5 s into the command.

**Cause.** aiohttp cancels its read timeout after a `100 Continue`. Also, the 30 s of retries began at a follower's redirect, so a long wait at the leader used them up.

**Fix.** The leader [sends no interim response](new-revocation-fails-in-fetch.md), and a request that it held for over 20 s starts the retries' time anew.

**Tests.** Both cases of `test_revocation_that_waits_moves_on_from_a_leader_that_falls_silent` fail without the fix. The original script passes.

**Cost.** None.
