# A replacement took a key holder's port

**Found by** a model tester of the operator's tools. In a local cluster of five coordinators, `cluster replace --address` chose key-holder-1's port for replication, and the replacement exited.

**Cause.** The used ports came from one directory's topology, and the key holders have their own.

**Fix.** They come from both, and a stated port that is in use is refused. The first attempt read the `cluster.toml` of every ancestor directory, so another program's file made the command fail. Only the cluster that owns the key holders counts.

**Test.** Each test of `tests/operations/test_shared_host_ports.py` fails without its fix.

**Cost.** None.
