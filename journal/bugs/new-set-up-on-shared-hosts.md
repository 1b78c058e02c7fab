# Set-up misread another program's `cluster.toml`, and took `localhost` for another host

**Found by** a model tester of the operator's tools. The failure of `cluster restore` was found during the fix.

| Symptom | Cause | Fix |
|---|---|---|
| Below another program's `cluster.toml`, `key-holder init` and `cluster restore` failed, and `key-holder renew` set `operator_holds_keys` | Any file of that name marked an ancestor as a cluster directory | One that does not parse as a topology counts only beside `authority.toml`, `operator.toml` or a coordinator's directory. An unreadable one still counts |
| `add-aggregator localhost` took the port of a node on 127.0.0.1 | Hosts were compared as text | The choice of ports treats both as one host. Existing directories load as before |
| `cluster init` gave an aggregator the port of a coordinator on `localhost` | Each role chose its ports alone | Aggregators avoid the coordinators' ports |

**Tests.** `tests/operations/test_shared_hosts.py` fails without the fixes, except for the cases which show that a damaged cluster directory still counts.

**Cost.** None.
