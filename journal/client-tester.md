# Testing the client's store, evaluation, private rounds and GGUF files

A model tester that wrote none of this code ran local clusters and clients as real processes on three busy cores. Its models were a Llama of three layers
and width 256, pretrained for a minute and quantised by `llama-quantize`, and the custom trainer example of 0.4.0. Each result is one run. Nothing larger was tested.

## Bugs

All are fixed. The first four were found by reading the code, and each has a test that failed before its fix. Random faults found none.

| Bug | Cause | Fix |
|---|---|---|
| A client trained on a GGUF file whose embedding had changed between loading and the first step | A tile takes its checksums at its first read. For a frozen tensor that read followed the file's verification | Loading reads the frozen tensors |
| In a private job, a client whose only chat was held out reported no examples, which is a hash bit of its text outside epsilon | The count omitted held-out chats | It counts them. Such a client evaluates, and sends zeros |
| A GGUF model was trained and evaluated without the BOS token that llama.cpp adds: 17 prompt tokens against 18 | Transformers leaves that token to the template | A template that never names it gets it, by `add_bos_token` or llama.cpp's default |
| A seeded file that could no longer be opened raised `OSError`, and was never replaced by a download | Only a missing file or a bad sector counted as corrupt | So does a link whose target cannot be opened |
| Any submitter could have any bytes signed as another's version, with its privacy statement, without a trace | The leader signs a digest that it cannot check | Only the job's submitter or an operator may, the audit log records it, and `verify` says that the tensors are not checked |
| After a resumption, status gave a later version's gain and said that no later version had been evaluated | The text meant pairs of versions | It says so |

The test of a replaced seed was itself [wrong under load](changed-tests/client-tester.md).

## What held

| Subject | Runs | Result |
|---|---|---|
| Store | 13 jobs with streamed weights: GGUF and safetensors, plain, masked and private, and continuations with other shares. 331 random draws of kills, full disks, and overwritten, truncated, deleted or exchanged files and seeds; two stale resyncs | Overwrites were NaN, so their use would show in an update's loss. None did, no client exited, and all exports verified. One private job was at round 18 of 24 when its 200 s ended, on overloaded cores |
| Directories of 0.4.0 | Killed during a job; then a continuation, a rollback and a new job | All verified with `--history`. The continuation downloaded no full block, and the other two the model once each |
| The unchanged custom trainer | Plain, masked, `round_seconds = 1`, and 12 clients at epsilon 100; 8 rounds | The loss fell from about 1.07 to 0.027, 0.020, 0.018 and 0.074. With steps of 3 s it ran one a round, and learned |
| Self-pause | A rate of 5, flipped updates and NaN, with resumptions and a killed leader; a healthy job with wiped clients and a killed leader | The diverging jobs paused, the healthy one did not, and status and dashboard agreed |
| Reported gain | Against exports, and `eval --held-out` | 1.056 ±0.108 for 1.054; with noise 0.84 ±0.39 for 0.96; 0.056 ±0.448 for 0.051 |
| Private rounds | 1, 13 and 500 chats, 3,000 messages, a reply of 150 kB; `batch_size = 4`; killed tokenizers; trainers that raise or hang for 12 s | Of the clients with a chat to train, only those trainers sent zeros, and they recovered |
| Tokenizers | The vocabularies of Llama 2, Llama 3, Baichuan, Qwen2, GPT-2 and Aquila, each on about 30,000 tokens | Equal to `llama-tokenize`. Phi-3's differs in the spaces after special tokens, but its architecture is refused |
| Accepted exports | Q4_0, Q6_K, Q8_0, and Q4_K with `--type Q8_0` after three continuations | They kept 99.3%, 99.6%, 100% and 100% of the gain. Deltas of two gave the same bytes, and llama.cpp answered with one. No export in Q4_K itself was accepted |
| Bad GGUF files | Truncated, 17 GiB, Q3_K, IQ4_NL, split, Phi-3, without tensors; a truncated delta and a wrong base | Validation and `apply` named each cause |

## Limits that remain

- Two clients that were suspended for a whole private round trained 8 tokens of it, and paid for that update in full.
- With `local_steps = 2` evaluations are 50 rounds apart, so a diverging job of 40 rounds ended as `finished_diverged` and never paused.
- An export's estimate divides by the reported gain, and not by its lower bound. No noisy job here gained enough to test the 95% with noise.
- The job's submitter can still have any file signed. Only a recomputation from the base and the exact values would prove its tensors.
