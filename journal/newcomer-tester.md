# A model tester follows the manual as a newcomer

The tester had not read the source. It followed the manual on loopback with a tiny GGUF model, three real clients and device certificates from `openssl`.

## The walkthroughs

Both ran as written, from `key-holder init` to the second month's delta. So did the funnel, the dashboard, a drain, a backup and the revocations.

| What stopped the tester | Change |
|---|---|
| `openssl x509 -req` without extensions writes a version 1 certificate, which the issuer refuses | The manual says X.509 v3. The client's message already did |
| The settings for three phones on one machine were not given | The walkthrough has them |
| `cluster status` said "No problems" while one aggregator had not started. The leader learns of an aggregator only from its first request | The walkthrough says to check the list |
| During the very first start, a coordinator without a revocation list refuses the status request, and the summary says that it "does not answer" | None. Its row has the real cause, and the state ends with the first election |
| `eval --federated --fail-if-worse` exited with 1 for want of a result, which the page did not mention | The page does |
| *Token*, *credential*, *held-out* and *minimum sum size* were used before any definition | They are in the glossary |
| "Each of 0 clients has epsilon 8", and "No client reports release. Attributes: release." | Reworded, and omitted without clients |
| The column `released` meant unmasked, and "a guarantee" meant differential privacy | Messages say *unmask* and *private job* |

"No formal guarantee" stays in the privacy statements, because `verify` compares them with those of stored exports. The JSON field `released_share`, a metric and the scenarios' phase `release` keep their names, for existing programs.

## Two bugs

- **`budget show` with jobs on disjoint clients.** Four clients and two jobs at epsilon 4 gave two charged clients and a median of 8, where all four were reserved.
  The leader now predicts [each group of clients](budget-periods.md) separately. A test failed first with those figures.
- **A revoked phone stayed in the planning sample.** Every revocation now [writes its entry](issuer.md#expiry-without-a-clock), and `--urgent` is gone.
  The one [changed check](changed-tests/issuer.md) expected the nodes to accept a revoked device.

## The manual's length

It had 27,048 words. About 4,700 went to pages beside the code, because neither an operator nor the author of a client needs them daily: the servers' arithmetic, the patch coder, plain updates,
the export formats, the scenario keys, the client's speed heuristics, the guide to the vectors and the procedures after a theft. The rest lost only about 600, net of the new definitions: mostly fixes that `cluster status` prints anyway.
The guarantees keep every promise and limit. The limits' reasons are [here](limits-without-a-fix.md).

## Upgrades from 0.4.0

Each followed only the changelog and the steps that `fedlap upgrade` prints. Neither found a bug.

| Cluster | After the upgrade |
|---|---|
| One coordinator and one key holder, with a finished private job and a continuation at version 27 of 60 | The running job was cancelled at 27, and the same client directories continued it with a stated epsilon. Both old exports verified. A new export of the first job had the same files, except its provenance. The old backup took an update |
| Three coordinators with etcd, three separate key holders, and the nodes' directories copied elsewhere | A revoked token stayed revoked, the old profiles and enrolments worked, and a continuation finished. The backup of 0.4.0 restored into the upgraded cluster |

The Python program of 0.4.0's manual and its custom trainer ran unchanged. Every command, option, job key and public name of that manual still exists, and every metric of its alerts except etcd's.
The changelog mentioned only among the fixes that stored continuations lose their stated epsilon. That is now an upgrade note.

## Installation

A wheel and a local git URL each installed `[demo]` into a fresh environment that shared only PyTorch. `fedlap demo` then finished on two busy cores in 3 and 4 minutes,
and lowered the held-out loss from 4.44 to 3.77 and 3.74. It printed "This model is unfinished: it has 0 of its job's 10 rounds" for the baseline that it exports, which is fixed.
The first two tests of that passed without the fix, because the warning comes from a child process.

## Files as users save them

Of 109 variants of a job file, a bootstrap file and a chat file, none was misread. BOMs and CRLF changed nothing, and each of the 24 refusals named the line, the key or the missing section.
A chat with an unknown text field has its reply skipped, as documented.
