# Why the small scenarios missed their goals

**Problem.** The [forecast scheduler](availability.md) had been measured only on an overloaded machine, at ratios of 1.2 to 2.3.

## Was it a regression?

Mostly it was the machine. Every emulated phone decodes and hashes each patch of its catch-up, and `short_tasks` has about 80 new phones a round. It saturated six cores by round 19, and
then fell apart as in the earlier run. On six cores that were 70% busy, `hard_fleet` measured 1.20 instead of 1.56. The other causes were found by listing, for single rounds, each member's training and upload.

## Causes

The figures of the fleet model are means of three or six seeds. Repeated means differ by about 0.005.

| Symptom | Cause | Change | Gain by itself |
|---|---|---|---|
| In `three_sites`, about 20 of 260 members were late in each round, nearly all of them new | A new client scales the fleet's upload rate by its download rate. It measures that during its catch-up, and members just after a commit, when downloads were 2 to 4 times slower | The leader takes the ratio from members' first download rates | Not measured alone |
| Its members idled for 17% of a period, and still sent every stripe | They subtracted a patch's transfer from the hidden time, but an install took 2.4 s instead of 0.7 s. The leader's feedback from lost steps could not help, because it assumed that they would send less | A client measures the time from an announcement to its install. The leader counts the replication in a commit, and opens a round at its announcement | Not measured alone |
| Received updates were uploaded again | The query for the key holders' verdict went to the preferred aggregator, which after a restart was another one | It goes to the one that holds the update | Not measured alone |
| `short_tasks` replaced members, with selection factors up to 1.9 | Its `min_updates` equals `clients_per_round`, and cohorts of 115 delivered 100 to 102 | Cohorts keep five standard deviations over `min_updates` | Model: the mean factor fell from 1.57 to 1.37 |
| The same, in round 3 | Clients without a measurement got rounds that fitted their tasks only at the median's speed, and reserved no time for the encoding | A quarter of a period as their margin; the schedule's encoding time; half of the fleet's rate | Model: 1.30 in six seeds, and a longest round of 1.2 T instead of 2.3. `slow_link_share` of `hard_fleet` rose from 0.18 to 0.21 |
| A commit of `faults` took 5 s after a partition | aiohttp restarts its read timer if a body ends while a paused connection resumes. The timer expires in the pool, and the next request fails at once. The follower then asked the partitioned peer | The client stops the timer at the end of each body | 4 s per occurrence, which was one failover in two of a small scenario |
| Invited time was 21 s per update in a small `shared_fleet` | 5% of a cohort stood by, although rotation supplies spare clients in every round | Only a square-root margin remains | Model: 1.52 T to 1.47 T, for 0.01 of the ratio |
| The same | The catch-up budget was credited at a commit, and a large fleet spent it within a second | Rotation invites in the last 0.3 periods before a client would be too late. A budget that one round leaves may be spent at any time | Model: 0.012 T. Its fleet is too small to spend the budget at once |
| The same | Replacements were invited at once, half a period before their selection | They wait too, for as many clients as were spare in the previous round's window, which is now 0.15 periods | Model, with 60,000 phones: both deferrals together save 0.04 T |
| A round that lost its cohort replaced more members than it needed | A member that was released for the next cohort counted as absent in its last round. Its lost update was not awaited either | It counts as present while it checks in | Model: the selection factor of that fault is 1.95 in three seeds, instead of up to 1.98 |
| `hard_fleet` and `realistic` lost 0.04 and 0.02 to fairness | With 4-bit uploads a slow processor gains nothing from a skipped round | Its tenure shrinks with the share of a round that it can train | Model: 1.172 to 1.127 and 1.072 to 1.061. `slow_compute_share` fell from 0.20 to 0.16 and 0.19. Default uploads leave that share at 1 for most clients |

Part of the fourth and fifth rows was the model's own fault: it planned a client's first round without the pace that a real client has after one step. It now also forgets estimates between windows, as the emulator does.

## Waiting for lost updates

A new leader [awaited lost updates](planned-restart.md#a-leader-is-lost-with-its-site) for up to two periods, as long as any member was missing, and in a large cohort one always is.
A partition at the seal of `three_sites` delayed its round by 1.4 periods: 3.6 s for the election, 4 s until the lost aggregators were dropped, 8 s for the resends, 5 s for members that had left, and a cold commit.
The next round waited for 16 s more. Even without the needless waits, the delay would be 1.1 periods, for a quarter of one round's work.

The wait now ends two thirds of a period after the deadline, and does not begin if the median resend would end later. Unknown losses count only while a round has fewer updates than usual.
With default uploads every resend should fit. With 4-bit uploads, a site that is lost at the seal costs its updates of that round.

**That did not shorten the delay:** the next run measured 1.23 and 1.29 periods. A smaller run showed the likely cause. Half a second after its election the leader had heard only its own site's aggregators, counted fewer than
`min_updates` and extended the round. An extended round waits for `clients_per_round` updates, whatever the limit above. A new leader now gives the others half a stall timeout.
By that run's times the delay becomes about 0.75 periods. Only a unit test has confirmed the change.

That left the opposite case. In one of three runs of `main_job`, a new leader sealed 1,012 of about 2,200 updates, just above `min_updates`. No logs were kept, but the deterministic simulation does the same:
if resends would not fit, nothing waited for an aggregator that had not answered yet. A new leader now decides nothing while such an aggregator still registers, for up to one stall timeout. A dead one does not register, so it costs no time.

## The first rounds' training time

Some first rounds were planned 10 to 13% too short. I had blamed the first plan, which follows the fastest third of the members. It is indeed 14% short, but the next reports correct it within a step.
The lasting errors came from mixing two scales: a block's cost is relative to the clients' offsets, and raw times are not. Each row is a test with a true median of 160 s, which now gets within 1%.

| Cause | Estimate before | Change |
|---|---|---|
| If newcomers completed the quorum of a new block, all raw times became its cost. Those were the newcomers' and the fastest members' | 130 s | Members keep their offsets, and a newcomer has the median one |
| The same, if the fastest third had set the scale | 188 s | The same |
| A new leader inherited costs on that scale, without the offsets | 126 s | It inherits the median member's times |
| A new leader saw only the fast members in the newer round | Over 1% off; 143 s for 167 s at the real size | A member's finished round gives its offset |
| Every nth member of a large cohort was the sample | 135 s in the worst order, and about 2% of noise | The sample is stratified by offset |

In the fleet model at a tenth of the real size, the plans of eight rounds had ranged from 148 to 169 s. They now range from 158 to 168 s, of which 8 s are a paired evaluation. Its ratio did not improve: 1.080 in one run, against 1.063 and 1.066.
A client's [overestimate of its steps](packed-steps.md) is unrelated, since emulated clients measure none.

## Rejected

| Option | Result in the model |
|---|---|
| Charge replacements to the catch-up budget | 0.02 T less invited time, and less coverage. Dropouts and ended windows cause most invitations |
| Keep a slow member for a round in which it loses up to 10% of its steps | No change: a cohort needs all retained clients |
| Replace only as many members as the missing updates need | Tasks shorter than a round never reached `min_updates`, and one replacement already exceeds the selection factor |
| Plan slow clients with their preferred upload | `realistic` 1.083 with counted work 0.953, against 1.061 and 0.937 |
| Plan each client with the upload that it reserves, as the forecast does | Counted work rose by 0.01 in `hard_fleet`, `realistic` and `main_job`, and their ratios by 0.024, 0.009 and 0.024 |
| The square of the step share for the tenure | `hard_fleet` 1.115, with `slow_compute_share` 0.15 |
| A step share that includes the client's own link | The same ratio, with `slow_link_share` 0.195 instead of 0.21 |

Four options were rejected without a run:

- **Storing rates between tasks.** A phone may be on another network, and its catch-up measures the present one.
- **Replacing members that turn out to be absent.** It would gain 4% of the updates, but one that had seen its assignment would exceed the selection factor.
- **Releasing a member when it has delivered its last update.** It would save about 1 s of invited time per update in `shared_fleet`, but that member would not resend after an aggregator's crash.
- **A narrow first upload.** Seeded clients know no rate in round 1. `hard_fleet` needs 100 of its 130 full-width uploads, which takes 4 T, or 0.04 of its ratio. Fewer stripes would change the result of every short job.

## Measured

Real processes with shaped links, each scenario's own seed and one run, unless stated. Goals are in parentheses, and **bold** marks a miss. Every run had a selection factor of at most 1.3 and no violation.
The runs on 9 to 12 cores were side by side on an otherwise idle machine with 32, at 405e83d1. The others were on six cores, or three, of a busy machine. None has the last fix of the failover.

| Scenario | Cores | `effective_ratio` | `counted_work` | Other goals |
|---|---|---|---|---|
| `short_tasks` | 11 | 0.976 (1.10) | 0.999 (0.93) | 8.8 client-seconds (10), discarded 0.042 (0.12), slow links 0.217 (0.20). Slow processors have 0.19. It uses 7 cores |
| `three_sites`, 41 of 45 rounds | 12 | **1.163** (1.10) | **0.923** (0.95) | Fault delays 0.18, **1.23, 1.29, 0.76** (0.75), commit 2.1 s (3) |
| `dead_replica`, with the first five changes | 3 | 1.022 (1.08) | 0.992 (0.97) | Longest round 7.4 s (12) |
| `realistic` | 9 | 1.033 (1.06) | **0.936** (0.94) | Discarded **0.074** (0.07), 166 kB down (170), coverage 0.83 (0.78), slow links 0.224 (0.21), slow processors 0.160 (0.15), 3.1 bits (2.8) |
| `faults` | 6 | **1.081** (1.08) | 0.983 (0.96) | Median round 4.04 s (4.1), longest 12.4 s (13). It was 1.100 with only the first five changes |
| `hard_fleet`, before the deferred replacements | 6 | 1.143 (1.15) | 0.948 (0.92) | Slow links **0.193** (0.20), 1.9 bits (1.5). Before all changes: **1.203**, 0.929, **0.181** |
| `hard_fleet`, seed 7 | 11 | **1.236** | 0.952 | Slow links 0.206, 1.9 bits. Its rounds were not examined |
| `uniform`, with the first five changes | 3 | 1.015 (1.02) | 1.000 (0.99) | Duty 0.998 (0.97), 4.0 bits (3.5) |
| `few_examples` | 6 | | | `time_ratio` 0.976 (1.05), longest round 4.9 s (8), participation 1.00 (0.98) |

The only comparison with the scheduler before the forecast is 120 rounds of `realistic` on six cores: 3d5b1d17 measured 1.223 with counted work 0.890, and the first five changes 1.085 with 0.927.
Each ran under its own emulator, once.

## Measured again, with new seeds

One run each, beside other work on the machine's other cores. No run had a violation. They are of three commits:
84aefabb for `hard_fleet` and `faults`, 7014f57e for `three_sites`, `short_tasks` and `uniform`, and 5bdb1cf2 for the others. Those of 84aefabb and 5bdb1cf2 ran before the commits were rebased.

| Scenario, seed | Cores | `effective_ratio` | `counted_work` | Other goals |
|---|---|---|---|---|
| `faults`, 7 | 7 | 1.077 (1.08) | 0.979 (0.96) | Median round 4.04 s (4.1), longest 11.9 s (13) |
| `dead_replica`, 201 | 3 | 1.018 (1.08) | 0.996 (0.97) | Longest round 7.2 s (12) |
| `few_examples`, 201 | 4 | | | `time_ratio` 0.967 (1.05), longest round 4.2 s (8), participation 1.00 (0.98) |
| `realistic`, 201 | 7 | 1.037 (1.06) | **0.932** (0.94) | Discarded **0.0707** (0.07), 166 kB down (170), coverage 0.835 (0.78), slow links 0.233 (0.21), slow processors 0.195 (0.15), 3.1 bits (2.8) |
| `hard_fleet`, 7 | 7 | **1.163** (1.15) | 0.956 (0.92) | Slow links **0.199** (0.20), 1.9 bits (1.5) |
| `uniform`, 202 | 7 | 1.007 (1.02) | 1.000 (0.99) | Duty 0.996 (0.97), 4.0 bits (3.5) |
| `three_sites`, 202 | 5 | **1.148** (1.10) | **0.916** (0.95) | Fault delays 0.16, 0.52, 0.50, 0.63 (0.75), commit 2.0 s (3) |
| `short_tasks`, 202 | 7 | **1.101** (1.10) | 0.974 (0.93) | **10.8** client-seconds (10), selection factor **1.62** (1.3), discarded 0.063 (0.12), slow links 0.226 (0.20) |

- **`hard_fleet`** loses 0.05 of its ratio in rounds 1 and 2, which took 15.6 and 7.5 s with T = 4 s. Seeded clients know no upload rate, and round 1 needs 100 of 130 full-width uploads. The other rounds took 4.2 s on average.
- **`short_tasks`** had 7 cores that were 83% busy on average, and had met every goal on 11. From round 40 its uploads and starts slowed down, and four rounds missed `min_updates` and replaced members. That resembles the earlier overload,
  and the fleet model measures 0.972 with a factor of 1.3. On 12 cores, seed 301 at f7177ea2 met every goal: 0.967, work 0.998, 8.9 client-seconds and a factor of 1.3.
- **`three_sites`** ran on cores that were 73% busy. Round 1 took 40 s, and the partition at the seal cost round 15 a third of its work, because 4-bit resends do not fit.
- **`realistic` and `three_sites`** lose most of their counted work in steady rounds. Those of `realistic` are 5% shorter than T and train 0.93. In a shorter run of `three_sites` they trained the same, where the plans expected 0.96.
  The plan credits slow clients with a narrower upload than they reserve. The exact reservation is among the [rejected](#rejected) options, because it only trades the ratio for work. So did a work exponent of 2 with it.
- **Discarded work.** Dropouts alone discard about 0.063 of `realistic`'s work, by calculation: a phone that vanishes also loses its previous round's upload.

## Few chats

With a median of 13 chats and a log-normal spread of 1, phones have a mean of 21. Rounds of 20 steps train 60% of those chats, but chats fill only 64% of the steps, which is a ratio of 1.56.
A ratio of 1.3 needs a budget of at most 12 steps, which trains 46% of the chats. No common budget meets both, and a budget per phone would reveal its number of chats.
