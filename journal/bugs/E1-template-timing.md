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
The SmolLM2 process ended with 0.4 GB more resident memory, probably from the step of full length. The schedule [follows later changes of speed](new-schedule-empties-updates.md).
The effect on learning, and the 3B layout's peak memory, were not measured. No format changes.

**Later fixes,** from model testers' reports.

| Bug | Fix | Test, which failed on 47fad43 |
|---|---|---|
| A killed child process dropped its chat until the next load | After SIGKILL or SIGTERM the request is repeated, three times at most | `chat_is_encoded_again_if_the_process_is_killed_while_it_works`, `also_after_a_kill` |
| A call that found its reply stored resumed the process, which then ran another chat's template between rounds | Only a call that waits resumes it | `stored_reply_does_not_resume_the_template_of_another_chat`, which failed before this fix |
| A suspended child process outlived its killed client under a subreaper of the same session | On Linux it has SIGKILL as its parent-death signal | `suspended_tokenizer_process_ends_with_its_killed_client`, which failed before this fix |
| The model's error during the measurement was hidden, which gave a schedule that was too short | It fails the load | `error_of_the_model_fails_the_measurement` |
| `unload_model` ran after the fixed wait, and the next load freed the cached examples | Both happen within the fixed time | `model_is_unloaded_within_the_scheduled_time` |
| NumPy numbers from `measure_steps` ended the client | They are converted and validated | `measurement_may_return_numpy_numbers` |
| Chats without a reply counted as examples, so a file of them spent the budget on zeros | The count uses the parser's `reply_count`, which no asset affects | `chats_without_a_reply_are_not_counted` |
| An error of a trainer without `measure_steps` ended the client | Zeros, as under the schedule | `does_not_end_a_client_whose_trainer_lacks_measure_steps` |
| A template could allocate 1 GiB for one chat and nothing for another | 32 MiB, plus 2,048 bytes per byte of the request, which holds the chat about twice | `peak_memory_of_the_tokenizer_process_does_not_depend_on_the_chat` |

With SmolLM2's tokenizer, 21 chats of 10 bytes to 2 MB, of words, digits and Chinese characters, gave as many windows under that limit as without it.
The unloading takes 0.1 s and a garbage collection longer. A looping template no longer runs between rounds.

**Promises that this fix must weaken.**

- "Other exceptions end the client" cannot hold for a round under a guarantee. A chat can cause the exception, and the operator sees that the uploads stop: one bit of its choice, outside epsilon. The exception is logged with its traceback.
- The child process adds 0.25 GB to the trainer's memory. One operation of a template can hold the interpreter lock for ever, and a thread can be neither stopped nor limited in memory, so the template needs an interpreter of its own.

**What no fix can remove,** each with an `xfail` test. Release 0.3.0 promised nothing here: its documents say that a crafted template or model can make the timing depend on the text.

- **The timing of a trainer without `measure_steps`.** Every call that shows how long its steps take also reads private data. Take a device whose step lasts T with one data set and 2T with another, for an unknown T. A hidden upload time is the same
  for both and for every T, so it is a constant C, and every trainer with a step above C sends zeros for ever. Such trainers followed the documents of 0.3.0. The deadline is no such constant:
  the first round has none, and later ones come from the clients' pace. Rounding times up to powers of two was rejected, because a template can encode a digit in the exponent. Refusing private jobs would exclude them all. A `measure_steps` that returns two constants suffices.
- **The processor's load.** A template is a program, so its running time depends on its input. Equal load for all inputs means running every round's whole time at full load, with equal use of caches and memory bandwidth, which no process can enforce on another program.
  A list of permitted templates would not suffice: the tokenizer's work, a step's length and a mixture's choice of experts depend on the text too.
  The load is now confined to the calls' scheduled times. What an operator can read from it, for example from many check-ins to a device with one core, was not measured.
- **Charged zeros** if the child process is [killed before it has encoded a chat](new-zeros-during-encoder-restart.md).
