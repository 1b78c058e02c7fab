# E1: a chat template showed a digit of each client's chats in the upload time

**Found by** a model reviewer of privacy, and shown on real processes by a model tester. At epsilon 8, a template that loops in proportion
to a digit moved five clients' first uploads by 0 to 7 s, with a correlation above 0.99.

**Cause.** The template ran inside the calls whose duration the operator sees. Only missing steps were padded, and with the measured time of the real ones.

**Fix.** Under a guarantee the trainer times synthetic steps during the load, which encodes no chat. `FixedSchedule` then returns from every call
at a time computed from that, whatever the trainer's thread is doing. A list of permitted templates was rejected, because someone would have to maintain it.

| The same channel elsewhere | Now |
|---|---|
| `load_model` encoded and evaluated the held-out chat; `count_examples` encoded until one chat was usable | Both only count the file's chats |
| The held-out evaluation | Fixed time; a late loss is omitted |
| Corrections queued behind a blocked call | Fixed time. The block is mapped at once, and only its latest revision stays queued |
| An empty or diverged round left no provisional block, so the next one started with one more correction | The block always counts as provisional |
| Zeros are encoded in another time, and have no tensor check | Fixed time |
| The first pace multiplies one timer's delay by `local_steps` | It is computed from the scheduled times |
| An exception outside the model's pass, or a tokenizer's panic, ended the client | Zeros |
| The next job's load waited for the blocked thread | The template's process is killed, and the unload takes a fixed time |
| `7 ** n` in a template holds the interpreter lock, which stops the event loop and any schedule. A template can also allocate without limit | A child process with an address-space limit |

**A design that was dropped.** The reserve for the longest step first preceded the reported steps. A slow client's deadline can be shorter than that
reserve, so it is spread over the steps.

**Tests.** `client/test_schedule.py`: 10 of 11 fail on 4d3e2e4 (no upload, a client that exits, or a round that ends early); the last checks that
corruption is still found. Three cases of `training/test_crafted_templates.py` were run on 4d3e2e4 and fail: the endless loop in a job, the load, and the memory limit.

**The original script** passes: in two runs the uploads are within 0.07 s, with correlations of 0.29 and 0.85. With `7 ** (digit * 400000)` as the trigger they
spread over 3.3 s on 4d3e2e4 (correlation 0.97), and over 0.05 s now (0.62), in one run each. Those correlations have five points, and each client measures its own
schedule, so the deviation from that schedule was measured too. Over 40 rounds, the median update was ready 1.0 and 1.1 ms late at two clients whose template
looped for ever, and 1.2 and 1.3 ms late at two others.

**Cost.** The shipped trainer and learner on one client's 30 dialogues, with 20 steps, `max_length` 512, one thread and no deadline. Both versions ran at
the same time on a busy machine. The tiny model has a token per byte, so nearly all its examples have the full length.

| | SmolLM2-135M, 4d3e2e4 | Now | Tiny model, 4d3e2e4 | Now |
|---|---|---|---|---|
| Median tokens per example | 171 | 171 | 512 | 512 |
| Rounds | 8 | 4 | 30 | 30 |
| Seconds per round | 17.4 | 25.5 | 0.82 | 0.71 |
| Real steps per round | 20 | 19.5 | 20 | 13.3 |
| Empty rounds | 0 | 0 | 0 | 0 |
| Evaluation, every fifth round | 0.8 s | 7.2 s | 0.03 s | 0.18 s |
| Encoding and check | 0.03 s | 0.18 s | under 0.03 s | 0.13 s |
| Load | 3.3 s | 19.6 s | 0.15 s | 6.1 s |
| Private memory of the child process | | 253 MiB | | 219 MiB |

Three `fedlap client` processes with these dialogues and the tiny model counted in all 20 rounds of a job, with 4 to 20 real steps.
The SmolLM2 process ended with 0.4 GB more resident memory, probably from the step of full length. In an earlier run the machine was busier during the
load than later, and rounds took 34.4 s against 14.4 s: the schedule is not measured again, because whether the thread is free depends on the chats.
The effect on learning, and the 3B layout's peak memory, were not measured. No format changes.

**What is left.** The child process and the model's steps share the processor and the memory with the event loop, so they can delay a request or provoke the
system's out-of-memory killer. How much an operator can read that way, for example from many check-ins to a device with one core, was not measured. A trainer without `measure_steps` keeps the earlier padding.
