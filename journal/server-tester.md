# A model tester's check of the servers of 0.5.0

A model tester that had written none of the code followed the manual on real processes, on three shared cores, with two to eight clients and tiny models.
No announced version or release changed within the fault model, and no stated epsilon was false. It tested no scale, no sites and no power loss.

## Found

| Bug | Cause | State |
|---|---|---|
| After a restore, a repeated submission gave clients other digests for the same `JOB@VERSION` | The idempotency key alone decided the job's id | [Fixed](operator-requests.md) |
| `token revoke` printed "Revoked" for a grant, a key holder or another cluster's node | The leader accepted any authority's machine id | Fixed. Key holders still accept any, because a merge brings other authorities' entries |
| `fedlap upgrade` deleted `data/etcd` also where no release had written it. Found by reading | It inferred ownership from a name | Fixed: it deletes nothing |
| A single coordinator from an old copy of the directory waited after a restore, and status suggested replacing the aggregators, which have the only later revocations | They refuse it, so it never hears of them | Status now names that cause as a possibility. No test checks the text |
| SIGTERM during a node's start gave exit status 143 | The commands' new handler | Fixed |
| An indented or one-line key failed with "PEM lib" | Two parsers read the key | Fixed. A `TRUSTED CERTIFICATE` block is still ignored, but the error names the label |
| One fast clock that the leader and the caller share drops the entries of valid tokens | Entries expire by two clocks, which on one host are one | Fixed: [entries no longer expire](revocation-list.md) |
| An unknown machine that a wrong clock dated later is admitted | Only clocks order it | Open, and known before |
| A single key holder loses a revocation that no coordinator has copied | It confirms with one copy | Open, and known before |

The open ones have strict expected failures in `tests/revocations/test_list.py`. These fixes were rejected on paper:

| Fix | Why not |
|---|---|
| Replace the dropped entries by one that refuses every token up to their latest expiry | It is sound, but the same wrong clock then locks out a fleet for good |
| Never drop entries | It is sound and less code, but short-lived credentials would grow the list without bound |
| Also bound the expiry by the issue time of the leader's certificate | An operator who sees expiry errors renews under that clock |
| Refuse serials from the future | The machine is admitted once its date has come |
| Confirm a revocation only after a coordinator's copy | Key holders could revoke nothing, such as a stolen grant, while the cluster is down |

## Tried without a finding

| Subject | Method | Result |
|---|---|---|
| Exclusion | The tolerated number of replicas was killed, terminated or paused. Then one member restarted on its own, an old, an empty or a corrupt disk, or all together. The dead ones returned likewise, or were replaced | Three coordinators and key holders: 637 announced versions and 635 releases, none changed. Five coordinators: 428 and 426. The job advanced after every step |
| Random faults | An independent generator and checker, with concurrent commands and revocations: three runs, one with noise and one with five coordinators | 566 versions recomputed. 1,819 answers to revoked tokens, all 401. The only violation was the exit status above |
| Machine ids | A replacement with a clock 30 days fast, then `renew` and `replace` from an old directory, a rotation and a restore. New addresses for excluded replicas. Revocation of a running aggregator and of both running leaders | Revocations survived. A revoked machine stored no further record, and the aggregator answered 503 |
| Ledger | One key holder was rolled back during a job, emptied and merged; a restore; an export as the model. Clients were wiped before each job, and epsilon was recomputed from the contributor lists | The closest statement was 8 for a true 7.86. A model with 8.50 stated none |
| Key lifetime | Shortened to 25 s | Paused and queued jobs kept their keys. Without a coordinator both were deleted, and a continuation stated an epsilon |
| Backups | 20 destinations and sources: links, hard-linked copies, foreign files, a corrupt record, the live data directory | Nothing foreign was deleted |
| Upgrade from 0.4.0 | Separate key holders with deployed nodes; unfinished rotations; paused and queued jobs; an interruption at each of 22 renames; an old backup with old aggregators' disks | Versions, costs and revocations stayed. That release's custom trainer and Python example ran unchanged |
| Input | 11 sets of addresses, 18 of PEM files, empty variables, pipes as outputs, device lists, values of `command_id` | Every accepted address finished a job, and every accepted certificate served |

**A wrong suspicion.** The first exclusion runs seemed never to exclude. The script read a status field that does not exist.
