# Private rounds with the engine

**Problem.** With the engine, a round of SmolLM2 lasts 3 s instead of 30. `private_training.toml` on the Q4_0 file, with 3 clients and 8 servers on 4 cores,
then had a `time_ratio` of 1.75: clients estimated a step at 0.29 to 0.55 s, and needed 0.2 s.

| Cause | Change | Gain by itself |
|---|---|---|
| After each round, a second thread dequantised every block to fingerprint it, for 0.1 s. The 20 ms probe of the device's speed runs at that moment, and shared its core | `confirm_block`: the engine compares the stored bytes with its checksums. Only a block that was reset after a failure is read | The rounds of the next run lasted 2.0 to 4.3 s, against 2.6 to 9.1 |
| A pass converts every weight, and a step of 128 tokens has one or two chats to share that and the template's prefix | A step takes chats until it has 384 tokens | 1.21 times the tokens per core-second |

| A step takes chats until it has | 128 | 256 | 384 | 450 |
|---|---|---|---|---|
| Tokens per core-second on block 14, two runs on chats of 193 tokens | 888, 921 | 998, 1,037 | 1,113, 1,082 | 1,034, 1,012 |

Beyond 384, many steps exceed the 512 rows of a pass and need a second, small one. PyTorch pads a batch and shares no prefix, so its steps stay as they were.

With a static working copy the update is the same sum. A moving one now moves 6 or 7 times a round, each time as far as its tokens' share.

A packed step takes no further chat once it fills half of its timeout. A template may use the whole timeout before it fails, and the schedule's margin is another half.

**The meter** still times 128 tokens, and subtracts the fixed cost that a step of 8 tokens shows. Timing 384 tokens would cost 60% of a round at every load, instead of 20%.
Its random tokens share no prefix, so real chats are faster than it says. The opposite error would be worse: the service takes unfilled budgets for a lack of chats, and would shorten rounds again and again.

## Against release 0.4.0

The runs alternated on the same 4 cores of a busy Zen 5, with 3 clients. Release 0.4.0 had the 16-bit model, one coordinator and 6 rounds, and its tokens were logged in a copy of its trainer, from round 2 on.

| | Tokens per client-second | `effective_ratio` | `time_ratio` |
|---|---|---|---|
| Release 0.4.0 | 222, 239 | 1.45, 1.44 | 1.35, 1.30 |
| The engine before these changes, 30 rounds, not alternated | 732 | 1.15 | 1.75 |
| With them, 30 rounds | 864, 867, 885 | 1.23, 1.21, 1.20 | 1.36, 1.44, 1.88 |

That is 3.6 to 4.0 times the tokens. **The ratio misses its goal of 1.10,** and packing made it worse: T is measured on fully packed steps, while a round's last third has smaller ones.
In a profile, gradients fill 91% of the trainer's time. Tokenising, the paired evaluation and the two writes of a block take about 2% each. The first round's start and the last upload add about 3%.

**The first measurement still decides a round's length.** In the third run, clients overestimated their steps from the start and no probe differed by the margin of 1.5, so rounds were long and trained 1.57 budgets.
The cause was not found. Nothing is wasted while a client has chats left.
