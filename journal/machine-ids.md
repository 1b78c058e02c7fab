# A node's latest machine, ordered without a counter

**Problem.** A node's token id was `NODE_ID.GENERATION`, from a counter in `authority.toml`. An old copy of the directory issued a generation again, so
`revoke` printed "Revoked" while the replaced machine joined, or the new machine got a revoked id. A server was identified by the `OU` of its certificate, which
the operator's own certificates lack. Suffixes, `.legacy` ids, `grant.0` and a token in every replica's reply each patched one case.

## Which machine is admitted

| Option | Why not |
|---|---|
| Random ids and a deny list | An old copy of the directory does not know which id to deny |
| A replicated list of public keys | `renew` and `rotate` change the keys, and `replace` is the remedy when there is no quorum or a restore waits. All would need a commit first. A restore also rolls the list back, and two lists have no merge |
| A list of ids, where a token names its predecessors | Needs no clock, but a replacement from an old copy descends from no listed machine, so it cannot join without a quorum either |
| **The highest serial, which is the time of issue** | Chosen |

The first three were rejected on paper, and not built. The list has one machine id per node, and the authority certifies a key for that id. Lists merge by maximum,
so every source is safe: the node's directory, the revocation list (`before:ID`), a peer, a grant, or the replacement's own first request. The leader commits what it has learnt,
so the old machine is refused even if nobody runs the printed step, and after a restore.

**The clock** matters only between copies of a directory, since a serial always exceeds its predecessor in the same copy. If the cluster knows a higher one, `revoke` fails and names `--min-serial`.
One case remains: a wrong clock, a machine that never joined and whose step nobody ran, and a copy that lacks it. `docs/guarantees.md` lists it.

## Which machine serves a connection

The server signs the digest of its TLS certificate with its machine key. A node fetches that proof once per connection, before it sends a token.

- A cache by certificate would save the round trip. But an operator may keep its own certificate for the replacement, and the old machine would then pass.
- The key is certified by the certificate authority, not the token key. A grant already has the former, so the cluster's nodes check key holders with no new rotation step.
- Binding to the TLS session would also stop a thief whose stolen `key.pem` the replacement keeps. Python has no exporter for TLS 1.3, and clients would trust that thief anyway.

**Cost.** One round trip per new connection between nodes. The deterministic simulation has no TLS, so it does not model it.

## Earlier releases

Every node token without a machine id is refused, so what they revoked stays revoked with no table of old ids. The upgrade derives the authority's id from its first certificate, and
starts each serial at 0, so two copies of a directory convert alike. At first a node refused to start until `fedlap upgrade` had run. That broke "stop, install, start" for local clusters, so a node beside `authority.toml` converts the directory itself.

`replication_port = 0` stays: key holders have one port by design, so converting old coordinators would delete no code, and would open a port that a firewall may block.
