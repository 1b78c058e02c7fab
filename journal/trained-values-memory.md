# Training only the stripes, in 2 GB, on any architecture

## Problem

Release 0.2.0 needed 3.5 GB for the layout of Llama 3.2 3B ([training-memory.md](training-memory.md)), 2.1 GB of it for the working
copy, gradient and Adam state of values that a private job never sends. Its bound was also an estimate that fitted Llama alone:

- A 3B mixture of experts needed 7.85 GB for a step and 12.9 GB for `job validate`. `transpose` copied a streamed weight, autograd
  kept the copy, and the estimate counted only two-dimensional parameters.
- Zamba2's shared block got the gradient of its first use only, because `functional_call` replaced one of its names.
- Mixtral had to be converted first, and so its export had a layout that llama.cpp's converter does not read.

All figures are from `benchmarks/training_step.py` at 512 tokens on block 0 with two threads, on a shared AMD EPYC (Zen 5) at a load
average of 15 to 45, one run each. Times vary by 15% there, so only runs made side by side are compared.

## Design

- **The working copy is an overlay.** A trained matrix stays streamed: each tile is copied to one buffer, and the trained runs are
  scattered into it. A hook gathers the trained part of each full gradient and frees it. Substitutes replace every name of a
  parameter for the whole step, so shared layers and recomputation see them.
- **Views of a streamed weight are streamed.** They carry only a meta tensor's strides, so autograd retains nothing, and one expert
  reads only its tiles. A parameter may concatenate several stored tensors, which is all that Mixtral's conversion does.
- **Activations are measured.** A hook receives what each layer saves. After the layer, the storages are counted, and earlier layers
  drop to their products, then to their inputs, until the total and the largest layer fit. `torch.utils.checkpoint` must decide
  before a layer runs, which is why it needed an estimate.
- **Logits come in chunks of 64 MB.** The model is called once per chunk with its decoder's output reused, so soft-capping and
  scaling stay the model's own code.
- **A provisional block is stored as its differences** from the mapped revision, instead of 200 MB.
- **The trial step compares** a padded, fully recomputed step on a sample of all layers with an ordinary call and backward pass, tensor by tensor.
  Above 0.6 GB both read streamed weights, so only the survey below checks streaming against plain Transformers.

Rejected without a run: a 16-bit copy of the trained block (200 MB, or 400 in float32); an autograd function that gathers the
gradient, which the engine would run last, with all full gradients alive; a sparse product for the weight gradient, which is 2% of a step.

## Measurements

| Trainer alone | Peak, 0.2.0 | Now | Step, 0.2.0 | Now |
|---|---|---|---|---|
| Llama 3B, the design above, budget 0.9 GB | 3.20 GB | 1.83 GB | 32.7 s | 33.3 s |
| The same in float32, with huge pages | 3.20 GB | 1.71 GB | 70.8 s | 69.8 s |
| Llama 3B, the final code, budget 0.8 GB | 3.22 GB | 1.67 GB | 37.3 s | 35.8 s |
| Granite 3B-A800M | 7.85 GB | 1.64 GB | 21.8 s | 28.2 s |
| Its `job validate`, with the comparing trial | 12.9 GB | 1.09 GB | 42 s | 58 s |
| Mamba-2 2.7B | | 1.84 GB | | 109 s |
| Gemma 2 2B, with soft-capped logits, one thread | | 1.77 GB | | 43 s |
| SmolLM2 on real dialogues, one thread, two runs | 1.05 GB | 0.97 GB | 0.43, 0.46 s | 0.54, 0.48 s |

The mixture of experts is slower, because its expert products are recomputed. SmolLM2's difference is within the noise: three further
runs of the new code took 0.42 to 0.53 s.

| Change, by itself | Gain |
|---|---|
| Huge pages (`THP_MEM_ALLOC_ENABLE`) | Llama 3B: first step 35.2 to 30.3 s. Page faults after each `malloc_trim` were that much. None on SmolLM2 |
| Kernel caches of 64 instead of 1,024 | Products of 511 lengths leave 49 MB instead of 642. Limiting either cache alone leaves over 300 |
| That, and expert rows padded to multiples of 32 | Granite: 1.82 to 1.47 GiB during the first step |

The kernel caches were a surprise: the mixture of experts kept 650 MB after a step, which I took for a leak in my hooks. The same would
have happened to any client whose examples differ in length, and the benchmark hid it by using one length. With eight lengths Llama 3B
peaked at 1.82 GB instead of 1.67, so the benchmark now varies them and the budget is 0.8 GB. That recomputes a few more layers of the first blocks.
The whole client (`benchmarks/client_memory.py`, 4 stripes) then peaked at 1.82 GB in bfloat16 and 1.67 GB in float32; at 0.9 GB and one length, at 1.89 and 1.83.
With the later sensitivity passes, `job validate` of Llama 3B took 150 s and 1.42 GB.

**Mamba-1.** With Transformers' scan, training the last layer of the 2.8B layout took 2.66 GB, and two steps did not end in 90 s: each
time step's backward pass allocates the whole sequence. A plain loop over time is linear, but 64 layers peaked at 3.06 GB. I attribute
that to half a million graph nodes, which no storage count sees. Reentrant checkpoints of 32 steps record no graph, and give 1.73 GB at 104 s a step.

## Survey of architectures

`experiments/training/architectures.py` shrinks each of the 204 causal model types of Transformers 5.27.1, and compares the streamed,
recomputed, striped gradient with that of `from_pretrained`. 153 were equal, none differed, 13 were refused, and 38 did not run
in Transformers itself with the shrunk configuration or are not decoder-only. Refused were RWKV, which rescales its weights when it is
not in training mode, three models that are not causal, five whose tensors are split on loading, and four whose layers were not found or not all used.

A second pass through the trainer in bfloat16 found that xLSTM fails in that dtype beyond one chunk, in Transformers too. Under a guarantee
every client would have sent zeros, so the trial now also runs 128 tokens in bfloat16, and xLSTM is refused.

Transformers 5.18 is the first release whose Mamba-2 scan uses `einsum` instead of broadcasting, and the trainer's tests pass on it.

Release 0.4.0 [peaks at 1.85 and 1.78 GB](bugs/new-client-memory-growth.md), with the tokenizer's process.
