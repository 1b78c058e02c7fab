// Conversion of floats to bfloat16, and to groups of int8 codes.
#pragma once

#include "scalars.h"

namespace fedlap {
namespace {

// Compares bit patterns, so a NaN is the maximum and reaches the loss through the scale.
inline float find_max_magnitude(const float* values, Index count) {
  int32_t maximum = 0;
  for (Index index = 0; index < count; ++index) {
    maximum = select_maximum(maximum, cast_bits<int32_t>(values[index]) & 0x7fffffff);
  }
  return cast_bits<float>(maximum);
}

// Rounds to the nearest finite value, with ties to even.
void encode_bfloat16(const float* values, Index count, uint16_t* output) {
#pragma omp simd
  for (Index index = 0; index < count; ++index) {
    const auto bits = cast_bits<uint32_t>(values[index]);
    const uint32_t magnitude = bits & 0x7fffffff, sign = bits >> 16 & 0x8000;
    const uint32_t rounded = select_minimum((magnitude + 0x7fff + (bits >> 16 & 1)) >> 16, 0x7f7fu);
    output[index] = uint16_t(magnitude > 0x7f800000 ? 0x7fc0 : sign | rounded);
  }
}

ALWAYS_INLINE void quantise_group(const float* __restrict values, Group& __restrict group) {
  constexpr float kMinScale = 1e-30f;
  const float scale = find_max_magnitude(values, kGroupSize) * (1 / kMaxCode);
  const float factor = scale < kMinScale ? 0 : 1 / scale;
  int32_t code_sum = 0;
  for (Index index = 0; index < kGroupSize; ++index) {
    const auto code = int8_t(round_to_integer(values[index] * factor));
    group.codes[index] = code;
    code_sum += code;
  }
  group.scale = scale < kMinScale ? 0 : scale;
  group.code_sum = code_sum;
}

// Unless column_factors is nullptr, each column is multiplied by its factor first.
void quantise_rows(Matrix input, const float* column_factors, QuantisedMatrix output) {
  for (Index token = 0; token < input.row_count; ++token) {
    for (Index start = 0; start < input.column_count; start += kGroupSize) {
      const float* values = input[token] + start;
      float scaled[kGroupSize];
      if (column_factors) {
        for (Index index = 0; index < kGroupSize; ++index)
          scaled[index] = values[index] * column_factors[start + index];
      }
      quantise_group(column_factors ? scaled : values, output[start / kGroupSize][token]);
    }
  }
}

// Returns the sum of one row as quantise_rows has rounded it, without its column_factors.
float sum_groups(QuantisedMatrix token_groups, const float* column_factors) {
  float sums[kGroupSize] = {}, total = 0;
  for (Index row = 0; row < token_groups.row_count; ++row, column_factors += kGroupSize) {
    const Group& group = *token_groups[row];
    for (Index index = 0; index < kGroupSize; ++index) {
      sums[index] += group.scale * float(group.codes[index]) / column_factors[index];
    }
  }
#pragma omp simd reduction(+ : total)
  for (Index index = 0; index < kGroupSize; ++index) total += sums[index];
  return total;
}

}  // namespace
}  // namespace fedlap
