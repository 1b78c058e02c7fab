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
