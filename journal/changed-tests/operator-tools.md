# Changed tests: the operator's tools

| Test | Change | Reason |
|---|---|---|
| `coordinator/test_commands.py`: `test_an_equal_request_without_a_command_id_is_a_new_command`, and the expected failure for a copy without an id | Replaced by `test_a_command_without_a_valid_query_is_refused` | Such a request no longer has any effect |
| `deterministic/test_deposed_leader.py`, `benchmarks/promise_check/operators.py` | Raw commands have a `command_id` | It is required |
| `coordinator/test_feedback.py` | Expects 2 and 1 clients for two messages, instead of 3 for the commoner | That was the bug |
| `model/test_assets.py` | The mock hub accepts further options | `local_files_only` is passed |
| `training/test_sensitivity.py`: idle cores | Also mocks the affinity mask and the CPU quota | Both now limit the count. The expected counts are unchanged |
| `codec/test_kernel_cache.py`: Numba's upper bound | Skipped if the lower bound is installed | It presumes the latest permitted release |
| `simulation/test_scenario.py` | The phones' network is 240.0.0.0/5, not /8 | Each of eight sites has a /8 |
| `upgrade/archives.py` | Runs `fedlap upgrade` instead of its function | It is the documented step |
