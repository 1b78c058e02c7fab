# Replicas on old snapshots overwrote the last commits of returning disks

**Found by** the replication simulation, in 3 of 150 seeds, after the fix of [lineages](A1-younger-history-overwrites.md). The other ways came from reading.

| The current disks return one at a time, and | Cause | Fix |
|---|---|---|
| hold one commit more than the snapshots | No disk knew that its last record was committed. Only a leader saved that, and only for versions | A write returns once a majority has saved it in `committed.json` |
| the others have had over 16 elections | The term at the branch had left the record | A record keeps every term for which a freshly started replica voted |
| one holds another record at the position that the leader sends | Its reply counted as an acknowledgement | It compares the terms, and refuses |
| the others were restored from a backup of the snapshots' history | A restore contained every lower position of its lineage | Backups keep their terms, which are compared across lineages |

**Why a second phase.** Take a leader that has stored record r, and crashes. In one run no follower got r, and the others elect a successor. In the other,
r was announced, and the others were rolled back to before it. Every disk is the same in both, unless one writes something between the commit and the announcement.
The first run is an ordinary failover and must not halt. A majority writes it, so that the loss of the leader's disk as well changes nothing.
A disk of the minority may still be overwritten, as a lagging follower is.

**Why those terms suffice.** A history branches only at a takeover whose voters all lack a commit. One of them had it, so it has started on an old or empty disk, and has
followed no leader since. A snapshot that includes the memory of every replica has no such start, and is recognised for 16 elections, and only if the terms differ.

**The remedy was wrong too.** Status advised a restart on the current disks. Aggregators and clients have seen the snapshots' higher epochs, and then ignore the leader.
The reason `other_branch` now advises a backup of the latest halted disk and its restore. With real processes, the printed steps gave a cluster that had all jobs and ran another.
A model tester then found that with five replicas it could name a disk whose `committed.json` lagged, so the backup lacked versions. It now ranks by the known commit.

**Failed attempts.**

- With three replicas, a follower's record seems to prove a majority. It does not if the leader's disk was wiped while the Accept was in flight.
- Setting every overwritten record aside would keep key holders' deleted keys.
- Saving the commit in turn with records and disk probes failed `equally_slow_disks_depose_no_leader`. It now overlaps with them. The test still failed
  once, because probes kept a slow disk busy for two thirds of the time. The pause after a slow probe now grows with it, up to 5 s.

**Tests.** In `tests/replication/test_disasters.py`, `last_commit_survives...`, all 12 cases of `majority_keeps_the_last_commit...` and both of `restored_backup_of_the_snapshots_history...`
lost the entry before the fix. Another checks that a follower which missed 40 elections does not halt. 1,500 further seeds of the simulation pass.
The second phase hid three mutations from their directed schedules in `test_simulation.py`. Those now wait for both phases, exclude a second candidate and a staggered commit,
and a new invariant requires a majority for whatever any disk has saved as committed.

**Cost.** Each write takes one more round trip and one more durable file write. With key holders' fsyncs of 1.1 s, the deterministic simulation reaches version 5 after 139 to 151 s in six runs,
against 129 to 169 s in four before. On such a disk, a hang is noticed up to 4.5 s later.
`python -m benchmarks.replication commit` ran on 4d3e2e4 and 5106614 alternately, three times each, on an idle machine with 32 cores. Cells are each run's median in ms:

| Write | 4d3e2e4 | 5106614 |
|---|---|---|
| Three replicas, no blob | 4.9, 6.1, 7.7 | 9.8, 15, 14 |
| Three replicas, 7 MB of blobs | 49, 51, 48 | 58, 61, 59 |
| Five replicas, no blob | 9.1, 9.8, 8.4 | 19, 19, 22 |
| Five replicas, 7 MB of blobs | 78, 79, 87 | 92, 89, 94 |

The disk became slower during the runs: one durable write took 0.7 ms in the first and 2.7 ms in the last.
A record grows by about 60 bytes with each start of the whole cluster. `Term` has an optional field.
