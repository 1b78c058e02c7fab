// Integer dot products for any processor. Each instruction set has these two functions.
#pragma once

#include "vectors.h"

namespace fedlap {
namespace {

// Converts the vectors of two consecutive words of PackedWeights to what add_dot_products reads.
ALWAYS_INLINE void prepare_weights(Words&, Words&) {}

// Adds the products of `weights` and the codes of kTileRows groups to `sums`, which are all equal.
ALWAYS_INLINE void add_dot_products(const PackedWeights& weights, const Group* inputs, TileSums& sums) {
  using Shorts = int16_t __attribute__((vector_size(kVectorBytes)));
  const auto get_even_codes = [](Words codes) { return Shorts(codes << 8) >> 8; };
  const auto get_odd_codes = [](Words codes) { return Shorts(codes) >> 8; };
#pragma GCC unroll 1
  for (Index word = 0; word < kGroupWords; ++word) {
    UNROLL for (Index token = 0; token < kTileRows; ++token) {
      const Words codes = Words{} + load_unaligned<uint32_t>(inputs[token].codes + 4 * word);
      UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
        // Two products of codes in [-127, 127] fit 16 bits.
        using Pairs = uint16_t __attribute__((vector_size(kVectorBytes)));
        const Pairs pairs = Pairs(get_even_codes(weights[word][vector]) * get_even_codes(codes)) +
                            Pairs(get_odd_codes(weights[word][vector]) * get_odd_codes(codes));
        sums[token][vector] += (Integers(Words(pairs) << 16) >> 16) + (Integers(pairs) >> 16);
      }
    }
  }
}

}  // namespace
}  // namespace fedlap
