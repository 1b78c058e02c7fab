# Keeping a job's gain in a 4-bit file

## Problem

A job without noise moves a value by a small part of a quantisation step, so rounding to the nearest code restores the base.

## Method

Three jobs of `benchmarks.quality` on SmolLM2-135M-Instruct as Q4_0 from `llama-quantize`, each with one seed. The loss is that of 24 held-out examples of up to 128 tokens, so differences of a point or two are ties.

| Job | Settings | Gain, nats |
|---|---|---|
| Noisy, 8 stripes | `privacy_epsilon=8 fleet_size=20000 rounds=60 local_steps=6 trained_clients=1` | 0.431 |
| Quarter | `privacy_epsilon="inf" clients_per_round=100 rounds=30 local_steps=4 trained_clients=2` | 0.524 |
| Dense | The same with `clients_per_round=4` | 0.522 |

## Options

| Share of the gain that is kept | Noisy | Quarter | Dense |
|---|---|---|---|
| Quantise the version with the library | 99% | 14% | 8% |
| Keep the scales, and amplify the change until its rounding has the full projection | 99% | 90% | |
| The same, without making up for clamped values | 103% | 91% | 88% |
| **Amplify, and widen the scales of a group that overflows** | 98% | 90% | 88% |
| Error feedback over the columns (GPTQ) with inputs from sampled replies, amplified by 1, 1.5, 1.9 | | 57%, 81%, 67% | |
| The same with the change's own Gram matrix, by 1.5 | | 62% | |
| Q8_0 for the trained matrices | 100% | 99% | 100% |

I expected error feedback to win. Its calibration had under 3,000 tokens, and its factor was not tuned per matrix, so it may deserve a second try (`experiments/gguf_rounding.py`).
The third row measured best with noise, because what it clamps is mostly noise. But it holds only 93% of the change, which no estimate without data can tell from a loss, and larger steps would be clamped more.

**The goal of 95% in the base's types is missed without noise,** so those exports are refused. A real job of 12 rounds without noise, on 16% of the values of a Q4_K_M file (largely Q5_0), kept 101% at an estimate of 96%.
Training on the base's own grid would remove the cause.

## The check

No figure without chats [is the kept share](bugs/r6-new-export-overstates-gain.md), so `--data` measures it, against an F32 file of the same version.

Without chats, the projection of the stored change on the job's, minus 0.3 times the error's squared norm over the change's, must reach 0.95. The measured factors were 0.29, 0.04 and 0.01, and up to 0.6 in later runs.
This one constant is fitted to one model. It only decides a refusal, and is never stated as a share of the gain.

## Speed

On the 3B layout with 4 stripes, `--type Q8_0` took 108 s. Most of it was NumPy's temporaries of whole tensors. Chunks of 65,536 values gave 89 s and the same bytes, and four threads over blocks, with chunks of 262,144, gave 45 s.
In the base's type, only the groups that changed become floats. A refusal still writes a whole file for each type that it tries.

## Signing

A rounded file cannot be checked against the manifest without the base and the exact values. Recomputing it in `verify` would need both, and bit-equal arithmetic on every platform.
So the leader signs the file's digest with the manifest's, for roles that could submit any model anyway, and a phone applies a delta with gzip and XOR.
The signature has a date, so it stays outside the GGUF file; otherwise `apply` and a second export would differ.
