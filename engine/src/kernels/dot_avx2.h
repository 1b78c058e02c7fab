// Integer dot products with AVX2. See dot_portable.h for the interface.
#pragma once

#include <immintrin.h>

#include "vectors.h"

namespace fedlap {
namespace {

ALWAYS_INLINE void prepare_weights(Words&, Words&) {}

ALWAYS_INLINE void add_dot_products(const PackedWeights& weights, const Group* inputs, TileSums& sums) {
#pragma GCC unroll 1
  for (Index word = 0; word < kGroupWords; ++word) {
    UNROLL for (Index token = 0; token < kTileRows; ++token) {
      const __m256i codes = _mm256_set1_epi32(load_unaligned<int32_t>(inputs[token].codes + 4 * word));
      UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
        // One operand is unsigned. Moving its signs to the other, unlike an offset, cannot saturate a pair.
        const __m256i signed_weights = _mm256_sign_epi8(__m256i(weights[word][vector]), codes);
        const __m256i pairs = _mm256_maddubs_epi16(_mm256_abs_epi8(codes), signed_weights);
        sums[token][vector] += Integers(_mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
      }
    }
  }
}

}  // namespace
}  // namespace fedlap
