# Upload quantiser

**Problem.** An upload must be about a quarter of a raw block, unbiased so that its noise averages out over
the cohort, and foldable into integers without decoding to floats.

**Method.** `experiments/codec/compare_quantisers.py` of commit 5ec8c67f, the last release with plain updates, on Gaussian synthetic updates and on 8 real updates
of layer 15 (see [patch-coder.md](patch-coder.md)). Figures are squared error over squared norm. The last
column averages 64 encodings of one update, so it exposes bias. No variant was run through a training job.

| Quantiser | Bits per parameter | Synthetic | Real | Real, mean of 8 | Repeated 64 times |
|---|---|---|---|---|---|
| bfloat16, nearest | 16 | 2.8e-6 | 2.8e-6 | 1.8e-6 | 2.8e-6 |
| 8 bits, groups of 128 | 8.125 | 8.3e-5 | 2.3e-5 | 1.5e-5 | 3.8e-7 |
| 4 bits, groups of 32 | 4.5 | 0.016 | 0.0064 | 0.0040 | 0.00010 |
| 4 bits, groups of 64 | 4.25 | 0.020 | 0.0066 | 0.0042 | 0.00011 |
| **4 bits, groups of 128** | 4.125 | 0.024 | 0.0067 | 0.0042 | 0.00011 |
| 4 bits, groups of 256 | 4.063 | 0.028 | 0.0068 | 0.0043 | 0.00011 |
| 4 bits, groups of 1,024 | 4.016 | 0.036 | 0.0068 | 0.0043 | 0.00011 |
| 4 bits, 15 levels with zero | 4.125 | 0.027 | 0.0077 | 0.0048 | 0.00012 |
| 4 bits, random Hadamard rotation | 4.125 | 0.024 | 0.024 | 0.015 | 0.00038 |
| 4 bits, round to nearest | 4.125 | 0.012 | 0.0034 | 0.0021 | 0.0035 |
| 2 bits, groups of 32 | 2.5 | 0.41 | 0.16 | 0.10 | 0.0026 |
| **2 bits, groups of 128** | 2.125 | 0.60 | 0.17 | 0.11 | 0.0027 |
| 2 bits, groups of 1,024 | 2.016 | 0.90 | 0.17 | 0.11 | 0.0028 |
| 2 bits, 3 levels with zero | 2.125 | 1.3 | 0.34 | 0.21 | 0.0051 |
| 2 bits, random Hadamard rotation | 2.125 | 0.61 | 0.62 | 0.39 | 0.0096 |
| 2 bits, round to nearest | 2.125 | 0.30 | 0.085 | 0.059 | 0.088 |

**Choice.** Stochastic rounding to odd levels, with one bfloat16 scale per 128 values.

- Odd levels use every code. A level at zero wastes one, which doubles the error at 2 bits.
- Rotation is 3.6 times worse on real updates. A few Adam steps bound every change (the largest was 1.5
  times the RMS), and a rotation makes the distribution Gaussian.
- For the same reason the group size hardly matters on these real updates. It does on Gaussian ones, which
  longer rounds or another optimiser may resemble. 256 would save 1.5% of the bytes for 17% more error there.
- Rounding to nearest halves one update's error, but its error on identical inputs never averages out.
  Stochastic rounding guarantees that it does, whatever the clients have in common.
- Quantiser noise barely enlarges the patch: 2.96 bits per parameter at 16, 8 and 4 bits, 3.01 at 2 bits.

**Limits.** Two-bit noise raised the RMS of real updates by 8%. A decoded value never exceeds its group's
largest by more than the scale's rounding (0.8%), so a limit above Adam's largest movement also covers the
noise. `tests/codec/test_validator.py` checks the default limits against the gradient sequence that
maximises Adam's step, up to 100 steps. An explicit `max_update_rms` must leave room for the noise: a
Gaussian update's RMS grows by 26% at 2 bits.
