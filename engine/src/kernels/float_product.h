// The float matrix products of attention and of weight gradients.
#pragma once

#include "vectors.h"

namespace fedlap {
namespace {

// `output` has a multiple of kTokenMultiple rows and of kGroupSize columns. The depth is right.row_count.
void multiply_floats(Matrix left, LeftOperand operand, Matrix right, Matrix output, OutputMode mode) {
  const Index row_stride = operand == LeftOperand::kPlain ? left.stride : 1;
  const Index depth_stride = operand == LeftOperand::kPlain ? 1 : left.stride;
  for (Index column = 0; column < output.column_count; column += kTileColumns) {
    for (Index first_row = 0; first_row < output.row_count; first_row += kTileRows) {
      Floats sums[kTileRows][kTileVectors] = {};
      for (Index depth = 0; depth < right.row_count; ++depth) {
        UNROLL for (Index row = 0; row < kTileRows; ++row) {
          const float factor = left.data[(first_row + row) * row_stride + depth * depth_stride];
          UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
            sums[row][vector] += factor * load_unaligned<Floats>(right[depth] + column + vector * kLaneCount);
          }
        }
      }
      UNROLL for (Index row = 0; row < kTileRows; ++row) {
        UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
          float* address = output[first_row + row] + column + vector * kLaneCount;
          const Floats previous =
              mode == OutputMode::kAccumulate ? load_unaligned<Floats>(address) : Floats{};
          store_unaligned(address, previous + sums[row][vector]);
        }
      }
    }
  }
}

// Both column counts are multiples of kGroupSize. Columns of `output` past the rows of `input` become 0.
void transpose_floats(Matrix input, Matrix output) {
  for (Index first_row = 0; first_row < output.column_count; first_row += kLaneCount) {
    for (Index column = 0; column < input.column_count; column += kLaneCount) {
      Words words[kLaneCount];
      UNROLL for (Index lane = 0; lane < kLaneCount; ++lane) {
        const Index row = first_row + lane;
        words[lane] = row < input.row_count ? load_unaligned<Words>(input[row] + column) : Words{};
      }
      interleave_vectors(words);
      UNROLL for (Index lane = 0; lane < kLaneCount; ++lane)
          store_unaligned(output[column + lane] + first_row, words[lane]);
    }
  }
}

}  // namespace
}  // namespace fedlap
