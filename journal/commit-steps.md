# The steps of a commit

`commit_seconds` mixed the grace with the work. The named steps at which tests inject faults now also record their time, so timing needed no second set of marks.

## Serial round trips and fsyncs

Method: the deterministic simulation with a fixed latency, then with a fixed time per fsync; the slope from the start of a masked seal to the first client is the count.

| Change | Round trips | Fsyncs |
|---|---|---|
| 364cd10 | 18 | 26 |
| One channel, with the manifest in its request; no check row; sums durable before the release (+3 and +11) | 17.5 | 35 |
| A replica syncs its blob directory only while a rename is not yet durable | 17.5 | 26 |
| The manifest is written beside its blobs | 17.5 | 24 |

The last two were measured together; their split follows from the steps. What remains is three replicated writes of 8 fsyncs each: a blob and a record, each a file and its
directory, on the leader and then on a follower. Fetching blobs during the leader's record write would save 6, about 12 ms, and was not built.

## Where the time goes

Medians in seconds, one run each on a machine at a load average of 50. The first is before the last two changes.

| | 1M parameters, 28 updates | 100M parameters, default share, 13 updates |
|---|---|---|
| grace | 0.011 | 0.015 |
| freeze, select, reduce | 0.033 | 0.065 |
| store_sums | 0.040 | 0.073 |
| release, unmask | 0.058 | 0.073 |
| build | 0.029 | 0.645 |
| store, replicate | 0.039 | 0.062 |

Building hashes the 200 MB block twice, as source and as result. That is 0.4% of a 160 s round, so no work was moved before the deadline: the source's
verification already overlaps the seal. At 20,000 clients a round the leader's own work from the freeze replies to the next cohort takes 0.5 CPU seconds
(selection 0.15, decoding 0.14, planning 0.13), and its process reached 208 MB, measured without a network, sums or privacy budgets.

With 1,024 blocks a manifest chain grew by about 0.2 MB a round, and the leader has two. Sharing the unchanged digests, and encoding a manifest again where that gives
the same bytes, leaves under 12 kB.
