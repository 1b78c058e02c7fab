# Why slow links lost their share, and what their stripes are worth

`hard_fleet.toml` gave the slowest quarter of the links 0.194 of the counted steps, against a goal of 0.20. The guess was that
their width had too little margin. The clients' records showed three other causes. All runs below are single runs with the file's seed on a
shared 32-core machine at a load average of 30 to 90, so their counts mean more than their times.

## A late upload made the next one late

A client sent the oldest update until its round was committed. On a link that needs about one period for the smallest update, the
next upload then started late, and so did every later one: one client lost 12 rounds in a row, each by a few kilobytes.

| Option | Outcome |
|---|---|
| Stop an upload at its deadline | Rejected on paper: it frees only the commit's 0.3 s, and loses updates that a grace or an extension would count |
| A smallest width of an eighth | Rejected on paper: the slowest counted links decide how many stripes are released, see below |
| **Suspend an upload that is late, if that saves the next one** | A link that is too slow for every round delivers every second one |

## The second width was a guess

A rate was measured only when a request ended, so a client whose first upload outlasted round 2's training chose the full width again,
and lost rounds 1 to 3. The pacer now uses the rate of the running upload until it has a sample. The leader does not get that rate, because
the first seconds of a saturated start would move everyone's deadline.

Starting with the smallest width would also shorten round 1, which waits 13 to 18 s for 100 full updates. It was rejected: an even fleet
would train only a quarter of its first block.

## Missing round 1 counted as stalling

With both changes the share *fell*. The slowest eighth had been assigned only 652 times: a member without a delivery to the oldest round for three periods
was stalled, and stalled clients are not invited for 50 rounds. Round 1 is that long, so the slow links of the first cohort were
excluded for most of the job, unless too few others happened to be ready at that moment. A member that has delivered to an open round now stays.

| Slowest eighth of the links | Assigned | Counted of created | `slow_link_share` | Updates in round 2 |
|---|---|---|---|---|
| Before, two runs | 860, 944 | 64%, 78% | 0.182, 0.215 | 100, 100 |
| Suspension and running rate | 652 | 81% | 0.191 | 114 |
| Also no exclusion, and `max_stripes`, two runs | 875, 927 | 79%, 80% | 0.209, 0.214 | 114, 118 |
| Seed 24, before and after, side by side | 732, 960 | 80%, 82% | 0.194, 0.214 | 102, 113 |

The first two changes were not run separately. The count of round 2 is the running rate's gain. The run with 64% had overloaded aggregators,
which deferred uploads by 1 to 2 s, and the one with 0.215 had the longest periods, 5.1 s.

Suspension has a cost in round 1, which needs 100 of 120 full updates and so waits for exactly the suspended ones. Five rounds took 39.1 and 40.5 s
(seeds 24 and 25), against 35.3 and 32.5 s side by side if only a measured rate, and not the running one, can cause a suspension.
That variant ships. The table's runs preceded it.

## Most stripes are not released

A stripe is released if `min_sum_size` updates hold it. With `clients_per_round` = 100 and about 112 counted updates, the slowest
tenth decides: 13 of 51 stripes were released in 58 of 60 rounds. The other 38 got only noise, and 58% of the uploaded words were sent in vain.
Nothing reported that. A round's summary now has `released_share`, and `job status` names the remedy, a larger cohort or fewer `upload_bits`.

Releasing more needs longer rounds or fewer slow clients, so only the bytes can be saved. The assignment's `max_stripes` does that:

| Limit | Stripes | `mean_upload_bits` | Words that are released | |
|---|---|---|---|---|
| None | 51 | 2.47 | 42% | Measured |
| **What `min_sum_size` members can send in one period, without a margin** | 28 to 36 | 1.96 | 53% | Measured; 13.2 stripes released, against 13.3 |
| One width above the last release | 19 | 1.4 | 75% | Computed from the first row's widths |
| The last release | 13 | 1.0 | 100% | Computed. It could never rise again |

The chosen limit needs no history, and no stripe that it removes could have been released round after round. The third row saves more, but follows a fleet that
becomes faster only by one width in two rounds, and is below the scenario's goal of 1.5 bits. That goal counts sent bits: the released ones are 1.0.
In the fleet model (six seeds) the limit alone changes `hard_fleet` from 2.39 to 2.02 bits and from 0.086 to 0.079 of discarded work at the same ratio,
and does not act in `realistic`.
