# Tests changed by the server's model tester

| Test | Change | Reason |
|---|---|---|
| `upgrade/test_command.py::test_only_the_first_upgrade_writes` | Expects `data/etcd` to stay | The upgrade cannot know who wrote it |
| `coordinator/test_budget_planning.py`, two refusals | Match "only N of fleet_size" | The message said "only 1 clients" |
