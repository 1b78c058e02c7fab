# One replica's 401 stopped every command, and every masked job

**Found by** a model tester of the core. A follower with a fast clock, or with the keys from before a rotation, made `job cancel`, `token revoke` and
`cluster status` fail. Such a key holder halted masked jobs, and status said that it did not answer.

**Cause.** A node checks the token before it names the leader, and `LeaderFinder` moved on only after a 503.

**Fix.** It also moves on after a 401, and raises that only from the node that a follower named, or once all were asked and a majority refuses.
Status reports one node's 401 as `token_refused`.

**Tests.** The two `that_refuses_the` cases of `tests/deterministic/test_status.py`. Before the fix the command raised the 401, and status blamed the range checks.

**Original scripts.** `coordinator_follower_401_blocks_commands` and `key_holder_follower_401_halts_jobs`, also with `--clock`, pass.

**Cost.** A bad token is refused only after every node was asked, so a silent node adds its timeout.
