# The commit and recovery rules, and their simulation

## Problem

An announced version must survive replicas that return with an empty or old disk. The starting rules were:
the leader writes locally first and then on a majority, and every start recovers from a majority of
recovered replicas or from all the others.

## Those rules are not enough for five replicas

1. Leader L stores a record. Follower A acknowledges it.
2. A loses its disk and recovers from B, C and D, which the record has not reached yet.
3. B acknowledges. L counts L, A and B, but only L and B hold the record. A, C and D are a majority without it.

With three replicas this cannot happen, because A has to ask L.

| Option | Cost |
|---|---|
| Every message carries the latest known incarnation of every replica | No extra round trip, but incarnations need an order that survives a wiped disk. Not built. |
| **Ask again, and count replies together only if their incarnations were alive at one instant** | One round trip without fsync, with five replicas only |

Once a majority holds the record at one instant, every later recovery quorum intersects it. The same class,
`quorum.Poll`, serves promises and recovery. On a busy machine a commit without blobs took 9.7 to 11 ms with
three replicas and 12 to 14 ms with five (medians of two runs of 100), beside 1.3 to 1.9 ms for each of its
two sequential durable writes.

## Deterministic simulation

The shipped `Participant` runs on an asyncio loop with a virtual clock. Only the disk, the network and etcd
are replaced; the last grants leases at random. The file formats, the scrubber and the garbage collector's
timing are outside it and have tests on real disks.

`python -m tests.replication.simulation.run --seeds 10000`: **0 of 10,000 seeds failed**, half with three
replicas and half with five, in 6.6 minutes on four cores.

| Event | Count |
|---|---|
| Commits / takeovers / takeovers while another node still led | 169,879 / 41,372 / 1,768 |
| Lost / duplicated messages | 615,133 / 1,672,621 |
| Kills / kills of all / clean stops / pauses | 26,605 / 23,565 / 26,447 / 30,179 |
| Isolations / one-way link failures / slow links | 29,801 / 29,382 / 29,860 |
| Wiped / rolled-back / full disks | 22,307 / 22,257 / 31,215 |
| Corrupt blobs / records / promises | 22,550 / 22,675 / 22,318 |

### Bugs that earlier runs found

- **A halt, 1 of 600 seeds.** A leader's uncommitted record is the highest, and its new blob is corrupt on
  the only holder, so nobody can copy or commit it. The holder discards such a record when a majority has
  older ones. To protect the last copy of the state, the first version did not count empty replicas, and
  waited forever when one peer was new. Now only one of that majority has to be non-empty.
- **An acknowledgement with a corrupt blob, seed 6391 of the first long run.** A corrupt file left the
  record before the scrubber reached it, and a new leader's record referenced it again. A blob that an
  earlier process stored is now hashed before a record starts to reference it.

### Mutations

Each mutation edits the source of one function. The test suite checks that all are caught.

| Mutation | Replicas | Failing seeds of 400 | Directed schedule |
|---|---|---|---|
| Acknowledge without the blobs | 3 | 400 | |
| No recovery | 3 | 264 | |
| A minority commits | 5 | 230 | |
| The takeover ignores the peers' records | 3 | 108 | |
| Recovery counts the replica's own disk | 3 | 73 | |
| Recovery does not copy the promise | 3 | 4 | |
| Recovery counts recovering peers | 5 | 3 | |
| No confirmation of acknowledgements (the starting rules) | 5 | 3 | catches it |
| No "locally first" | 3 | 0 | catches it |
| Trust inherited blobs | 3 | 0 | catches it |
| Never discard a record with a lost blob | 3 | 0 | catches it |

The first fault mix used only independent message delays, and in 200 seeds each it missed the three
mutations that now fail 3 or 4 seeds. Links that stay slow, fewer kinds of fault per seed and an invariant on
promises exposed them. That mix caught "locally first" in 2 of 200 seeds and the present one does not, so
random schedules alone are weak evidence for narrow races. No mutation tests the confirmation in recovery;
it rests on the argument above.
