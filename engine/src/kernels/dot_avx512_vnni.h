// Integer dot products with AVX-512 VNNI. See dot_portable.h for the interface.
#pragma once

#include <immintrin.h>

#include "vectors.h"

namespace fedlap {
namespace {

// One operand of vpdpbusd is unsigned, so the weights get an offset of 128.
ALWAYS_INLINE void prepare_weights(Words& first, Words& second) {
  first ^= 0x80808080;
  second ^= 0x80808080;
}

ALWAYS_INLINE void add_dot_products(const PackedWeights& weights, const Group* inputs, TileSums& sums) {
  UNROLL for (Index token = 0; token < kTileRows; ++token) {
    const auto offset_sum = Integers(Words(_mm512_set1_epi32(inputs[token].code_sum)) << 7);
    UNROLL for (Integers& sum : sums[token]) sum -= offset_sum;
  }
  // If this loop is unrolled, GCC 12 spills the sums.
#pragma GCC unroll 1
  for (Index word = 0; word < kGroupWords; ++word) {
    UNROLL for (Index token = 0; token < kTileRows; ++token) {
      const __m512i codes = _mm512_set1_epi32(load_unaligned<int32_t>(inputs[token].codes + 4 * word));
      UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
        // With the intrinsic, GCC 12 copies each sum to another register and back.
        Integers sum = sums[token][vector];
        asm("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(weights[word][vector]), "v"(codes));
        sums[token][vector] = sum;
      }
    }
  }
}

}  // namespace
}  // namespace fedlap
