# Measuring what a planted secret leaks

[docs/privacy.md](../benchmarks/README.md#measured-leakage) has the figures.

## Release 0.2.0: one round

Run this version of the benchmark at commit 364cd10.

| Choice | Reason |
|---|---|
| Real bytes for each party | The aggregator's and the key holders' rows come from the shipped encoder and range check. A model of the protocol could not show a bug in it |
| Filters that are whitened against other clients' updates | The other clients' updates are correlated within rows and columns, so a plain product with the candidate's gradient is not the best linear test on a sum |
| Three ridges, and the best one reported | A sum of clients and white noise need different filters. Taking the best overstates the leak slightly, which is the safe side |
| Filters fitted on one half of the other clients, and the cohort drawn from the other half | Otherwise the filter would cancel exactly the updates that it was fitted to |
| A Gaussian cohort | Scores are linear in an update, so 400 cohorts per trial cost nothing. Training 2,000 clients for each would take days |
| Two rows that must find the secret | The plain upload (87.5% first ranks) and the colluding parties show that the ranking can succeed |

Summing alone does not hide the secret: a version of 2,000 clients without noise gives an AUC of 0.654. With the default noise it
is 0.546, and knowing all other updates raises it only to 0.553. So the noise protects, and the cohort only makes the noise affordable.

The goal was at most 0.56. The margin is about one standard error, on one block of one model. The block has 3.5M parameters; the
noise multiplier is that of full size, and a matched filter's advantage depends on the multiplier and not on the dimension.

## Every round of a tenure

One round understated the leak. A client keeps its chats, and with a multiplier of 0.1 a review found the code from 30 rounds of sums with an AUC of 0.78 to 0.99.
The benchmark now runs a job at epsilon 8 for as many rounds as a client can pay for, and the code is in all of them.

| Choice | Reason |
|---|---|
| The update is the shipped rule applied to summed gradients | Gradients add, so 16 clients and 96 codes give 96 trials, and every filter, from 120 gradients a round. There is no memorisation guard, which could only help |
| The filter is the mean update of other clients with the candidate | Under white noise that is the likelihood ratio to first order. It is not whitened against the cohort, so the row without noise (0.58 and 0.66) is far below what the review's ranking found |
| Inner products weighted by correlation ^ (distance in passes) | That is the observer who decorrelates the noise, with all later passes of the job |
| A row for the best possible observer | With all other chats known, the test between two codes is the nearer of two known updates, and its error follows from their distance. So the verdict on the sums does not depend on my ranking |

### The range check leaked

The first trial run, of one round and two other chats, gave the key holders an AUC of 0.578 ± 0.013, and the operator 0.503.
The key holders see 32 random sums of an update, with blinding of B = 1.5 times a sum's deviation. For a secret that holds the share s of the squared norm, the
squared separation per upload is 32 s / (1 + B^2), or 10 s. The operator's is s / z^2, or 0.018 s. Both add over rounds. The earlier 0.519 was the same
leak, seen in one round with a weaker filter. For 66 rounds the formula predicts 0.69 with eight other chats, and 0.94 with two.

| Option | Verdict |
|---|---|
| Fewer sums | The check's tolerance grows nearly as fast. Eight sums gain a factor of 1.4 |
| Check a sample of the uploads | One upload of random bytes ruins a round, so all must be checked |
| The aggregator judges the sums | That gives the leak to the operator |
| A comparison that reveals only the verdict | It needs a two-party protocol, which is new cryptography. It is the only option without a price, and remains open |
| **B = 3 z** | The key holders' separation is then about 1.3 times the operator's. B = 5.7 z would make each upload cost them what it costs the operator |

The price is that the check admits 5 z times the clipping norm instead of 3 times: 38 in the main job, or 2% of a cohort of 2,000 per harmful client. Among 99 clients, five
that flip signs now raise the regression's loss from 0.028 to 0.39. Without noise they raise it from 0.0056 to 0.0088. A private job promises privacy and not robustness, so I took that price.
Jobs without noise keep B = 1.5.

The same trial run then gave 0.496 ± 0.012. For the full runs, the formula predicts 0.516 and 0.511 for the key holders at 2,000 and 100 clients. The runs gave 0.544 and 0.515, from 576 draws each. The first is 2.5 standard errors high.
The masked uploads, which hold no information, scattered from 0.483 to 0.516. [A run with more draws](bugs/H-range-check-auc.md) gave 0.516 ± 0.004.

## Not measured

The whole tenure with [a norm per update](update-norms.md). Its first two rounds gave the operator's sums an AUC of 0.503, the key holders 0.511 ± 0.016, and the unmasked control 0.994.

A model that the operator crafted to amplify a secret, and local steps that move the weights. The run at 2,000 clients had a higher server rate (24) than the
planner now permits, which affects only the versions that the clients trained on.
