# Restarting all servers

Killing every server for 4 s made one round of `faults.toml` 13.96 s long, 2.5 periods late. The guess was the clients' back-off and
their resending. The logs showed neither: the round was already sealed, and clients had the version within 0.2 s of the first announcement.
Seconds from the restart, on a shared 32-core machine at a load average of about 50:

| Event | Before, version 60 | After, version 4 |
|---|---|---|
| The first node has imported its modules | 1.7 | 1.4 |
| The last aggregator has loaded its kernels | 3.0 | 2.8 |
| The coordinators have recovered, while loading kernels under the same interpreter lock | 3.5 | 2.5 |
| A leader | 3.6 | 2.6 |
| The aggregators have the manifests | 4.6 | 2.9 |

The whole round then took 10.6 s at a load average of 35, 1.6 periods late, and 14.6 s at 57.
So the time is CPU time, of ten Python processes and three etcd members at once. Each change by itself:

| Change | Gain |
|---|---|
| Load cached kernels without `refresh` of Numba's context, which imports and registers the whole compiler | 0.41-0.61 s of CPU per node become 0.32-0.37 s, three runs each. It uses a private method, which a test covers |
| `make install` compiles the bytecode, which `PYTHONDONTWRITEBYTECODE` otherwise never stores | About 0.15 s per node, within the noise of 0.2 s |
| No lease while the node's own etcd member starts | Recovery to leader: 0.2-0.7 s become 0.1-0.4 s |
| An aggregator fetches 4 manifests at once instead of 16 | No 0.5 s connection timeouts from 64 simultaneous handshakes, which one of two runs had. The time is not separable from the load |
| No garbage collection during imports | About 0.15 s, within the noise; not shipped |
| Hiding SciPy from Numba | About 0.07 s, and only the test dependencies install it; not shipped |

An aggregator still fetches each manifest with its own request, 0.4 to 1.5 s for 60 versions under that load. That grows with the job, and
one request for all of them is the next gain.
