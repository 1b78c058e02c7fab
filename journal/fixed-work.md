# A private round is a fixed amount of work

**Problem.** A round's times must not depend on the chats. The [first schedule](bugs/E1-template-timing.md) bought that with idle time: it timed block 0 with a loss on every
token, took a quarter of `max_length` as typical, spent a step on a probe, and reserved 1.5 steps of `max_length` tokens. Gradients filled 53% of a round at the defaults, and 33% with `max_length` 1024.
It also covered only trainers with `measure_steps`, and its probe queued behind a call that hung.

## What a step costs

SmolLM2-135M in bfloat16 on one core of a busy Xeon, the shortest of three runs, in seconds:

| Tokens, targets | Block 0 | 15 | 29 |
|---|---|---|---|
| 8, 4 | 0.18 | 0.14 | 0.09 |
| 128, 8 | 0.66 | 0.49 | 0.34 |
| 128, 64 | 0.88 | 0.54 | 0.41 |
| 171, 70 | 0.88 | 0.66 | 0.50 |
| 512, 256 | 3.32 | 2.16 | 1.47 |

The cost is about linear in the block, so the trainer times the first and the last. Equal runs differ by 15%, so no measurement of a few steps is within the 3% that the goal leaves.

## Design

| Decision | Rejected, by reasoning |
|---|---|
| The last step overruns into a grace period, with the next round queued behind it. The reserve delays the upload, which overlap hides | Ever shorter steps before a hard end: each pays the fixed 0.1 to 0.2 s, and one hiccup loses the round |
| A round may use up to a quarter more time if the deadline leaves it. The error of a measurement then changes the tokens, and not the idle time | A precise calibration, which would take most of a round |
| Without `measure_steps`, times follow from the model's size | Timing real calls, which is the leak. Refusing such trainers |
| A probe that has not started in time runs on a second thread, and takes effect at the latest time at which it could have ended | A child process for the trainer: a user's object need not survive pickling or a fork. Never measuring again: a throttled device would send zeros for ever |
| The shipped probe is 20 ms of matrix products | A step of the model: 5% of a round, and unsafe beside another call |
| The tokenizer's process blocks the import of PyTorch, and starts in 1.3 s. The longest step includes that time, so a round waits for a restart | Rounds on cached examples, which had none at first. A fork of the client, which has threads |

A suspension no longer enters a scheduled pace. An unscheduled one omits a single outlier, unless the next round has one too. For other clients, a round with `min_updates` no longer waits out an inflated deadline for absent members.

**What remains.** A device that slows down so much that one measurement outlasts a round pays for zeros until that measurement ends. Waiting for it would show a hang of a trainer whose methods share a lock.

**A wrong first version** kept the minimum round of 1.5 longest steps. With three steps a round, clients then could not start most rounds before their deadlines, and four rounds of 2.3 s took 42 s.

## Sizing rounds

With a median of 13 chats and a log-normal spread, chats fill 64% of 20 steps, 76% of 13 and 80% of 11. A budget in proportion to the fill would need four changes, each with a longer wait for
significance, so the leader takes the power 2.5. The test repeats in every round: at three standard errors, one of 20 simulated jobs ended at 6 steps instead of 11. It now needs four.

## Measurements

`fedlap simulate` at epsilon 8, one run per figure. T is measured before the job, so a drift of the machine's speed enters the ratio.

| Real training | `effective_ratio` | `counted_work` | Version 1 after the job is opened; mean round |
|---|---|---|---|
| SmolLM2, the whole scenario: 12 of 20 clients on 19 cores, 30 rounds, commit 81648a19 | 0.914, with a `time_ratio` of 1.087 | 1.19 | 37 s; 20 s |
| SmolLM2, 3 clients on 4 cores, 10 rounds | 1.058, 1.055 | 1.13, 1.14 | 31 s; 21 s |
| distilgpt2, the same fleet, `max_length` 256; 1024 | 1.035; 1.038 | 1.12; 1.12 | 18 s; 11 to 12 s |
| distilgpt2, 12 of 20 clients on 32 cores, 12 rounds | 0.989, 0.926, 0.979 | 1.25, 1.18, 1.31 | 26, 21, 26 s; 14, 12, 15 s |
| distilgpt2, 3 clients, 20 rounds, before the measured step got its factor of 1.1 and the grace was shortened | 1.111 | 0.94 | 22 s; 10 s |

A ratio below 1 is no gain: the 12 largest of 15 updates count, and that machine's speed varied. Timed inside three clients, gradients filled 97% of the wall-clock time.

Between the two SmolLM2 runs, release 0.4.0 trained 83 tokens per client-second against 137, by examples times each client's mean length. That is **1.65 times, and misses the goal of 1.7**.
A timeout ended that run after 8 rounds, and all three of 0.4.0 on 32 cores before their reports. Little idle time is left, so the rest must come from the step: one pass over three
chats of equal length took 13 to 18% less time per token on blocks 15 and 29, and no less on block 0. The old measurement of T took 366 s here; the new one takes about 90 s for all 30 blocks.

| Synthetic phones | Before | With the schedule |
|---|---|---|
| `few_chats` | | 1.290, with 12 steps from round 8. Chats filled 78% of the budget. Rounds trained 78% of what 20 steps would, and 46% of their clients' chats |
| `uniform` with blocks of 300,000; with a fixed cohort | 0.990; 1.015, at its full block size | 1.003; 1.028 |
| `realistic`, 100 rounds, blocks of 250,000, on 4 cores | 1.138 with release 0.4.0 | 1.201, then 1.158 |

The old product was not timed under the new emulator. After the `few_chats` run the target fill rose from 80% to 82%, and both noisy copies of the count are pooled; only the unit tests' model has run with that.

The first `realistic` run showed two mistakes. Slow links reserved the grace twice. And **a client exceeded its epsilon by one update**, because the next round started before the pending one was charged.
Pending rounds now count, and the charge checks the budget again.

A model tester suspended clients for most of a round. They sent an update of 8 tokens at the full privacy cost, although the round was still open.
A client now skips a round, without a charge, if it was suspended for over four fifths of its steps, or if a speed measurement has overrun its margin at the collection.
A delay counts as a suspension only if the process used no processor time in it, so a busy trainer cannot cause a skip. My first threshold was one half, which discarded updates that a test requires to count.
Extending the round by the suspension was rejected: the trainer's thread can wake before the event loop, and end the round first.
Those skips showed a trainer's load, so [only a job without a guarantee still has them](bugs/r6-new-charge-depends-on-load.md).
A private job now has [a heartbeat](bugs/r6-B5-suspended-client.md) for suspensions, and [follows no probe](bugs/r6-new-probe-shows-overdue-call.md).
