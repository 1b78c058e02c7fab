# C5: a fixed timeout cancelled work that then started from nothing

**Found by** a model reviewer: a restarted aggregator never joined with 4,000 revocations, and a seal on a slow link never ended.
The other rows came from reading every timeout.

| Work | Cause | Fix |
|---|---|---|
| An aggregator's first view | It was loaded inside the leader's exchange, and a log's segments were kept only after the last one | The load is a task that outlives the exchange. `LogLoader` keeps unlinked segments |
| A seal's requests | Four stall timeouts, which follow only successful commits. A reduce also had aiohttp's 60 s | `AdaptiveTimeout`: at least twice the previous attempt's longest request, up to 600 s |
| A sum of masks, a release, a range check | The timeout doubled within one call, but the next call began again | The same, per kind of request |
| An exchange | The timeout was halved after a failure | The same, while the aggregator accepts connections and no other answers |
| A seal on a full spool | Its updates were protected for 60 s from the freeze | From its latest range |
| A long job's status on a slow link | The whole reply had 10 s | 10 s of silence, and 600 s in all |
| The upload of a model's blob | One request, of which nothing was kept | After a failure it goes in segments of 64 KiB to 8 MiB, which the leader keeps for 5 minutes |
| A replica's download of a blob | One attempt without progress discarded it | The partial file is kept likewise |
| A slow start | `cluster up` stopped all nodes after 120 s | It reports what it awaits, and keeps them |

Doubling per failed attempt of one round was not chosen, because every round would lose its first attempts again.
Builds of uncached revisions needed no change here: they outlive their requests, and a client's timeout grows.

**Tests.** `deterministic/test_slowness.py`, `aggregator/test_view_loading.py`, `aggregator/test_capacity.py`,
`protocol/test_log.py`, `coordinator/test_interrupted_transfers.py` and `operations/test_slow_start.py`.
Without the fixes, the job stalled for the 400 to 600 simulated seconds observed, blobs were read again, a seal was aborted,
a download began again, and a submission, `job status` and `cluster up` failed.
They ran against the commit before the fix, because today's simulation cannot run a masked job on 4d3e2e4.

**Original scripts.** Both pass.

**Cost.** After a slow request, one that hangs is abandoned later. A dead aggregator ends an attempt as early as before.
An upload's first request is unchanged, so its bytes are sent again once. Each segment waits for a round trip.
