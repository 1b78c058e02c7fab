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

What remains is a zero-knowledge proof of the words' range, a new protocol that was not attempted. A finished job whose last losses were blanked says so in its reason.

**Tests.** The forged words in `tests/aggregation/test_losses.py`, and `invalid_words_neither_cause_nor_prevent_a_pause` and `one_client_that_fills_several_high_bins_does_not_pause_the_job` in
`tests/coordinator/test_divergence.py`, failed before the fix. They need the new decoder, so they cannot run on 4d3e2e4.

**Cost.** No format or budget changes. On a busy machine an invalid sum takes 6 ms to decode, and a valid one 0.1 ms. At the smallest cohorts with a bound, up to 28% of the losses count as outliers, instead of 20%.
