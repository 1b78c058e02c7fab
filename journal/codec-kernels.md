# Codec kernels

**Problem.** An aggregator validates and folds 100M parameters per update, within a total budget of 0.35
CPU seconds. A client must encode and patch a 200 MB block with at most one block of extra memory.

All figures are from one core of an AMD EPYC (Zen 5, AVX-512) that other jobs shared. Unchanged code varied
by a factor of 1.7 between runs, so only figures within one table or one column are comparable.

## Fold

Roofline: a 4-bit parameter is 0.52 bytes and one core summed memory at 18 GB/s, which allows 35 G
parameters/s. With all data in the cache the vector code reached 17 G/s, so arithmetic is the limit.

G parameters/s for 32 updates of 4M parameters, timed alternately, median (range) of seven:

| Inner loop | No prefetch | Prefetch 512 bytes ahead | 2,048 bytes ahead |
|---|---|---|---|
| Plain Numba, 1 update per pass | 5.3 (5.0-5.3) | 5.7 (5.6-5.9) | 6.5 (6.0-6.9) |
| Plain Numba, 4 updates per pass | 6.3 (5.9-6.6) | 7.9 (7.6-8.5) | 8.2 (7.3-8.6) |
| LLVM vector code, 4 updates per pass | 7.2 (7.1-7.7) | 9.9 (9.2-10.4) | 9.4 (8.6-10.1) |

The last row ships, with a distance of 1,024 bytes. `experiments/codec/compare_fold_loops.py` of commit 5ec8c67f keeps the
plain loops; its last run gave 6.2, 7.5 and 10.8 for one per pass, four per pass and the shipped fold. Every
variant works through the accumulator in 512 KB chunks, which stay in the L2 cache while all updates pass.

- The first version ran at 1.9 G/s. Its loads turned a computed integer into a pointer, which stops LLVM's
  loop vectoriser. Passing an invariant address and an offset restored vectorisation.
- Wrong guess: that loop overhead was the remaining cost. Vector code alone gained 14%. The same kernel ran
  at 17 G/s from the cache and 7 from memory, so the cost was latency, and prefetching gained 38%.
- Aligning the accumulator to 64 bytes changed nothing from memory and 6% from the cache.
- The vector code was removed once for simplicity. The fold then measured 4.4 G/s at 16 updates per call and
  the validator's kernel 10.3 G/s against 16.8, about 4% of the server's budget together, so it came back.
  A stand-alone plain loop for the squares, without the scale check and the last group, ties with it.
- Groups keep their codes in planes (value j and j + 64 in one byte), so that no shuffle is needed.

## Quantiser

The random number is a hash of the value's index, two 32-bit multiplications, so the loop vectorises and
chunks can be produced in any order. Tests check the bias and the correlation between values, chunks and seeds.

## Results

`python benchmarks/codec.py`, 16M parameters, median (range) of five. The AVX2 column is a separate run on
the same machine with `NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx2,+bmi2,+fma`.

| Step | AVX-512 | AVX2 |
|---|---|---|
| Encode, 4 bits, G parameters/s | 1.25 (0.35-1.94) | 1.08 (0.85-1.12) |
| Validate, 4 bits, fed 256 KiB at a time, GB/s | 3.3 (3.2-3.5) | 4.4 (3.9-4.5) |
| Fold, 4 bits, 1 update per call, G parameters/s | 0.9 (0.7-1.2) | 1.0 (1.0-1.1) |
| Fold, 4 updates per call | 2.8 (2.7-3.3) | 1.9 (1.8-2.0) |
| Fold, 16 updates per call | 6.2 (6.0-6.6) | 3.5 (2.7-3.5) |
| Encode a patch, G parameters/s | 0.29 (0.29-0.30) | 0.24 (0.23-0.25) |
| Decode a patch, G parameters/s | 0.44 (0.44-0.45) | 0.40 (0.36-0.43) |

A call reads and writes the whole accumulator, 16 bytes per parameter, so small batches are bound by memory.
Compiling all kernels takes 15 s once; importing them from Numba's cache takes 0.9 s.

## A client at 100M parameters

The same command, two runs. Memory is the peak resident size beyond the inputs (the delta, the old block).

| Step | Seconds | Added memory |
|---|---|---|
| Encode and hash a 4-bit update | 0.16, 0.33 | 51 MB, the payload |
| Apply and verify a patch, from file to file | 0.79, 0.50 | 1 MB |
| Apply and verify a patch into memory | 1.13, 0.59 | 200 MB, the new block |

These are server-core figures for the codec alone. No phone was measured.
