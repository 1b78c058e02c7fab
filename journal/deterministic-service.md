# A deterministic simulation of the whole service

The first simulation replaces three narrow interfaces under the replication protocol. Rounds, seals, releases and
clients have no such interfaces, and were being rewritten while this one was built.

## Where to attach

| Seam | Verdict |
|---|---|
| Interfaces under the leader, the sealer and the aggregator | Each needs a double that repeats the logic behind it. |
| `HttpClient.request`, calling handlers directly | It loses timeouts per read, the cancellation of a handler by a disconnect, and partial uploads. |
| Real sockets | Not deterministic. |
| **The asyncio transport under aiohttp, `ThreadPoolExecutor.submit`, `os.fsync` and `time`** | Chosen. `run_coordinator`, `run_aggregator`, `run_key_holder` and `Client` run unchanged, on real files. |

The planner and the check-ins were replaced after the simulation had landed, and it needed no change. A seed of
six rounds takes 3 to 5 s, most of it in aiohttp for polls and heartbeats. That is about 20 times a seed of the
protocol's own simulation, which therefore stays for the rare interleavings.

A worker's function runs atomically, at a random later instant, and its result arrives at another. A hung fsync
withholds the result of any function that synced. So the simulation sees no race inside a worker, and loses no
unsynced write; the protocol's simulation and the storage tests cover the latter.

## Checking a sum without the updates

Client i always sends row i of a Hadamard matrix. The change of a master copy then decomposes into each client's
share, which must equal what the contributor list implies, per stripe. This works on masked rounds, whose
updates the checker cannot read, and shares no code with the product.

An honest leader asks for the recorded release first, so it hardly ever tests the key holders' refusals. An
observer with a coordinator's token asks every key holder for one update alone before each release, and for the
released round without one update after it.

## What it found

| Finding | Cause |
|---|---|
| A coordinator crashed after a masked round that counted nobody (1 of 60 seeds) | The scheduler took the median of no contributions. Its replacement does not. |
| A key holder's leader with a full disk answered 500 and stayed the leader | Only a failed record ended the epoch, not a failed blob in a request handler. `job cancel` had the same fault. Now both resign. |
| A follower never caught up after a slow link | The simulation's own fault: the link kept the queue of the old rate. |

After these fixes, 240 seeds with 2,295 faults violated nothing.

The planted bug "a client ignores the order of replies" first went unnoticed. An aggregator stops answering
soon after it loses its leader, so the schedule has to send the clients to it before it resumes.

## A planted bug that one seed stopped finding

After the upload queue changed the timing of a run, `client_ignores_the_order` went unnoticed at seed 0, and was still found at seeds 1 to 5. The schedule
needs a client to meet the deposed leader in the moment before it withdraws. Cutting that leader from its aggregator, or resuming the aggregator 30 s earlier, found the bug in none of 8 and 10
seeds, since an aggregator without a leader invites nobody. Pausing the aggregator 0.3 s before the leader found it in 9 of 10, which is no better. So the schedule is unchanged. The
shipped code must now pass three seeds instead of one, and the bug must be found in one of those.
