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

**Size: 214 MB against a goal of 150.** Bytecode is 46 MB. NumPy is 73 MiB, and `tokenizers` requires the hub client. Without bytecode, `tests`
directories, `huggingface_hub` and `hf_xet` the files have 146 MB; that subset was not run.

**Memory.** The imports take 81 MB. A synthetic tokenizer of 128,000 tokens and 203,000 merges raises the peak to 226 MB, and `malloc_trim`
would return 80 MB of that. The engine's budget is the setting minus 330 MB, of which 100 MB for a round's arrays is an estimate.

**What a real installation found.** pip chose `tokenizers` 1.0.1, whose BPE model lacks attributes that the client checks. Transformers' own
bound had hidden that in every test.

**Submission, profiled on an overloaded machine and not yet changed.** A 3B GGUF file takes 134 s: 60 s for the noise sensitivity, 52 s for
the trial step and 6 s for the blocks. SmolLM2 took 42 s with the default threads and 14 s with one, of which the sensitivity was 31 s and 5 s.
