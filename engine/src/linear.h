// Products with stored matrices, which are converted to int8 a few rows at a time.
#pragma once

#include "product_input.h"

namespace fedlap {

// The backward product converts this many rows, and then divides their columns among the threads.
constexpr Index kSlabRows = 8 * kStripRows;

// Consecutive rows of a matrix, padded with zeros to a multiple of kGroupSize.
struct WeightRows {
  Index first_row;
  MatrixView<int8_t> codes;
  Matrix scales;  // See Tensor::read_codes. With a single row, its stride is 0.

  WeightRows slice_rows(Index first, Index count) const {
    return {first_row + first, codes.slice_rows(first, count), scales.slice_columns(first, count)};
  }
};

// The gradient of a product's output: `values`, times `factors` element-wise if that has data.
struct OutputGradient {
  Matrix values;
  QuantisedMatrix factors = {};
};

// Allocates the rows from first_row on: max_row_count, or fewer at the end of the matrix. Each has one scale,
// which a backward product needs.
WeightRows allocate_weight_rows(Parameter weights, Index first_row, Index max_row_count, Arena& arena);
void read_strip(Parameter weights, const WeightRows& strip, Arena& scratch);
// Computes input * rows^T on the calling thread.
void multiply_by_rows(const Context& context, const ProductInput& input, const WeightRows& rows,
                      Matrix output, OutputMode mode, Arena& scratch);
// All three for the strip from first_row on, which has a row for each column of `output`, and finer scales.
void multiply_by_strip(const Context& context, const ProductInput& input, Parameter weights, Index first_row,
                       Matrix output, OutputMode mode, Arena& scratch);

// The others use all threads. This one adds input * weights^T to `output`.
void add_linear(const Context& context, const ProductInput& input, Parameter weights, Matrix output);
// Computes gradient * slab.codes, so `gradient` must include slab.scales.
void multiply_by_slab(const Context& context, QuantisedMatrix gradient, const WeightRows& slab, Matrix output,
                      OutputMode mode);
// Computes the gradient of `input`, and adds that of trained weights. Only that needs the data of `input`.
void backpropagate_linear(const Context& context, Parameter weights, Bfloat16Matrix input,
                          OutputGradient output_gradient, Matrix input_gradient, OutputMode mode);

}  // namespace fedlap
