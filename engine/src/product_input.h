// Quantisation of the forward products' inputs. Two kinds of rounding errors would dominate that of the
// gradient, and each is removed at the price of one more row or a small float product. See journal/engine.md.
#pragma once

#include "context.h"

namespace fedlap {

// The residual stream has a few large features in every token, which would set the scales of their groups.
constexpr Index kOutlierCount = 16;

struct ProductInput {
  QuantisedMatrix groups;
  // Unless it is nullptr, these kOutlierCount features are 0 in `groups`, and the columns of `outliers`.
  const Index* outlier_columns = nullptr;
  Matrix outliers = {};
};

// Every token attends to the first, so its rounding errors never average out. The last row, which is padding,
// gets those errors, and multiply_by_rows adds its product to the first row's.
void quantise_input_row(const Context& context, float* values, Index row, QuantisedMatrix output);

// The results of these two are in the arena of the context.
ProductInput quantise_matrix(const Context& context, Matrix input);
ProductInput normalise_and_quantise(const Context& context, Parameter weights, Matrix input);

}  // namespace fedlap
