# New: a restarted replica reported `follower` before the leader counted it

**Found** by a model tester: `test_one_release_survives_a_pause_and_old_and_empty_disks` failed once in 9 runs under load, because `key-holder status` said "catching up" after `wait_until_ready` had returned.
The role and `/readyz` went from recovering to ready, back, and to ready again. An operator who waits for either could stop the next replica while the leader was excluding this one.

**Cause.** `Replica.is_voter` was true unless it had evidence of an exclusion, and that evidence can be late in three ways:

1. Between the end of the recovery and the next heartbeat, which lists the replica in `nonvoter_ids`.
2. While the leader writes the exclusion to its own disk, its heartbeats did not list the replica.
3. A replica with a slow disk stores the record that excludes it after a heartbeat has readmitted it.

**Fix.** After a recovery `is_voter` is false until a heartbeat omits the replica from `nonvoter_ids` while it has the latest commit, or until it starts an epoch itself. `nonvoter_ids` includes an exclusion that is being written. Voting is unchanged.
The wait ends after 5 s, because `replica_cut_off` is diagnosed only for a follower, and a replica that the leader cannot reach gets no heartbeat.

**Tests.** `tests/replication/test_reported_role.py`. Without the fix of 2 or 3, 18 and 20 of 110 simulated restarts with writes of 0.5 s return to `recovering`.
On three key-holder processes (`role_after_restart.py`), `/readyz` reverted in 14 of 24 restarts before the fix and in none of 24 after it.
The test's own failure did not recur in 20 runs without the fix, so its cause is inferred. A node without a revocation lease delays a status request by 0.5 s, which usually hides the first `follower`.

**Wrong guess.** The leader's queries for its peers' settings did not cause it: 12 of 24 restarts reverted before that change.

**Cost.** A replica is ready up to one heartbeat later, or up to 5 s later if it lags or hears from no leader. After 5 s it can still report `follower` and then be excluded.
