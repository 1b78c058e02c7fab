# A plain round that gathered its updates admitted no other client

**Found by** a model tester of access. Two members delivered to different aggregators and went offline. Four new clients were ready, and the job stayed at version 0.
It was a regression of the [gathering](B11-plain-sums.md).

**Cause.** The round machine admitted clients only below `min_updates`. A round whose version would expose an update has that many, so it only repeated its seal.

**Fix.** Such a seal tells the machine, which then requires one more update: between the seals it extends the deadline, refills and replaces members. A cohort of two is full,
so members that have delivered are replaceable too, after the usual ten periods and after the other members. Their updates still count. Replacing them at once would
change the cohort in rounds that the gathering completes.

**The same mistake elsewhere.** The gathering ended only when one aggregator had every update, also those of departed clients and those that cannot count. Now `min_updates` that count suffice.
So one more update always ends the wait: its aggregator then has `min_updates` or lacks two, and every other one lacks at least two.

**Tests.** The four cases of `round_whose_updates_cannot_be_gathered_admits_another_client` in `tests/deterministic/test_plain_sums.py`, and one in `tests/coordinator/test_gathering.py`.
Without the fix, version 1 is never announced. The original script passes, also with `--links`.

**Cost.** A full cohort that shares no aggregator waits ten periods for a replacement. An update that a gathering leaves alone at another aggregator is omitted.
