# H1: printed steps omitted the issuer, and `upgrade --check` the cancellation of jobs

**Found by** a model tester of the operator's tools.

| Script | Cause | Fix |
|---|---|---|
| `operator/replace_steps_omit_issuer` | Only `rotate` named the issuer, which kept a replaced node's address and served no device | `list_issuer_steps` serves `replace --address`, `renew`, `set-public-url`, `add-key-holders`, `set-policy` and `rotate`, and says when devices need a new bootstrap file |
| `operator/upgrade_check_omits_cancellations` | An absent `data` directory read as a coordinator without jobs | An outdated directory without a coordinator's data prints the general notice, and where to list the jobs |

**Tests.** `test_steps_name_an_issuer_whose_files_change`, and the last of `tests/upgrade/test_command.py`.

**Original scripts.** Both pass.

**Cost.** None.
