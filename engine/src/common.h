// Sizes and views that all parts of the engine share.
#pragma once

#include <cstdint>

#include "fedlap_engine.h"

namespace fedlap {

using Index = int64_t;
using Group = fedlap_group;

constexpr Index kGroupSize = FEDLAP_GROUP_SIZE;
constexpr Index kSegmentSize = FEDLAP_SEGMENT_SIZE;
// A pass is padded to a multiple of this many tokens.
constexpr Index kTokenMultiple = 4;
constexpr Index kCacheLineBytes = 64;

constexpr Index divide_rounding_up(Index value, Index divisor) {
  return (value + divisor - 1) / divisor;
}

constexpr Index round_up(Index value, Index multiple) {
  return divide_rounding_up(value, multiple) * multiple;
}

// A row-major matrix in memory that it does not own. Activations have one row per token.
template <class Element>
struct MatrixView {
  Element* data = nullptr;
  Index row_count = 0;
  Index column_count = 0;
  Index stride = 0;

  Element* operator[](Index row) const { return data + row * stride; }
  MatrixView slice_rows(Index first, Index count) const {
    return {(*this)[first], count, column_count, stride};
  }
  MatrixView slice_columns(Index first, Index count) const {
    return {data + first, row_count, count, stride};
  }
};

using Matrix = MatrixView<float>;
using Bfloat16Matrix = MatrixView<uint16_t>;
// Has one row per group of features, and one column per token. See fedlap_product.input.
using QuantisedMatrix = MatrixView<Group>;

inline QuantisedMatrix slice_features(QuantisedMatrix matrix, Index first, Index count) {
  return matrix.slice_rows(first / kGroupSize, count / kGroupSize);
}

}  // namespace fedlap
