# A model tester ships three monthly models

**Method.** A model tester used the `fedlap` command on real processes: three coordinators and three key holders with three site labels, two aggregators, an issuer, and six clients with `--bootstrap`.
The model was a random two-layer Llama in Q4_0. The policy allowed epsilon 100 a month, and each monthly job took 60. Each client had 60 synthetic chats a month, with one reply per month.
Every case ran once, on three cores of an overloaded machine, so no time is reported.

## The bug

`fedlap eval --federated` was always refused under a budget period: it named no periods, and had no option for them. The two features had no common test.
It now reads the candidate's periods, or those of `--period`.

## Results

| Case | Result |
|---|---|
| Month two against month one, on clients | -0.485 ±0.273 nats, with a clip of 0.5. The reverse gives +0.488 ±0.330, and `--fail-if-worse` exits with 1 |
| Month three against month two | -0.417 ±0.368 nats in one locale, and no result in the other, which has two clients. On a seventh client's chats the loss falls from 5.47 to 4.99 |
| An evaluation of a month without chats | No result, and exit status 1 |
| A delta | Month one's was refused in Q4_0, which might keep only 47% of the gain. Month two's was exported and applied with `--type Q8_0` |
| Two concurrent jobs of 40 rounds, with two periods each and disjoint eligibility | Both finished through a pause, a killed issuer, a wiped client and two killed leaders |
| Costs per client and month | At most epsilon 100.00, by a client that had been reset with a new key. `budget show` gave 0.02 as the least left, and a further job was refused |
| Costs over all periods | At most epsilon 213, against a stated bound of 431.5 |
| Backup and restore with two running jobs | Both return cancelled, and their costs remain |
| From months to weeks | A week keeps its month's costs, and one in two months has their sum. Clients refuse the weekly job, since their bootstrap file says month |
| A forged chain, an expired certificate, a device over the cap, an urgent revocation | The client exits with the cause |
| A bootstrap file with BOM and CRLF; credentials of 14 s; a CDN that does not answer | The jobs finish |

The costs are the sums of the clients' own ledgers, with those saved before each wipe, and a separate implementation converted them to epsilon. They were not recomputed from the uploads.

## Weak messages that remain

- The cumulative bound counts whole budgets: it is 100 after one job at epsilon 60.
- After `key-holder set-policy`, the hint names `key-holder enrol`, although these clients need a new bootstrap file.
- After a change of the period's length, the refusal of `eval --federated` shows a job file's syntax, and not `--period`.

**Not tested:** replayed attestations, attestation tokens, the hourly cap, an issuer with a higher epsilon than the bootstrap file's, a renewal during an upload, a bad model, `job cancel`,
priorities among scarce clients, a working CDN and the loss of a site.
