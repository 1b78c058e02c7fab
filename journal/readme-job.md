# The README's job with paired evaluation

**Question.** Does the gain that a job reports under the production policy agree with `fedlap eval` on the same chats, and do
rounds of fixed work keep their pace with a whole cohort of shipped clients?

One machine cannot answer it. The policy needs 100 clients in every sum. [On 32 cores](real-input.md#on-one-machine-with-release-040) they needed swap,
their speed varied sixfold, and a version took 165 s, so 60 rounds would take almost three hours. The smallest set-up in which each client has
its own core is 112 clients on 14 machines of 8 cores, and one machine for the servers.

## The run

One run, on commit 09aec990: the README's three-line job, with sums of at least 100 and epsilon 8. Each `fedlap client` was seeded, pinned to one core of an AMD EPYC
virtual machine, and held one share of the [dialogues](real-input.md#the-run). Three coordinators, two aggregators and three key holders shared 4 cores, and the operator held the keys. The links were not shaped.

| Figure | Value |
|---|---|
| Submission to version 1; to version 60 | 26 s; 506 s |
| The median clients' scheduled training, summed over the rounds | 501 s. Clients that ran out of chats idled in it: they trained 13.8 steps a round |
| Time between versions | Median 8.2 s, from 5.5 to 10.9 s with the block |
| Updates | 6,716 counted of 6,718 assigned. Two were zeros, because the trainer was late |
| Export | `verify --authority` replayed all 60 patches |
| Loss on 208 chats that no client had | 2.802 to 2.491, with a drift of 0.36 |

| Versions | Gain that the job reported, with its 95% interval | `fedlap eval --held-out` |
|---|---|---|
| 1 over 0 | 0.018 ± 0.040 | 0.025 |
| 6 over 0 | 0.163 ± 0.171 | 0.100 |
| 16 over 0 | 0.274 ± 0.155 | 0.223 |
| 21 over 0, clipped at 0.25 | 0.182 ± 0.055 | 0.252 |
| 26 over 0 | 0.273 ± 0.135 | 0.262 |
| 36 over 0 | 0.296 ± 0.141 | 0.285 |
| 46 over 0 | 0.290 ± 0.148 | 0.307 |
| 51 over 21 | 0.064 ± 0.045 | 0.058 |
| **56 over 0, the job's result** | **0.367 ± 0.182** | **0.308** |

Eight of the nine agree. The other is an evaluation for the self-pause, whose narrow clip cuts a gain that large; status says so when it shows such a gain as the job's.
The interval is half the gain, so 100 clients show that a job learns, but not how much. The noise also hid the token counts, so the leader never shortened the rounds.

**Still slow:** `eval` of two versions on 21,505 tokens took up to four minutes on 8 cores, with the download, half as long as the job.
