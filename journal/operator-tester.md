# A model tester upgrades old clusters and uses the operator's tools

The tester had written none of the code. It used the command line and real processes on loopback, with tiny models and two clients, on one or two busy cores. It tested no scale, systemd or separate hosts.

## Upgrades

Each release's own code created a cluster with a finished job, a running one, a revoked client, a backup, two exports and two client directories. The tester then ran `fedlap upgrade` and the steps that it printed.

| Release | Cluster | Running job | Its continuation |
|---|---|---|---|
| 0.1.0 | Three coordinators, no key holders | Plain, at version 100 | Masked, after `add-key-holders` and `enrol` |
| 0.2.0 | One coordinator, another party's key holder | Masked without noise, at 101 | With noise, and rightly without an epsilon |
| 0.3.0 | One coordinator, three key holders | Epsilon 20, at 67 | Epsilon 20, together with its origin |

In all three, the check ran beside live nodes and the upgrade refused to. Every manifest digest stayed, the old exports verified, and new exports differed from them only in their provenance file.
The revoked client stayed revoked, the old client directories finished a continuation of four rounds, and the old backup took an update and restored.

No data was lost, but the changelog had gaps. It named steps of earlier sections by number, and none for 0.1.0, whose unsigned exports also fail `verify --authority`. That a loopback cluster of 0.2.0 suddenly
adds noise was only in a step of 0.3.0. One table now has all steps for skipped releases.

The custom trainer, an adaptation of the client snippet, and the operator's Python program of 0.4.0 ran on the current code, and its 25 scenario files load. Of its manual's options only `key-holder jobs --suspended` is gone, which has an upgrade step.
Its JavaScript client was not run: it lacks format 5, and the changelog now says to copy the example again.

## The operator's tools

One cluster had three coordinators, two aggregators and another party's three key holders. Its nodes ran from copies of their directories, and a masked job without noise ran throughout.

| Tried | Result |
|---|---|
| Rotations of the cluster's `certificate` and `token` | The nodes followed. The clients stalled until they were restarted, which the command says and the manual did not |
| Rotations of the key holders' three keys | The job advanced after every step but the last. Retiring `identity` paused it as documented, and a continuation ran |
| A coordinator and a key holder dead, then a second of each restarted, the coordinator on an empty disk | Both dead ones were excluded, and the job advanced |
| `replace` of both, the coordinator at a new address | The printed steps sufficed |
| Backup, a revocation, restore, a continuation; then the former disks again | The revocation survived the restore. After the undo, the original job ran on |
| About 40 commands with mistaken arguments | See below |
| 115 variants of two device lists, a profile and a grant | None was misread, and all 17 refusals named their cause. A grant with an emptied token is read without an error |

| Finding | Cause | Change |
|---|---|---|
| `token issue --output cluster/authority.toml` destroyed the signing keys, as did `key-holder grant` and a client named `authority`. Enrolments could replace the profiles of the same clients | The output was written without a look at the file that it replaced | These commands replace only an empty file, or one that loads as the type that they write |
| Status said "No problems" without an aggregator that had never started | The leader knew only those that had registered | A coordinator's `node.toml` lists the aggregators. Only status and `drain` use the list, so no round or revocation waits for such a node |
| The printed steps of a certificate rotation omitted the issuer and the bootstrap file. Found by reading | The steps predate the issuer | They name both if the directory has an issuer |
| The manual deployed changes with `systemctl enable --now`, which does not restart a running node. Found by reading | The command was written for the first start | It restarts the node |
| A wrong directory gave a bare `ENOENT`, or the advice to create a cluster | | The errors name the expected directory or option |

An aggregator that is added later is listed once it registers, or once the leader has been deployed again. Recording it in the replicated state would need a running cluster for `add-aggregator`, which works offline.

`cluster restore` from a key holder's data failed with a decoder's message, and now names the directory. `token revoke` confirmed a truncated token id. It cannot refuse one, because another provider's ids can have any form,
so it now says that fedlap issues no such id. One mistake still gets a poor answer: `cluster status` with the key holders' profile asks for an aggregator.

## The manual

About 80 sentences stopped the tester. Most had a pronoun with two referents, or an undefined term: *replica*, *enrolment*, *stall timeout*, *deploy*, *epsilon*. *Delta* and *gain* had two meanings each.
The changelog fell from 8,150 to 5,150 words, because earlier releases' fixes are now summaries. [Their causes](bugs/README.md) stay in the journal.

The architecture page's modules exist and its layers are those that `make lint` enforces. No import cycle exists at run time; `simulation/fleet_model` has one among type annotations.

## Installation

Each ran once, in a new environment on two cores, and lowered the held-out loss from 4.44. The times include no download from the internet, and the wheel's run shared its cores with tests.

| From | Installation | Demo | Final loss |
|---|---|---|---|
| A fresh clone, with `make demo` | 164 s, on shared cores | 95 s | 3.76 |
| A wheel | 66 s, without PyTorch | 296 s | 3.79 |
| A local git URL | 73 s | 173 s | 3.79 |

`make test` in that clone passed the engine's tests and collected 5,474 others, which the tester did not run there.
The `pip` of Python 3.11.7 refuses `fedlap[demo] @ git+file:///PATH`, and takes `git+file:///PATH#egg=fedlap[demo]`.
