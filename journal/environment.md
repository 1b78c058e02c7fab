# The environment's conventions, and interrupted commands

Model testers found one example of each kind. These are the mechanisms that cover the kind.

| Example | Cause | Mechanism |
|---|---|---|
| `HTTPS_PROXY` was ignored | aiohttp reads it only with `trust_env`, which also reads `.netrc` in a thread at each request, and has no networks in `NO_PROXY` | `transport/proxy.py`, a middleware that exists only if a proxy is set |
| A cached model was refused offline | The download patterns include licences and scripts, which Transformers never caches | After any failed download, the cache needs only the files that change a job. Accepting any snapshot would silently replace a missing chat template |
| `job validate` took 184 s instead of 21 s | Idle cores outside the affinity mask counted | Only cores of the mask count, up to the control group's quota. Nodes and clients use the same limit |
| A killed export left a hidden copy | Only an export into an existing directory looked for remains | `storage/scratch.py`: every large temporary directory is locked, and the next one deletes unlocked siblings. SIGTERM and SIGHUP unwind like Ctrl-C |
| `eval` failed for a hybrid without attention | Validation runs no cached decoding | Generation falls back to no cache, the mode that validation has tried |
| A tokenizer lost all spaces under Transformers 5.18 | Its class replaced the pre-tokenizer of its file | A round trip at every load. It may fail only where `tokenizer.json` fails too, and spaces must always count |

**Loopback and proxies.** curl sends loopback addresses to the proxy, and Go never does. The first would break the local cluster of everybody who has `HTTPS_PROXY` without
`NO_PROXY`, and the second a tunnel's proxy. So a loopback address is tried directly first. Nodes ignore the variables: an upgrade must not move replication to a proxy that a host has for its package manager.

**A failure at every write.** `test_interrupted_commands.py` fails each rename of nine commands in turn, and repeats the command. `cluster init` was refused once it had written its keys, although
nodes were missing; a marker file now lets the same command complete it. `operator.toml` was written after the definition, so a repeated `add-aggregator` added two nodes.

**The lower bounds had never been installed.** `scripts/test-lowest-versions` found three that no installation could reach, and two that were wrong: `np.isin` of NumPy 2.0.0 overflows on
64-bit subjects, which ended a key holder in every private job, and a test of `job submit`'s standard error failed until Rich was raised too. The bounds are now releases that passed, and perhaps not the lowest
that would. The script ran the tests of the codec, models, commands and parts of training, and not the whole suite.
