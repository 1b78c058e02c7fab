# The runbook's steps left a thief with access

**Found by** model testers of the operator's tools and of leaks; the backdated signature by a model reviewer.

| Symptom | Cause | Fix |
|---|---|---|
| A replaced coordinator could delete a job's key | Its second token, the grant, had a random id that nobody recorded | With the operator's own key holders, each node's grant has the node's token id. `replace` prints its revocation, and adds it to the key holders' credentials. Another party's grants have a generation, which `grant --replace` advances. `token:grant.0` also covers all grants of earlier releases |
| A queued job ran under a stolen key, and the thief knew its noise | A job's key is created at submission, and the runbook named only the running job | The runbook and `replace` say to cancel every job first. No disk predicts the noise any more ([B1](B1-repeated-noise.md)), and key holders refuse a job whose identity key is retired |
| An expired key signed exports | The signer chooses `iat` | `verify --authority` judges expiry by the verifier's own date: now, or `--received` |

A queued job cannot get a new key, because its descriptor is the parent of version 0. Stopping all jobs at a key holder's revocation would
stop them at every replacement of a failed machine. The printed steps also lacked the last enrolment and the last grant, until which
clients and nodes trust a retired key.

**Tests.** `tests/security/test_grants.py`, and `expired_key_cannot_backdate_a_signature` in `tests/operations/test_accountability.py`. On 4d3e2e4 the old tokens and the
signature are accepted. Both original scripts pass. With `--retire-first` the second still exits with 1, because it follows the old runbook and expects the job
with the stolen key to run; that job is now paused with the reason. The new steps for a token, a coordinator, an aggregator and a key holder were
followed on real processes, with the operator's key holders and another party's: every node refused the old tokens, and jobs went on. That run left out
the cluster's certificate rotation, which the first script has, the new `sample_key`, and the steps for `authority.toml`.

**Cost.** An export that is older than its certificate, up to 735 days, needs `--received` or a new export.
