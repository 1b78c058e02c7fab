# The target at its real size

**Question.** Do 36 server cores in three sites carry 10,500 updates a round of 200 MB blocks, also with one site gone?

One machine cannot answer it. `shared_fleet.toml` has a fifth of the cohorts and a hundredth of the block size, and already fills 32 cores. The real size moves about 120 GB a round,
and its servers alone have more cores than that machine. The last release's three failures at this size had [appeared in no smaller scenario](release-runs.md#what-only-the-real-size-showed).

So a first run is cut to 8 rounds, with every job and both faults, to find such failures before the whole one. Its machines are the least that hold the question: the 36 server cores, 48 for the phones, and a collector.
