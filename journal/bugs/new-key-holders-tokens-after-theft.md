# The runbook left the key holders' tokens valid after a theft

**Found by** a model tester of operations. After the steps for a stolen token, a stolen `key-holders/operator.toml` still ended a job. A stolen key holder has also seen the
grant, the clients' credentials and that profile's token, and its steps replaced none.

**Cause.** `token revoke` reaches only the cluster, and all those are bearer tokens.

**Fix.** The runbook has steps for a token of the key holders, and a stolen key holder's include the rotation of `token`. A coordinator or aggregator likewise sees clients' and users'
tokens. Binding the grant to a receiver would not have covered the credentials and the profile.

**Tests.** The two `test_procedure_for_a_stolen_...` in `tests/security/test_grants.py` take their commands from the runbook, and fail with the former one. The original script's steps are the old ones; its control has the new ones.

**Cost.** One more rotation after such a theft.
