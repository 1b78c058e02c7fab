#include "linear.h"

#include <algorithm>

#include "weight_gradient.h"

namespace fedlap {

namespace {

constexpr Index kTaskColumns = 2 * kGroupSize;

fedlap_product describe_product(QuantisedMatrix input, MatrixView<int8_t> weights, Matrix output,
                                OutputMode mode) {
  fedlap_product product{};
  product.token_count = output.row_count;
  product.output_count = output.column_count;
  product.depth = input.row_count * kGroupSize;
  product.input = input.data;
  product.weights = weights.data;
  product.weight_stride = weights.stride;
  product.output = output.data;
  product.output_stride = output.stride;
  product.is_accumulating = mode == OutputMode::kAccumulate;
  return product;
}

void add_outlier_product(const Context& context, const ProductInput& input, const WeightRows& rows,
                         Matrix output, Arena& scratch) {
  const Arena::Scope scope(scratch);
  const Matrix weights = scratch.allocate_matrix(kOutlierCount, output.column_count);
  for (Index index = 0; index < kOutlierCount; ++index) {
    const Index column = input.outlier_columns[index];
    const float* scales = rows.scales[column / kSegmentSize];
    for (Index row = 0; row < output.column_count; ++row)
      weights[index][row] = scales[row] * float(rows.codes[row][column]);
  }
  context.kernels.multiply_floats(input.outliers, LeftOperand::kPlain, weights, output,
                                  OutputMode::kAccumulate);
}

Matrix compute_gradient_columns(const Context& context, OutputGradient gradient, Index first, Index count,
                                Arena& scratch) {
  const Matrix values = gradient.values.slice_columns(first, count);
  if (!gradient.factors.data) return values;
  const Matrix products = scratch.allocate_matrix(values.row_count, count);
  context.kernels.multiply_by_groups(values, slice_features(gradient.factors, first, count), products);
  return products;
}

}  // namespace

WeightRows allocate_weight_rows(Parameter weights, Index first_row, Index max_row_count, Arena& arena) {
  const fedlap_tensor& tensor = weights.tensor->get_description();
  const Index row_count = std::min(max_row_count, round_up(tensor.row_count, kGroupSize) - first_row);
  return {first_row,
          arena.allocate_matrix<int8_t>(row_count, tensor.column_count),
          {arena.allocate_array<float>(row_count), 1, row_count, 0}};
}

void read_strip(Parameter weights, const WeightRows& strip, Arena& scratch) {
  weights.tensor->read_codes(strip.first_row, weights.trained_values, strip.codes, strip.scales, scratch);
}

void multiply_by_rows(const Context& context, const ProductInput& input, const WeightRows& rows,
                      Matrix output, OutputMode mode, Arena& scratch) {
  fedlap_product product = describe_product(input.groups, rows.codes, output, mode);
  product.scales = rows.scales.data;
  product.scale_stride = rows.scales.stride;
  context.kernels.multiply_codes(&product);
  if (input.outlier_columns) add_outlier_product(context, input, rows, output, scratch);
  float* correction = output[output.row_count - 1];
  context.kernels.add_scaled(correction, 1, output.column_count, output[0]);
  std::fill_n(correction, output.column_count, 0.0f);
}

void multiply_by_strip(const Context& context, const ProductInput& input, Parameter weights, Index first_row,
                       Matrix output, OutputMode mode, Arena& scratch) {
  const Arena::Scope scope(scratch);
  WeightRows strip = allocate_weight_rows(weights, first_row, output.column_count, scratch);
  strip.scales = scratch.allocate_matrix(divide_rounding_up(strip.codes.column_count, kSegmentSize),
                                         output.column_count);
  read_strip(weights, strip, scratch);
  multiply_by_rows(context, input, strip, output, mode, scratch);
}

void add_linear(const Context& context, const ProductInput& input, Parameter weights, Matrix output) {
  context.pool.run_ranges(output.column_count, kStripRows, [&](Index first, Index count, Arena& scratch) {
    multiply_by_strip(context, input, weights, first, output.slice_columns(first, count),
                      OutputMode::kAccumulate, scratch);
  });
}

void multiply_by_slab(const Context& context, QuantisedMatrix gradient, const WeightRows& slab, Matrix output,
                      OutputMode mode) {
  context.pool.run_ranges(output.column_count, kTaskColumns, [&](Index first, Index count, Arena&) {
    fedlap_product product = describe_product(gradient, slab.codes.slice_columns(first, count),
                                              output.slice_columns(first, count), mode);
    product.is_transposed = true;
    context.kernels.multiply_codes(&product);
  });
}

void backpropagate_linear(const Context& context, Parameter weights, Bfloat16Matrix input,
                          OutputGradient output_gradient, Matrix input_gradient, OutputMode mode) {
  for (Index first_row = 0; first_row < output_gradient.values.column_count; first_row += kSlabRows) {
    const Arena::Scope scope(context.arena);
    const WeightRows slab = allocate_weight_rows(weights, first_row, kSlabRows, context.arena);
    const Index row_count = slab.codes.row_count;
    const QuantisedMatrix quantised = context.arena.allocate_quantised(context.token_count, row_count);
    Matrix transposed;
    if (weights.gradient)
      transposed = context.arena.allocate_matrix(row_count, round_up(context.token_count, kGroupSize));
    context.pool.run_ranges(row_count, kStripRows, [&](Index first, Index count, Arena& scratch) {
      const WeightRows strip = slab.slice_rows(first, count);
      read_strip(weights, strip, scratch);
      const Matrix gradient =
          compute_gradient_columns(context, output_gradient, strip.first_row, count, scratch);
      context.kernels.quantise_rows(gradient, strip.scales.data, slice_features(quantised, first, count));
      if (weights.gradient) context.kernels.transpose_floats(gradient, transposed.slice_rows(first, count));
    });
    multiply_by_slab(context, quantised, slab, input_gradient, first_row ? OutputMode::kAccumulate : mode);
    if (weights.gradient) add_weight_gradient(context, weights, first_row, transposed, input);
  }
}

}  // namespace fedlap
