# New: with one follower's disk hung, a restart of the other halted commits

**Found by** a model tester (`hung_follower_and_restart_halt_commits`). One follower's disk hung, or its connections to its peers were dropped, and status said `Restart: safe`.
The other follower restarted between two commits, and stayed `recovering, excluded` until the first was repaired.

**Cause.** The leader counted every follower that answered heartbeats without a disk error, and so excluded the restarting one. That record, or the next version, waited for the
impaired follower with the write lock held, which a readmission needs too. Status counted that follower as a voter, and also one that the leader could not reach.

**Fix.** Both use `can_store_record`: the replica is connected, has no disk error, no write that has hung for over 2 s, and no lag of over 10 s. Status already reported a problem at those limits.
An exclusion rises a stage only if such members complete a majority. Steps down and the rules for recovery are unchanged, so the leader only omits writes that [were safe](../replica-exclusion.md#why-it-is-safe).

| Rejected | Reason |
|---|---|
| Requiring the leader's current record | Heartbeat replies trail continuous commits, and a hung disk in an idle cluster has that record |
| `cannot_download` as the sign of a lost connection | It lasts until the next download, so an idle cluster would exclude no replica. The new `has_failed_link_probe` follows the periodic probe |
| A probe result that counts only in its epoch | After a stop of the leader, its successor excluded it before the first probe had failed |
| The same condition for a step down | The step from 1 to 0 counts the returned replica, and needs no impaired member |

**Tests.** `tests/deterministic/test_impaired_follower.py` has the restarts, the status, and a halt for each of three omitted conditions. `tests/replication/test_exclusion.py` checks that an exclusion still completes
under continuous commits beside a lagging follower, and in an idle cluster after a failed download. The script passes, also with `--kill`, `--key-holder` and `--cut`.

**Cost.** While a needed member is impaired, a dead replica is not excluded, and status calls no restart safe. A failed probe can delay an exclusion until the next one, about 1 s later.
A fault that has not reached those limits when the exclusion starts still halts commits, as the fault model's second case does. Status shows a follower's dropped connections only through its lag.

**The same halt without inodes.** The tester's lead was reproduced on real processes, with `follower_without_inodes_halts_commits`: an idle follower's probe writes in place, and checked only the free bytes.
It now also needs a free inode, unless the file system reports no total. `test_disk_probe_fails_without_a_free_inode` shows it, and the script passes.

**A model tester of the fix** found three more cases. Each has a test, and its script passes.

- `failed_probe_outlasts_graceful_stop`, a regression. After a silent death, a second probe of the dead leader kept `has_failed_link_probe` set for another leader timeout, beyond the 8 s of a survivor's stop.
  A probe that follows a failure now ends when the leader is forgotten.
- `higher_latency_blocks_exclusion`, a regression. After a round trip rose to 400 ms, no new connection fitted the probe's 1 s, and only a reply raises that timeout.
  A probe that follows a failure now has at least 2.5 s, so the end of a cut can show that much later.
- `election_resets_follower_lag`. Each leader measures lags from zero, so status called a restart safe for 10 s after an election. A follower now also needs a record of the leader's epoch.
