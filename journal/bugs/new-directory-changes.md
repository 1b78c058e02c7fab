# Changes of a cluster directory were neither atomic nor exclusive

**Found by** a model tester of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| After a failed `distrust` or `rotate ... retire`, the repetition said it was done, and nodes still trusted the key | `authority.toml` was written before any node's file was read | All files are validated first, and the topology and the authority are written last, so a repetition does everything |
| `set-policy` exited with 0, and a concurrent enrolment put the old policy back | Both rewrite `node.toml` without a common lock | Every change and enrolment holds an `flock` on the directory |
| A second `cluster replace` named a token that was never deployed | It named only the preceding generation | A revocation of a node's or a grant's id also adds the earlier generations |

**Tests.** In `tests/operations/test_provisioning.py`: `command_that_meets_an_invalid_file`, `repetition_completes_a_command` and `concurrent_command_waits`. In
`test_running_cluster.py`: `token_that_a_second_replacement_names`. All fail on 4d3e2e4. The three scripts pass.

**Cost.** None. After a full disk, some node directories are ahead until the command is repeated.
