// Integer dot products with Arm's sdot. See dot_portable.h for the interface.
#pragma once

#include <arm_neon.h>

#include "vectors.h"

namespace fedlap {
namespace {

ALWAYS_INLINE void prepare_weights(Words&, Words&) {}

ALWAYS_INLINE void add_dot_products(const PackedWeights& weights, const Group* inputs, TileSums& sums) {
#pragma GCC unroll 1
  for (Index word = 0; word < kGroupWords; word += 4) {
    UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
      UNROLL for (Index token = 0; token < kTileRows; ++token) {
        const int8x16_t codes = vld1q_s8(inputs[token].codes + 4 * word);
        auto sum = int32x4_t(sums[token][vector]);
        sum = vdotq_laneq_s32(sum, int8x16_t(weights[word][vector]), codes, 0);
        sum = vdotq_laneq_s32(sum, int8x16_t(weights[word + 1][vector]), codes, 1);
        sum = vdotq_laneq_s32(sum, int8x16_t(weights[word + 2][vector]), codes, 2);
        sum = vdotq_laneq_s32(sum, int8x16_t(weights[word + 3][vector]), codes, 3);
        sums[token][vector] = Integers(sum);
      }
    }
  }
}

}  // namespace
}  // namespace fedlap
