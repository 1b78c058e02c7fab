# Smaller faults of operators' commands and procedures

**Found by** model testers of operations and of clients, as leads.

| Symptom | Cause | Fix |
|---|---|---|
| The documented archive of all keys had mode 644 | `tar` follows the umask, and keeps an existing file's mode | The command first creates the file with mode 600 |
| A rolling restart could not continue after a revoked grant or a key holder's new address | Status fails until the last node is deployed | It also continues if the node is back and no problem is new |
| A switch to own certificates cut the first node off | The others did not trust its authority yet | Two rolling restarts: trust, then use |
| A corrupt `enrolled.sqlite` gave a traceback | SQLite's errors are no `OSError` | An error with a remedy |
| `rotate_key` on the key holders' directory named `cluster rotate identity` | Only the command line knew their steps | The function returns them |
| `add-aggregator` and `replace --address` ignored `--base-port` | It was not stored | `cluster.toml` has it |
| Status did not mention the revocation of a replica that had restarted | Only a follower's problem had that hint | `recovery_waiting` has it too |
| After a restore, a replacement's `token revoke` failed while another aggregator was awaited | That cluster serves nobody | Status and the runbook give the order |
| A rotation's steps omitted a download cache with a copy of a node's certificate | They covered only its `ca.pem` | `activate` names it |
| `eval distilgpt2` looked for a job | Only a slash marked a hub name | A name is a job if it starts with `job-`, or the cluster has it |
| `PolledAvailability` hung on None, or on any other value that is no bool | It compared with `!=` | It uses the truth value |
| `job status` did not say that clients have no examples | It counted only refusals | It counts `has_examples`, which check-ins already carry |

The key holders keep the enrolment summary with the highest count and revision, so they adopt that of a rebuilt registry only once it has caught up.

**Tests.** Each fix but the order of revocations and the two of rolling restarts has a test that fails without it, in `test_provisioning.py`, `test_revocations.py`, `test_drift.py`, `test_availability.py` and `test_feedback.py`. Those two
procedures were followed on three coordinators, two aggregators and three key holders, and each step's condition was met.

**Cost.** `cluster.toml` has the optional `base_port`. With a profile, `eval` needs the cluster to answer for a hub name without an owner. `client_refusals` can have the reason `no_examples`.

`ProfileIssuer` still raised a bare `OSError`, because only functions were wrapped. A model tester of the operator's tools found it, and `profile_issuer_without_the_authority_file` fails on fae4206.
