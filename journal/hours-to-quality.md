# Hours and phone-hours to quality

**Problem.** The ratio counts steps, so it says nothing about how soon a model is good. The measure here is what the target job, 6,500 of a million at epsilon 2, needs to reach the held-out loss of release 0.4.0's 300-round job:
2.156, with 2,000 of 20,000 at epsilon 8. The goal was a fifth of its hours and of its phone-hours.

## What decides the rounds

The gain grows by about 0.25 nats per factor e of the distance that the weights move, and the noise limits the distance per round. So the rounds are proportional to the noise per update, over the cohort's size.
Phone-hours are rounds times the cohort, so a larger cohort saves hours and **no phone-hours**. Epsilon 2 at a delta of 1e-7 has 3.7 times the noise of epsilon 8, and a stay of 7 rounds for 42 recovers 2.4 of that. The rest must come from the client's speed.

[Rehearsals](rehearsal.md) of SmolLM2 with the noise and transfers of 100M-parameter blocks, eight trained clients and one seed. Rounds take about 64 s.

| Rounds | Tokens a round | Change | Loss at round 30 | Final loss | Phone-hours |
|---|---|---|---|---|---|
| 60 | 1,024 | The former plan: a tenure of 14, and 8 stripes | 2.409 | 2.252 | 11,600 |
| 60 | 1,024 | A tenure of 4, and 16 stripes | 2.346 | 2.189 | 16,000 |
| 60 | 1,024 | That, with twice the tolerated noise | 2.351 | 2.191 | 16,100 |
| 60 | 1,024 | That, with a working copy that moves half as far | 2.342 | 2.196 | 16,000 |
| 60 | 1,024 | That, with the blocks in descending order | 2.368 | 2.229 | 16,000 |
| 60 | 1,024 | That, in ascending order | 2.354 | Stopped | |
| 30 | 3,072 | A tenure of 7, and 10 stripes | | 2.228 | 6,300 |

The rate, the working copy and the random order were already at their best. I had expected a monotone order to be neutral, as it is over ten passes, but over two the descending one costs 0.04.

## The defaults

| Default | Decision |
|---|---|
| Tenure | **Changed.** The planner took the highest block rate per byte, and now takes that per phone-hour. In the fleet model a client is invited for 1.50, 1.67 and 1.95 times its training at tenures of 14, 7 and 4, which is a standby of about two rounds per stay. The target job goes from 8 to 7 rounds, and a 60-round one from 9 to 7. At 8 steps they go from 10 to 7 and from 14 to 9 |
| The shortest tenure, 7 | Kept. By those figures 4 saves a tenth of the phone-hours, but it nearly doubles a phone's download per update, and needs more stripes |
| Stripes, 8 | Kept. More help only where the server rate is at its cap, which the default 20 steps do not reach. At 16, phones omit a sixth of the stripes, and an update exceeds 12 MB |
| `local_steps`, 20 | Kept. Three times the tokens save only about 40% of the rounds, so short rounds would be better if transfers were free. But at 8 steps and 48 tokens a second the modelled phones send half of their stripes, and the round takes 26 s instead of 21 |

From 10 to 7 rounds, the tenure costs 5% more phone time per update and a third more phones, for 15% less noise.
The 300-round job of 8 steps, at a delta of 1e-7, had a loss of 2.074 after 240 rounds, where I had to stop it. At 1e-6 and the former tenure it had 2.073 there, and ended at 81% of the reference's gain. So the tenure about pays for the smaller delta.

## The result

The default job, with 20 steps of 128 tokens and eight trained clients. The modelled phones train 48 tokens a second, on links of 10 Mbit/s, and their hours are the rehearsal's own. Rows with * ran on 37e77ff6 or 56a97a04, and the others before later changes to the scheduler.

| Fleet | Rounds | Final loss, by seed | Drift | Hours; phone-hours |
|---|---|---|---|---|
| 6,500 of a million, epsilon 2 | 50 | 2.171, 2.166, 2.184 | 0.41, 0.42, 0.49 | |
| | **55*** | 2.150 | 0.51 | 0.78; 9,220 |
| | 60 | 2.132 | 0.48 | |
| On a Q4_0 base, which starts at 3.040 | 50 | 2.264 | 0.37 | 0.72; 8,450 |
| Phones keep a median of 13 chats | 50 | 2.176 | 0.40 | |
| Half the cohort | 90* | 2.186 | 0.40 | 1.27; 7,790 |
| 8 steps | 90* | 2.265 | 0.30 | 0.62; 7,860 |
| 2,000 of 20,000, epsilon 8 | 60* | 2.187 | 0.41 | 0.89; 2,830 |
| | **75*** | 2.156 | 0.43 | 1.12; 3,470 |

The 75 rounds have one seed, and three seeds of another row differ by 0.018 nats, or about five rounds. The 4-bit base gains 0.78 nats against 0.68, and starts 0.19 higher. Eight trained clients understate a real cohort's gain, so the rounds are an upper estimate.

**No default brings the phone-hours nearer the goal.** For 7,800 phone-hours the default job runs 46 rounds, and by the rows above ends near 2.19. Half the cohort ends at the same loss in twice the time.
I had expected 8 steps to save a third of the phone-hours, because they need fewer tokens in all. They end 0.07 nats higher: a round of 21 s no longer hides the transfers, so phones omit stripes.

The published times are derived, as tokens over speed, and phone-hours are those times the fleet model's invited phones. The speeds are the means of [alternating runs](packed-steps.md#against-release-040).

| | Release 0.4.0 | 2,000 of 20,000, epsilon 8 | 6,500 of a million, epsilon 2 |
|---|---|---|---|
| Tokens of a phone that takes every round | 307,200 | 192,000 | 140,800 |
| Invited phones | 3,060 | 3,100 | 11,900 |
| SmolLM2: counted tokens per client-second of shipped clients | 230 | 872, with the engine on Q4_0 | 872 |
| Hours; phone-hours | 0.371; 1,135 | 0.0612; 190 | 0.0449; 534 |
| Times fewer | | **6.1; 6.0** | **8.3; 2.1** |
| The 3B layout: tokens per core-second, and SmolLM2's ratio | 20, at 1.45 | 57, at 1.21 | 57, at 1.21 |
| Hours; phone-hours, estimated | 6.2; 18,900 | 1.13; 3,510 | 0.83; 9,880 |
| Times fewer | | 5.5; 5.4 | 7.5; 1.9 |

**In the release's own fleet both goals are met, and the target job misses that for phone-hours.** It invites 3.9 times the phones, to pay for a quarter of the epsilon and a tenth of the delta.
Of the 6.1, a factor of 3.8 is the client's speed, and 1.6 the tokens. The release might also have needed fewer tokens with 75 rounds of 20 steps, which was not run.

The release's 3,060 invited phones are those of today's fleet model for the same job. Its own model invited 6,000 and took 7.2 to 7.6 hours at 20 tokens a second, with a ratio of 2.7. I did not find the cause, so I took the lower figure.
An earlier estimate for the 3B model assumed ratios of 1.9 and 1.1, and gave 9 and 2.2 times. The measured ratios are less favourable.

## After the fix of the rehearsal

The two bold rows ran again after [F7](bugs/r6-F7-rehearsal.md), with seed 1, eight trained clients and `evaluation_count=1`. The manual has these figures.

| Fleet | Rounds | Final loss (before) | Drift | Hours; phone-hours | Derived: times fewer hours; phone-hours |
|---|---|---|---|---|---|
| 6,500 of a million, epsilon 2 | 55 | 2.144 (2.150) | 0.42 | 0.79; 9,330 | 8.3; 2.1 |
| 2,000 of 20,000, epsilon 8 | 75 | 2.158 (2.156) | 0.41 | 1.12; 3,500 | 6.0; 5.9, for 76 rounds |

The second misses the target by 0.002 nats, or about half a round, so the derivation takes one more. The release's own benchmark had the same bug after 4 of its 300 rounds, and its loss of 2.156 was not measured again.

## The activation cache, estimated

With a monotone order, a phone that repeats its tokens can skip the forward pass below the trained block. On the 3B layout that is 26% of a mean step, and 22% over a stay of 7 rounds.
1.28 times the tokens save about a tenth of the rounds. The descending order, whose cache stays exact, lost 0.04 nats above, which is a fifth of the rounds. The ascending one was 0.01 behind after a pass, and its cache goes stale
as the blocks below are corrected. So the net gain is under a tenth, for a second schedule and a new entry point of the engine. It was not built.
