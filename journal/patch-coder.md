# Patch coder

**Problem.** Every client downloads and decodes a patch each round, and a catching-up client many. Patch
size sets the download time. The coder must be lossless, integer-only and short enough to port to a phone.
The target was 3.2 bits per parameter on real training at a learning rate of 1e-3.

**Method.** `experiments/codec/record_real_updates.py` trains layers 2, 15 and 28 of SmolLM2-135M-Instruct
on 8 clients, 3 Adam steps of 64 tokens each, with the loss on all tokens. The patch is that of the mean
update, applied to the checkpoint: a first revision, not a whole job. The synthetic case has N(0, 0.02)
weights and a change of s.d. 1.15e-4, the mean of 20 emulated clients.
`experiments/codec/compare_patch_coders.py` codes both in chunks of 262,144 values, alternately, three
times, on one core of a busy AMD EPYC (Zen 5).

| Coder | Real, 1e-3 | Real, change x 0.2 | Synthetic | Encode, M/s | Decode, M/s |
|---|---|---|---|---|---|
| XOR, byte planes, zstd level 1 | 4.43 | 2.40 | 4.69 | 123-124 | 307-323 |
| Ordered difference, byte planes, zstd | 3.91 | 2.20 | 4.11 | 129-133 | 357-371 |
| The same, sorted by the old exponent | 3.20 | 1.22 | 3.50 | 54-57 | 91-96 |
| By exponent, `constriction` ANS | 2.85 | 0.95 | 3.20 | 40-41 | 31 |
| By exponent, best Rice code (size computed only) | 2.97 | 1.55 | 3.27 | | |
| By exponent, Huffman without tables (size computed only) | 2.92 | 1.51 | 3.23 | | |
| **By exponent, tabled ANS in Numba** | **2.81** | **0.92** | **3.16** | 166-169 | 254-260 |
| Empirical entropy given the exponent | 2.79 | 0.92 | 3.13 | | |

Sizes are bits per parameter; speeds are for the real case. A full block costs 10.51 bits.

**Choice.** Tabled ANS with the old exponent as context. It is within 0.03 bits of the entropy, and its
decoder is about 50 lines of pseudocode with no dependency.

- The exponent context is the large gain (0.7 bits): one step of a bfloat16 doubles with each exponent, so
  the same change is a very different number of steps. The entropy coder adds 0.4.
- A library coder has one model per call, so it needs a sort by exponent and the inverse permutation. That
  and the per-group calls make the zstd variant 2.7 times slower to decode than the shipped one, which
  switches tables per value.
- Prefix codes look adequate at 1e-3, but spend at least one bit per value. At a fifth of the change they
  are 64% larger.
- Plain zstd planes decode 1.4 times as fast and are 39% larger. Bytes are the scarce resource.
- A richer context was not built. On 33M synthetic values, the entropy given the whole old value is 3.10
  bits against 3.13 given its exponent, so no coder of these revisions is more than 2% smaller.
- A chunk that does not shrink is stored raw. That bounds a frame, so a decoder never reads or allocates
  more than the block.

**The coder does not detect corruption.** Of 500,000 patches with one to three flipped bits (every seventh
also truncated), 39% still decoded: flips in uncoded bits pass, and ANS states resynchronise. None indexed
out of bounds with `NUMBA_BOUNDSCHECK=1`, which does not cover the stream's own reads; padding bounds those.
The patch's digest and the block's checksum are the integrity checks.
