# Ring, stripes, noise and server rate of a masked job

All of these follow from the job file and the policy, in `aggregation/sizing/planning.py`, because a user cannot be
expected to choose a modulus. A *typical* RMS is 1.3 x `learning_rate` x sqrt(`local_steps`), or `update_rms`.

## Stripes and ring

| Cohort | Ring | Stripes | Bits per parameter | Reason |
|---|---|---|---|---|
| 2-8 | 12 | 16 | 12 | Every stripe should have about 8 updates |
| 10 | 12 | 13 | 9.75 | The same |
| 32 and more | 16 | 4 | 4 | 16-bit words fold fastest, and 4 bits hide behind training |
| 100-500 with a minimum sum size of 100 | 12 or 16 | 16-4 | 16-4 | Each stripe needs 1.25 times the minimum |
| 2,000 at epsilon = 8, 100M parameters | 20 | 3 | 3.75 | The noise needs the room |

A first stripe is the bit reversal of the client's index in the cohort. Dealing consecutive clients to
consecutive stripes would have tied a stripe to a tenure, because cohorts are ordered by it, and newcomers are
the clients that miss deadlines. With bit reversal, any run of clients is spread evenly: 10 clients with 8
stripes give every stripe exactly 5.

The levels per typical RMS are the most that satisfy two limits: the largest stripe with 7 standard deviations
of noise must not wrap, and the range check needs half the ring to be 256 times the clipping level. At full
size that is 5.4 levels, so rounding adds 0.6% to an update's variance.

## Noise

The default multiplier is 0.1, lowered until the noise on the mean is at most one typical RMS, which at full
size it just is. The server rate is 1 / sqrt(1 + (1.33 x noise on the mean)^2), the form of a Wiener filter.
The constant was fitted to two earlier runs (0.6 at a noise of 1.0, and 0.4 at 1.8), and predicts 0.04 for the
third, which used 0.06. [Later runs](noisy-quality.md) set the constant to 0.7 under `privacy_epsilon`, lowered
the clipping limit there, and gave vectors a rate of their own.

Under `privacy_epsilon` all clients of a round send the same stripes, and each pass over the blocks takes the
next ones. Sending k of 16 stripes cuts the sensitivity by sqrt(16 / k) and moves each value in k of 16
passes, so a server rate that is 16 / k times higher gives the same drift and the same noise as sending
everything. That holds until the rate reaches 1, so a large cohort sends more stripes, up to 8.

The cap on a client's rounds is 1.2 x `rounds` x `clients_per_round` / `fleet_size`. Without `fleet_size` it is
`rounds`, which can never stall a job and costs the most noise. A round is charged when the key holders first
record an envelope, not at the release: with two rounds open, a client at its last round would otherwise be
accepted in both, and the second release would have to be refused whole.
