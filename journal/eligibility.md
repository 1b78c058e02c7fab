# Planning for the eligible clients

## Counting

The fleet's sample has 1,024 to 2,048 clients, so in a million each stands for 512. An attribute of 0.1% has two samples. Too high a count stalls a job, and too low a one only adds noise,
so the plan takes the lower end of Wilson's interval. With the usual factor of 1.96, that end was too high in 3.25% of 4,000 samples of a 1% attribute; 2.1 keeps it under 3% from 0.01% to 20%.

A sample per attribute value would count rare ones well. Clients choose the values, so its size would need another limit, and conjunctions would still use the general sample. `fleet_size` covers the case.

## Costs

The ledger's quantiles describe the whole fleet, and a plan assumes that those who spent most are its own clients. A finished English job would therefore have refused a German one under a total limit.
The key holders now summarise the costs of the eligible sampled clients, and another job reserves in proportion to the overlap of the two samples.

A plan under a total limit omitted all but one job's unseen updates. A report held only the lower of two remainders, so the reports of two jobs could be neither added nor compared.
The client now states its total remainder.

## Jobs that stopped in their last rounds

The fleet model ran random small jobs, and bisected the number of present clients to the threshold at which round 1 opens.

| Version | Runs that spent budget and stopped |
|---|---|
| Before | 12 of 614 |
| The model's client may train a round before its latest, like the real one | 7 of 614 |
| Clients that cannot pay for the oldest round count as no supply | 1 of those 7 |
| A refill also adds only the missing members | The same 1 of 7, so it was dropped. A new bisection with both had 5 of 940 |

In the case that remains, the cohort limit rises as the estimate of the supply improves, and the last two cohorts take the reserve. It is still a known issue.
