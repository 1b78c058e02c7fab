// Integer dot products with Arm's smmla. See dot_portable.h for the interface.
#pragma once

#include <arm_neon.h>

#include "vectors.h"

namespace fedlap {
namespace {

// An operand of smmla has eight codes of each of two outputs, or of two tokens.
ALWAYS_INLINE void prepare_weights(Words& first, Words& second) {
  const uint32x4x2_t pairs = vzipq_u32(uint32x4_t(first), uint32x4_t(second));
  first = Words(pairs.val[0]);
  second = Words(pairs.val[1]);
}

ALWAYS_INLINE void add_dot_products(const PackedWeights& weights, const Group* inputs, TileSums& sums) {
  // In this loop, sums[token + half][vector] has two tokens by one half of the vector's outputs.
#pragma GCC unroll 1
  for (Index word = 0; word < kGroupWords; word += 2) {
    UNROLL for (Index token = 0; token < kTileRows; token += 2) {
      const int8x16_t codes =
          vcombine_s8(vld1_s8(inputs[token].codes + 4 * word), vld1_s8(inputs[token + 1].codes + 4 * word));
      UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
        UNROLL for (Index half = 0; half < 2; ++half) {
          Integers& sum = sums[token + half][vector];
          sum = Integers(vmmlaq_s32(int32x4_t(sum), codes, int8x16_t(weights[word + half][vector])));
        }
      }
    }
  }
  UNROLL for (Index token = 0; token < kTileRows; token += 2) {
    UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
      const auto low = int64x2_t(sums[token][vector]), high = int64x2_t(sums[token + 1][vector]);
      sums[token][vector] = Integers(vzip1q_s64(low, high));
      sums[token + 1][vector] = Integers(vzip2q_s64(low, high));
    }
  }
}

}  // namespace
}  // namespace fedlap
