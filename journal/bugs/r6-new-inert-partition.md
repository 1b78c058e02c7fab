# New: a partition in partial_faults.toml never fired

**Found by** a model tester of the core, with `partial_faults_scenario_has_inert_fault`: `simulate` exited with 1.

**Cause.** The fault cut the leader from the clients. A client stores its aggregator, so not even a restarted one contacts a coordinator.

**Fix.** The fault now cuts an aggregator from the clients, in the same round and for the same 20 s, beside the same 25 restarts.

**Test.** `test_shipped_scenario_cuts_clients_only_from_servers_that_they_contact`. A copy of the script that selects the new fault exits with 0: both faults fire, and delay a round by at most 0.19 periods. The full 190 rounds were not run.

**Cost.** None to the product. Results of this scenario are not comparable with earlier ones.
