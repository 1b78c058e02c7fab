// Vectors of the instruction set's width, in the vector extension of GCC and Clang.
#pragma once

#include <utility>

#include "scalars.h"

namespace fedlap {
namespace {

#if defined(__AVX512F__)
constexpr Index kVectorBytes = 64;
#elif defined(__AVX2__)
constexpr Index kVectorBytes = 32;
#else
constexpr Index kVectorBytes = 16;
#endif
constexpr Index kLaneCount = kVectorBytes / 4;

// A product keeps a tile of this many rows and vectors of sums in half of the registers.
#if defined(__AVX512F__) || defined(__aarch64__)
constexpr Index kTileRows = 4;
#else
constexpr Index kTileRows = 2;
#endif
constexpr Index kTileVectors = 4;
constexpr Index kTileColumns = kTileVectors * kLaneCount;

using Floats = float __attribute__((vector_size(kVectorBytes)));
using Integers = int32_t __attribute__((vector_size(kVectorBytes)));
using Words = uint32_t __attribute__((vector_size(kVectorBytes)));

// The weights between one group of inputs and kTileColumns outputs. Lane i of [word][vector] has the four
// codes from input 4 * word on, for output vector * kLaneCount + i.
constexpr Index kGroupWords = kGroupSize / 4;
using PackedWeights = Words[kGroupWords][kTileVectors];
using TileSums = Integers[kTileRows][kTileVectors];

template <size_t kFirstLane, size_t... kLanes>
ALWAYS_INLINE Words interleave_lanes(Words first, Words second, std::index_sequence<kLanes...>) {
  return __builtin_shufflevector(first, second, (kFirstLane + kLanes / 2 + kLanes % 2 * kLaneCount)...);
}

// Reorders the words to lane 0 of all vectors, then lane 1, and so on. That transposes kLaneCount vectors.
template <Index kCount>
ALWAYS_INLINE void interleave_vectors(Words (&vectors)[kCount]) {
  constexpr auto kLanes = std::make_index_sequence<kLaneCount>();
  constexpr int kStageCount = __builtin_ctz(kCount);
  UNROLL for (int stage = 0; stage < kStageCount; ++stage) {
    Words results[kCount];
    UNROLL for (Index index = 0; index < kCount / 2; ++index) {
      const Words first = vectors[index], second = vectors[index + kCount / 2];
      results[2 * index] = interleave_lanes<0>(first, second, kLanes);
      results[2 * index + 1] = interleave_lanes<kLaneCount / 2>(first, second, kLanes);
    }
    UNROLL for (Index index = 0; index < kCount; ++index) vectors[index] = results[index];
  }
}

}  // namespace
}  // namespace fedlap
