#include "product_input.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "row_operations.h"

namespace fedlap {

namespace {

constexpr Index kOutlierSampleRows = 16;

const Index* find_outlier_columns(const Context& context, const float* norm_weights, Matrix input) {
  const Index count = input.column_count;
  float* normalised = context.arena.allocate_array<float>(count);
  float* sums = context.arena.allocate_zeros(1, count).data;
  for (Index row = 1; row < input.row_count; row += divide_rounding_up(input.row_count, kOutlierSampleRows)) {
    context.kernels.apply_norm(input[row], norm_weights, count, context.config.norm_epsilon, normalised);
    for (Index column = 0; column < count; ++column) sums[column] += normalised[column] * normalised[column];
  }
  std::replace_if(sums, sums + count, [](float sum) { return std::isnan(sum); }, 0.0f);
  Index* columns = context.arena.allocate_array<Index>(count);
  std::iota(columns, columns + count, 0);
  std::partial_sort(columns, columns + kOutlierCount, columns + count,
                    [sums](Index first, Index second) { return sums[first] > sums[second]; });
  return columns;
}

}  // namespace

void quantise_input_row(const Context& context, float* values, Index row, QuantisedMatrix output) {
  const Index last_row = output.column_count - 1, feature_count = output.row_count * kGroupSize;
  if (row == last_row) return;
  context.kernels.quantise_rows({values, 1, feature_count}, nullptr, output.slice_columns(row, 1));
  if (row > 0) return;
  for (Index first = 0; first < feature_count; first += kGroupSize) {
    const QuantisedMatrix groups = slice_features(output, first, kGroupSize);
    float errors[kGroupSize];
    for (Index index = 0; index < kGroupSize; ++index) {
      errors[index] = values[first + index] - groups.data->scale * float(groups.data->codes[index]);
    }
    context.kernels.quantise_rows({errors, 1, kGroupSize}, nullptr, groups.slice_columns(last_row, 1));
  }
}

ProductInput quantise_matrix(const Context& context, Matrix input) {
  const QuantisedMatrix groups = context.arena.allocate_quantised(input.row_count, input.column_count);
  context.run_rows(input.row_count, [&](Index row) { quantise_input_row(context, input[row], row, groups); });
  return {groups};
}

ProductInput normalise_and_quantise(const Context& context, Parameter weights, Matrix input) {
  const Index feature_count = input.column_count;
  const float* weight_values = read_vector(context, weights);
  const ProductInput output{context.arena.allocate_quantised(input.row_count, feature_count),
                            find_outlier_columns(context, weight_values, input),
                            context.arena.allocate_zeros(input.row_count, kOutlierCount)};
  context.pool.run_ranges(input.row_count - 1, kTaskTokens, [&](Index first, Index count, Arena& scratch) {
    float* values = scratch.allocate_array<float>(feature_count);
    for (Index row = first; row < first + count; ++row) {
      context.kernels.apply_norm(input[row], weight_values, feature_count, context.config.norm_epsilon,
                                 values);
      for (Index index = 0; index < kOutlierCount; ++index) {
        output.outliers[row][index] = std::exchange(values[output.outlier_columns[index]], 0.0f);
      }
      quantise_input_row(context, values, row, output.groups);
    }
  });
  return output;
}

}  // namespace fedlap
