# The printed steps of a rotation or a replacement were wrong for three deployments

**Found by** a model tester of the operator's tools, who followed them.

| Deployment | How it showed | The step now |
|---|---|---|
| A load balancer | Nothing named it, and the new `ca.pem` in clients' profiles replaced the public authorities. Either cut off every client | Names the balancer, and spares the clients' profiles |
| Key holders inside the cluster's directory | The step led to `add-key-holders --grant`, which is refused | `cluster renew` |
| The operator's own certificates | A stolen machine's replacement got the stolen key, which stayed trusted | A new authority, and the deletion of the old one |

**Cause.** The messages did not look at the deployment. The own key is still kept, because no command may overwrite it, and a lost machine's is not stolen.

**Tests.** One each in `tests/operations/test_provisioning.py`; the messages lacked these steps. The scripts for the first and the last case hard-code the former steps, and pass only with the new ones.

**Cost.** None.
