# A base plus trained values on the client

## Problem

A client stored every revision whole, although a default private job changes at most 1/32 of a block. By calculation that took 6.6 GB for a 3B model, and 12.4 GB
during a catch-up. Paired evaluation needs two more versions, and a second job or the assistant's own file was impossible.

All times below are CPU times on one core of a 32-core EPYC whose other cores were saturated. Its steps took about twice as long as when idle.

## Design

- The state machine still sees blobs by the manifest's digests. Only the store knows that one is a file of trained values on a base (`client/store/model_files.py`).
- Stripes are nested, so a revision is always one base plus its leading stripes, never a chain. A continuation declares its base in `layout.base`; a client could not have inferred it.
- Any whole revision can be a base, so directories of earlier releases need no migration.
- A client without a base downloads version 0 and then the trained values, not the latest block. That is 2% more by calculation, but gives it a reference and the next job's base.
- A resync downloads a patch without a source of the trained stripes. After two mismatches it downloads the full block.

## Disk space

One version's values take 176 MB on the 3B layout. A continuation that catches up holds its version 0, the installed version and the new one: 528 MB raw, above the goal of 500.

| Option | Result |
|---|---|
| All raw | Fails for a continuation, as above |
| All compressed | Not built: every pass would decode them, or the trainer would keep a raw copy anyway |
| Fold version 0 into the base | Not built: the base may be the system's file |
| **Compress a revision once it is superseded** | Only evaluations read those, and they have no activations to compete with the decoded copy |

`benchmarks/client_flash.py`, one run with 8 stripes; MB beside the base, with two pending updates. With 4 stripes, which the planner chose for these random weights, the first three rows were 129, 141 and 147.

| The client | Peak, first job | Peak, continuation | Download of the version | Download of references |
|---|---|---|---|---|
| Joins after three passes | 258 | 374 | 78 | 49 |
| Stays for a pass | 284 | 373 | 65 | 0 |
| Jumps a quarter pass | 295 | 381 | 16 | 0 |
| Jumps two passes | 377 | **459** | 71 | 51 |

So references add 63 to 72% to a long catch-up. They use only an idle link, any other download cancels them, and no round waits for one. They are fetched backwards,
so that the oldest complete version, which stands in for a missing reference, moves back with each block. A full disk evicts them. The planner's budget for catch-up traffic does not count them.

A job that trains every value has no base to share. It now keeps three models instead of one to two.

## The trainer's step

It mapped a block's file. Now it reads a tile of the base into a buffer and scatters the trained values into it. Milliseconds per block of 100M values, with the row checksums:

| Mapped, as before | Five buffers | Two | One | Two, in pieces of 768 KiB |
|---|---|---|---|---|
| 27 | 60 | 45 | 39 | 50 |

I kept the prefetch of four tiles at first, which cost 0.09 GB. Two buffers still overlap the read with the product. I expected the step to gain from them as the table does, and it did not.
`benchmarks/training_step.py` on the middle block, release 0.4.0 and the new code at once on one core, three pairs each:

| | CPU seconds before | After | Peak RSS before, GB | After |
|---|---|---|---|---|
| 128 tokens, five buffers | 20.6, 21.1, 20.3 | 22.0, 22.4, 21.6 | 1.00-1.01 | 1.08-1.10 |
| 128 tokens, two | 20.1, 19.9, 20.6 | 21.5, 21.3, 22.6 | 0.99-1.02 | 0.97-1.01 |
| 512 tokens, two | 80.3, 79.5, 82.0 | 82.1, 81.1, 82.6 | 1.34-1.35 | 1.30-1.31 |

**The goal of no slower step is missed** by 1 to 2% at 512 tokens and 7 to 10% at 128: the copy costs about 1.4 s a step. A product that reads both sources would avoid it.
The shorter prefetch was not measured on a cold disk. The provisional block no longer needs a copy of 200 MB.

## Switching versions

One path serves every trainer: write the reference's blocks, evaluate, write the others back. Each write is verified, by SHA-256 the first time and by the fingerprint afterwards.
A restore that fails blocks training until the block is written again, also if its round was cancelled.

| All blocks differ | Two forward passes of 256 tokens | Both switches, first time | Later |
|---|---|---|---|
| SmolLM2-135M | 1.95 s | 0.43 s | 0.28 s |
| 3B layout | 44.6 s | 8.3 s | 3.7 s |

For the large model that is all verification, since a write only replaces the tiles' sources. An override inside the trainer would save it, but nothing would check the reference's bytes.

## A GGUF base

The `gguf` library dequantises 0.11 to 0.23 G values a second, which would be up to 25 s a pass. Numba kernels give the same bits at 2.7 (Q4_0), 3.3 (Q8_0), 2.0 (Q4_K) and 0.9 (Q6_K).
The descriptor declares each tensor's offset, so a running client parses no header. On 35,163 tokens of chats and Markdown, the tokenizer built from SmolLM2's file gave the ids of `llama-tokenize`;
no other real vocabulary was compared.

One job of three rounds at epsilon 8 ran on real processes, with the 3B layout as a Q4_0 file of 1.8 GB and two seeded clients at `max_length` 64. A client's main process peaked at 1.26 GB, and its directory at 12 MB.
`job submit` took 174 s, `client seed` 3 s, `job export --delta` 101 s for 4.6 MB, and `apply` 12 s. A step on this base was not timed against the 16-bit one.
