# Who holds the keys, and who counts the clients

## Custody

In 0.2.0, `cluster init` with real hosts put the key holders' authority and node directories into the operator's directory. One party
then had the masked updates and the keys to them, and no statement said so.

| Option | Verdict |
|---|---|
| Print a warning | The default would still leak |
| Take `--key-holders HOSTS` as consent | The manual had presented that option as the way to separate the parties. It moves the processes, not the keys |
| An option that names the consequence, `--operator-holds-keys` | Chosen. Without it, `init` off loopback creates no key holders, and `--key-holders` is refused |

`key-holder init` was a second way in: its default directory lies inside the cluster's. It is refused there off loopback, and
`cluster init` refuses a directory that already has key holders.

The statement needs the fact in the descriptor, because `verify` has nothing else. It travels from the key holders' `node.toml`, which
records whether it was written inside a cluster's directory, through the policy reply. A `node.toml` of 0.2.0 does not say, and counts as
the operator's: a needless warning until `key-holder renew` is better than a false claim. The flag is an honest operator's disclosure, not a defence.

`PR_SET_DUMPABLE` first went into `run_node`, which the simulator also calls. A process that is not dumpable hides `/proc/PID/fd` and `io`
from its own user, so without root the audit of spool files would have passed without seeing any. It is in the `node` command instead.

## The number of enrolled clients

It is the default `fleet_size`. Too low a number adds noise; too high a one starves the job. Enrolment is an offline command, often run before any node exists.

| Option | Verdict |
|---|---|
| A serial number in each credential | The key holders see it with the first upload, after the submission that needed it |
| Enrolment as a request to the leader | Fails while they are down, and replicates every id |
| A registry in their directory; its count goes into each `node.toml`, and is also sent | Chosen |

The registry is SQLite, which gives distinct ids and concurrent commands for ten lines. The leader takes the larger of its file's count and the
replicated one, less the revoked subjects, so the order of arrival does not matter. Expired credentials still count. A count of 0.2.0's clients does not exist.
