# Three documented steps ended in a broken cluster

**Found by** a model tester of the operator's tools, and the last by a model reviewer.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restore into a new cluster revoked its nodes | Every cluster had the same node token ids | New authorities add a random suffix | `revocation_of_a_node_matches_no_node_of_another_cluster` |
| After `token revoke subject:operator`, `cluster up` failed, also after `renew` | It waited with `operator.toml`, whose subject was fixed | It issues its own viewer token, and `operator.toml` keeps its subject | `cluster_starts_and_renews_after_its_operator_subject_is_revoked` |
| No enrolment on Python 3.15 | `sqlite3.connect` got its timeout by position | A keyword | `enrolment_registry_passes_only_its_path_to_sqlite_by_position` |

The tests fail on 4d3e2e4. The first two original scripts pass; the third needs Python 3.13 or later, and was not run. A cluster that an
earlier release created keeps its ids, so create the target of such a restore with 0.4.0.

**Cost.** Node token ids of new clusters have a random suffix. No fix touches the data path, and none was timed.
