# One client blanked a large cohort's losses, or paused its job

**Found by** a model reviewer of the [changed tests](../changed-tests.md), and the pause by the model that fixed the first. Both were in the decoder of [D1](D1-masked-loss-not-mean.md).

| Fault | Cause | Fix |
|---|---|---|
| A round of any size had no loss, so the job could not pause | Any invalid sum was discarded. Without noise, one word that was off by 1 sufficed | Where the cohort has five times one client's weight, the decoder fits the nearest valid histogram, without up to a quarter of the words. Without noise it shows that mean with an error |
| The same, with words of half the ring | They cancel in pairs in the range check, and a client can search for a commitment that pairs them | With noise, sums are read modulo half the ring, if honest ones fit. That holds from 100 to 2,000 clients under the default policy, and not in the evaluation rounds of 20,000 |
| One client paused a private job of 2,000 a round | The allowance for outliers was the weight of one bin at the range check's limit. The same norm holds more weight in several bins | The allowance is 1.4 times that, plus the count's excess over the updates |

A job that 0.3.0 submitted still discards invalid sums, because that release's words could be misread.

**Measured** by direct calls with synthetic losses, without a cluster. Of 72 forged histograms at the range check's limit, these paused a healthy job:

| Clients a round | 1,300 | 1,400 | 1,500 | 1,600 | 2,000 | 105, 120 and 200 without noise |
|---|---|---|---|---|---|---|
| Before | 50 | 42 | 31 | 32 | 34 | 0 |
| Now | 19 | 6 | 0 | 0 | 0 | 0 |

So the bound of 1,300 that the documents gave was wrong. Random invalid words ran in 510 healthy and 510 diverging jobs of 120 to 2,000 clients. No healthy one paused, and all others did.
At most 2 of 600 rounds had no loss, except with eight huge words among 250 clients without noise: 49 had none, and one job showed a loss of 314. By calculation such words almost never pass the range check.
`benchmarks.privacy.self_pause` prints the same tables as before, with 40 seeds, and with 10 without noise.

**Failed attempts for smaller cohorts.** The strict xfail at 200 clients stays. There one client weighs 275, so its sum can equal that of a real rise.

- The margin from twice one client's weight, instead of five times: at 1,000 clients it stopped all nine forgeries tried, but missed a rise of the held-out loss from 2.5 to 4 in 10 of 10 jobs, instead of none.
  From 1.1 times, five of nine still paused a job of 400.
- A weight `k` on the statistics in the range check, by calculation only: the client then weighs `275 / k`, and the key holders learn `1 + 0.023 k^2` times as much. A cohort of 200 needs `k` = 7, which doubles that.
  More blinding restores it, but lets [harmful clients](E3-harmful-clients.md) send 1.5 times as much, and the weight never falls below 42.

**Why no decoder can fix smaller cohorts.** Let `W` be one client's weight, and `d` the distance between one client's bins before and after a rise. In a cohort of `N <= W / d`, the forger
adds `N` times that difference. The sum is then exactly that of a real rise, and with the other sign a real rise has exactly the healthy sum. A rise from 2.5 by the default factor has `d` = 0.29 with noise,
so below 930 clients every rule either pauses for the forger or breaks the promise to pause. Without noise, a rise from 2 to 3 gives 30. From there to 1,500, or 100, the first attempt above shows the price. This covers the count bin and any
redundancy between words, since the forged sum is a valid one.

- Evidence from rounds without a common client: the two histories are equal for as long as the forger stays. That is a whole job if the fleet is one cohort, as in the original script, and otherwise a tenure,
  30 rounds in the benchmark's job. Every real divergence would spend that much more budget, whereas a false pause costs one `job resume`.
- A tighter range check, also without noise: the key holders see an honest client's loss words at `10 / W` standard deviations of the blinding per round, whatever their weight. A cohort of 10 needs `W` = 2, at which
  they can read each client's bins. Under the default noise, a cohort of 200 needs `W` = 40, which shows 3.5 times as much as the budget charges for the losses.

**With the tighter range check.** [Grouped sums](E3-harmful-clients.md) lower `W` from 275 to 177 at the default noise, without showing the key holders more. Each line has 30 jobs of `benchmarks.privacy.self_pause`, for 150 rounds.
From round 51 one client forges words of 0.8 to 1.25 times the limit, which count as often as they pass the range check. Cells are the jobs that pause.

| Clients a round | 700 | 930 | 1,000 | 1,300 | 1,500 | 2,000 |
|---|---|---|---|---|---|---|
| Training loss: fae4206 | | | 16 | 10 | 1 | 0 |
| Now | 19 | 8 | 2 | 0 | 0 | 0 |
| Held-out loss: fae4206 | | | 20 | 19 | 14 | 1 |
| Now | 22 | 19 | 10 | 3 | 0 | 0 |

That is close to the bound. Words of 1.25 times the limit pass in a quarter of the rounds, and soon three times in a row. A rise from 2 to 3 has `d` = 0.24, which gives 930 clients, and the held-out loss has half the margin and a higher `W`.

The allowance keeps its former size, because words of 1.5 times the limit pass eight sums once in 10. In the cohorts that have newly gained it, its full margin hid a rise of the held-out loss from 2.5 to 3.4 in 9 of 10 jobs. So there the margin is at most
a fifth of the loss, unless a bin above 6 counts. With ten seeds at 100 and at 900 to 2,000 clients, no healthy scenario of the benchmark paused and every diverging one did. Six smaller rises at 1,000 to 2,000 clients were missed in 25 of 300 jobs,
as were 24 on fae4206, and a few pauses came up to 25 rounds later. Most of those misses are at 2,000 clients, where the allowance hides a rise from 0.3 to 0.9, or often one of the held-out loss by 0.9.

What remains is a zero-knowledge proof of the words' range, a new protocol that was not attempted. A finished job whose last losses were blanked says so in its reason.

**Tests.** The forged words in `tests/aggregation/test_losses.py`, and `invalid_words_neither_cause_nor_prevent_a_pause` and `one_client_that_fills_several_high_bins_does_not_pause_the_job` in
`tests/coordinator/test_divergence.py`, failed before the fix. They need the new decoder, so they cannot run on 4d3e2e4. The latter's cases of 1,000 and 1,200 clients show the bug on fae4206, and
`allowance_for_a_forger_hides_no_rise_in_the_smallest_cohorts_that_have_it` fails without the cap.

**Cost.** No format or budget changes. On a busy machine an invalid sum takes 6 ms to decode, and a valid one 0.1 ms. At the smallest cohorts with a bound, up to 28% of the losses count as outliers, instead of 20%.
