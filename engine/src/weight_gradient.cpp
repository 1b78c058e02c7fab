#include "weight_gradient.h"

#include <algorithm>

namespace fedlap {

void add_weight_gradient(const Context& context, Parameter weights, Index first_row,
                         Matrix transposed_gradient, Bfloat16Matrix input) {
  const Kernels& kernels = context.kernels;
  const fedlap_runs& trained_runs = weights.tensor->get_description().trained_runs;
  const Index runs_per_row = input.column_count / kGroupSize, token_count = input.row_count;
  // The runs of the same columns share their inputs, which then stay in the cache.
  std::vector<std::vector<Index>> runs_by_column(runs_per_row);
  const RunRange range = weights.tensor->find_runs(trained_runs, first_row, transposed_gradient.row_count);
  for (Index run = range.first; run < range.stop; ++run)
    runs_by_column[trained_runs.indexes[run] % runs_per_row].push_back(run);

  context.pool.run_tasks(runs_per_row, [&](Index column_group, Arena& scratch) {
    const std::vector<Index>& runs = runs_by_column[column_group];
    const Matrix inputs = scratch.allocate_matrix(token_count, kGroupSize);
    for (Index token = 0; token < token_count; ++token) {
      kernels.decode_to_floats(FEDLAP_BF16, input[token] + column_group * kGroupSize, kGroupSize,
                               inputs[token]);
    }
    const Matrix gradients = scratch.allocate_zeros(kTokenMultiple, token_count);
    const Matrix products = scratch.allocate_matrix(kTokenMultiple, kGroupSize);
    for (Index first = 0; first < Index(runs.size()); first += products.row_count) {
      const Index count = std::min(products.row_count, Index(runs.size()) - first);
      for (Index index = 0; index < count; ++index) {
        const Index row = trained_runs.indexes[runs[first + index]] / runs_per_row;
        std::copy_n(transposed_gradient[row - first_row], token_count, gradients[index]);
      }
      kernels.multiply_floats(gradients, LeftOperand::kPlain, inputs, products, OutputMode::kOverwrite);
      for (Index index = 0; index < count; ++index) {
        kernels.add_scaled(products[index], 1, kGroupSize,
                           weights.gradient + runs[first + index] * kGroupSize);
      }
    }
  });
}

}  // namespace fedlap
