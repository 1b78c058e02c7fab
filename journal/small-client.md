# A client without PyTorch, Transformers or Numba

**Problem.** A phone app can ship none of them, and each piece of logic should stay written once.

The trainer and its update rules now use NumPy over `training/backend.py`, and [templates are compiled](compiled-templates.md). For the kernels:

| ns per value, best of 15 on a busy EPYC | Q4_0 to bfloat16 | Apply a patch |
|---|---|---|
| Numba, for the host | 0.43 | 1.85 |
| **Numba's code in a shared library, for x86-64-v3** | 0.31 | 2.11 |
| NumPy (the `gguf` library, without the rounding) | 1.35 to 1.57 | Not built: the entropy decoder is sequential |

The wheel's build emits each kernel's LLVM IR as an object file, and links them. Built for the host, the library has 264 kB and imports `malloc`,
`free` and `memset`. It relies on Numba's private calling convention, which a test checks with the golden vectors. It is built for the
building machine's architecture: no aarch64 build was made, and a cross-build would need a target triple and a linker.

An extra can only add packages, so Numba moved to the extra `server`.

**Size: 214 MB against a goal of 150.** Bytecode is 46 MB. NumPy is 73 MiB, and `tokenizers` requires the hub client. Without bytecode and five packages that the client never imports,
the files have 146 MB, and the client's tests run without those packages. The bytecode that a start then writes adds 11 MB, and shortens later starts from 2.0 to 2.5 s to 0.6 to 0.8 s.
Pydantic looked unused too, but Typer imports it when it parses an option. `uvloop` has 14 MB, and a client could do without it; that is not done.

**Memory.** The imports take 81 MB. A synthetic tokenizer of 128,000 tokens and 203,000 merges raises the peak to 226 MB, and `malloc_trim`
would return 80 MB of that. The engine's budget is the setting minus 330 MB, of which 100 MB for a round's arrays is an estimate.
Two whole clients trained four rounds of the 3B layout, on blocks that included 0 and 1, with 4 of 256 stripes. They peaked at 0.88 GB, and at 0.48 GB with the setting of 0.6.
Each directory held at most 17 MB beside the base. Values for all 28 blocks take 88 MB at 4 stripes and 176 MB at 8; no run has trained them all.

**What a real installation found.** pip chose `tokenizers` 1.0.1, whose BPE model lacks attributes that the client checks. Transformers' own
bound had hidden that in every test.

**Submission is still slow.** Importing a 3B GGUF file takes 107 s on three cores: 50 s for the noise sensitivity, 23 s for the trial step, 9 s for the blocks' digests and 5 s for imports.
With the upload to a local cluster, `job submit` took 150 s on four cores. SmolLM2 takes about 15 s on one thread. Its 42 s with the default threads were on an overloaded machine.

| Option, rejected by reasoning | Why |
|---|---|
| One pass over the four texts of the sensitivity | It would save about 30 s, but changes the rate factors of every job, which the quality figures depend on |
| Weight gradients per tile, without the whole matrix | At most 13 s |
| A cache of inspections | Its key would have to cover the code, and a stale entry would skip a refusal |
