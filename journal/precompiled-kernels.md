# Kernels that are compiled at installation

**Problem.** The first start after an installation compiled the Numba kernels: 21.4 s on one idle core, and about 90 s when a cluster's nodes all did so on
busy ones. A readiness probe ends such a start. A container did it at every start, because its cache was in `/tmp`.

| Option | Why not |
|---|---|
| A step in the Makefile and the Dockerfile | `pip install` runs neither. Numba's cache is also keyed by the exact processor model, so an image misses it on any other host |
| Numba's cache files inside the wheel | They too are keyed by the processor model, and are not read if `NUMBA_CACHE_DIR` is set |
| Report readiness before the kernels are loaded | The first round would wait instead |
| **Bundles, built by a wheel hook** | |

None of the first three was built.

**Design.** `hatch_build.py` compiles every kernel twice, in parallel: for the building processor, and for x86-64-v3 (generic Arm on Arm). Each bundle is a zip file of
2.3 MB, named by a hash of `codec/`'s sources and the releases of Python, Numba and llvmlite. A process takes the bundle with the most instruction set extensions that its
processor has. Without one it compiles as before, so the wheel stays valid everywhere. An editable installation fills Numba's own cache, which follows edits.

**Result.** After `pip install .` into a new environment, loading all kernels takes **0.56 s instead of 21.4 s** (`python -m fedlap.codec.warm_up` on one core, one run each).
Both bundles pass the golden vectors.

**Limits.** The build installs the dependencies a second time and compiles for about 25 s. If the target environment already has an older Numba than the build's, no bundle matches.
The portable bundle's speed on a processor with AVX-512 is not measured, and neither the Arm bundle nor the image was run.
