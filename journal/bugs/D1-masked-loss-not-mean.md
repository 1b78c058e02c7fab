# D1: a masked job's loss was not the mean

**Found by** model testers of training, privacy and leaks. Losses of 1 and 4 showed as 2.09, and 1 and 30 as none. A private job with
60% diverged clients finished, a healthy one paused on its noise, and one client paused a job of 200.

**Cause.** A loss was a point on a half circle. The direction of their sum is no mean, and its length is no count. The self-pause had one
error for all values, which held only for a full cohort at a loss of 2.5.

**Fix.** [The encoding](../../docs/formats.md#statistics) splits a loss between two knots, so the sum is a histogram with a count, a mean and a bin for
losses that are not finite. Hadamard rows spread each bin over the words, within the old norm. The noise and the budget are unchanged.

- Without noise, the other half of the words holds digits. The mean is exact to 1e-7, and the histogram vouches for it.
- With noise, only the first two bins and the significant ones are read. Each value has its own error, which the status shows and the self-pause uses.
- A sum that valid updates cannot produce gives no loss, [except in a large cohort](new-forged-losses-in-large-cohorts.md). That covers the tester's words, and updates of 0.3.0 in a job that was running.
- A true mean lets one honest client with a loss of 1e6 move it. So the self-pause uses the mean without a few far outliers, and a rise
  must exceed what the heaviest words that pass the range check can add.

Not chosen: one clipped linear value, which shows 30 as the limit; digits alone, of which one forged word is any loss; a margin for forged words
in every cohort, which would switch the self-pause off below about 500 clients under the default noise; more weight in the range check, which
tells the key holders more about each loss. A first decoder missed widely spread losses at 100 clients in 11 of 200 jobs, because no single bin stood out.

**Still open.** Under a guarantee the range check lets one client weigh 23 times the noise multiplier. If it forges a *consistent* histogram, it
can pause a job of fewer than about 1,100 updates a round, or 1,500 through the held-out loss, and without noise of fewer than 100.
[No decoder can tell](new-forged-losses-in-large-cohorts.md) that sum from a real rise; it takes a proof of the words' range. The strict xfail of
`one_client_that_forges_the_losses_of_many_does_not_pause_the_job` shows it. In such a cohort, one client can also blank a round's losses.

**Negative losses.** The first bin holds them as 0, so the self-pause missed a rise from -4 to -1. Without noise it now takes the digits' mean if most inliers are in that bin;
`negative_losses_are_judged_by_their_values` in `tests/coordinator/test_loss_histograms.py` fails on 47fad43. With noise the encoding starts at 0, and a finished job's reason names the rise that can be missed.

**An error of 6% at a loss of 1 is out of reach.** At 2,000 clients the noise along any direction is 1.77% of the cohort times one client's norm. A readout that is the mean for all losses from 0 to 6
maps an interval of at most twice that norm onto 6 nats, so its error is at least 0.053. With half of the squared norm, as in an evaluation round, it is 0.075, before any count. The half circle did better
only because it was no mean.

**Tests.** `tests/aggregation/test_losses.py`, `tests/coordinator/test_divergence.py`, and `masked_loss_is_the_mean_and_half_of_the_cohort_can_raise_it`
in `test_reported_losses.py`, which fails on 4d3e2e4. The first file needs the new decoder, so it cannot run there. [D3](D3-self-pause-misses.md) has the rates on both.
It replaces the three tests of the half circle in `test_masked.py`.

**Original scripts.** All five pass, and `n8_one_client_pauses_job` with 200 clients. Since the tighter range check, that script needs [a change](E3-harmful-clients.md).

**Cost.** New masked jobs have descriptor format 4, which clients of 0.3.0 refuse. At a loss of 2.5, a linear mean is noisier than the angle. By calculation, for 300 rounds
and a fleet of ten cohorts, the error is about 0.6 instead of 0.55 at 100 clients, and 0.08 instead of 0.07 at 2,000. In evaluation rounds it is 1.4 times that. Without noise
the operator sees a histogram of the losses, and so an outlier's size, but not whose it is. A round's summary grows by about 100 bytes, and more with errors.
