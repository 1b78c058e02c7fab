#include "row_operations.h"

namespace fedlap {

namespace {

Index get_length(Parameter vector) {
  return vector.tensor->get_description().column_count;
}

// Adds the trained runs of the whole vector's gradient.
void add_vector_gradient(const Context& context, Parameter vector, const float* gradient) {
  const fedlap_tensor& tensor = vector.tensor->get_description();
  for (Index run = 0; run < tensor.trained_runs.count; ++run) {
    context.kernels.add_scaled(gradient + tensor.trained_runs.indexes[run] * kGroupSize, 1, kGroupSize,
                               vector.gradient + run * kGroupSize);
  }
}

}  // namespace

const float* read_vector(const Context& context, Parameter vector) {
  float* values = context.arena.allocate_array<float>(get_length(vector));
  vector.tensor->read_floats(0, vector.trained_values, values, context.arena);
  return values;
}

void save_rows(const Context& context, Matrix input, Bfloat16Matrix output) {
  if (!output.data) return;
  context.run_rows(input.row_count, [&](Index row) {
    context.kernels.encode_bfloat16(input[row], input.column_count, output[row]);
  });
}

void restore_rows(const Context& context, Bfloat16Matrix input, Matrix output) {
  context.run_rows(input.row_count, [&](Index row) {
    context.kernels.decode_to_floats(FEDLAP_BF16, input[row], input.column_count, output[row]);
  });
}

void add_rows(const Context& context, Matrix input, Matrix output) {
  context.run_rows(input.row_count, [&](Index row) {
    context.kernels.add_scaled(input[row], 1, input.column_count, output[row]);
  });
}

void add_bias(const Context& context, Parameter bias, Matrix values) {
  if (!bias.tensor) return;
  const float* bias_values = read_vector(context, bias);
  context.run_rows(values.row_count, [&](Index row) {
    context.kernels.add_scaled(bias_values, 1, values.column_count, values[row]);
  });
}

void add_bias_gradient(const Context& context, Parameter bias, Matrix gradient) {
  if (!bias.gradient) return;
  float* sums = context.arena.allocate_zeros(1, gradient.column_count).data;
  for (Index row = 0; row < gradient.row_count; ++row)
    context.kernels.add_scaled(gradient[row], 1, gradient.column_count, sums);
  add_vector_gradient(context, bias, sums);
}

void normalise_rows(const Context& context, Parameter weights, Matrix values) {
  if (!weights.tensor) return;
  const Index length = get_length(weights);
  const float* weight_values = read_vector(context, weights);
  context.run_rows(values.row_count, [&](Index row) {
    for (Index start = 0; start < values.column_count; start += length) {
      float* segment = values[row] + start;
      context.kernels.apply_norm(segment, weight_values, length, context.config.norm_epsilon, segment);
    }
  });
}

void backpropagate_norm(const Context& context, Parameter weights, Bfloat16Matrix input, Matrix gradient) {
  if (!weights.tensor) return;
  const Index length = get_length(weights);
  const float* weight_values = read_vector(context, weights);
  float* sums = weights.gradient ? context.arena.allocate_zeros(1, length).data : nullptr;
  // A single task adds to `sums`, in the order of the tokens.
  context.pool.run_ranges(
      input.row_count, sums ? input.row_count : kTaskTokens, [&](Index first, Index count, Arena& scratch) {
        float* segment = scratch.allocate_array<float>(length);
        for (Index row = first; row < first + count; ++row) {
          for (Index start = 0; start < input.column_count; start += length) {
            context.kernels.decode_to_floats(FEDLAP_BF16, input[row] + start, length, segment);
            context.kernels.backpropagate_norm(segment, weight_values, length, context.config.norm_epsilon,
                                               gradient[row] + start, sums);
          }
        }
      });
  if (sums) add_vector_gradient(context, weights, sums);
}

Bfloat16Matrix recompute_norm(const Context& context, Index layer, fedlap_role role, Bfloat16Matrix input) {
  if (layer != context.training->layer) return {};
  const auto output = context.arena.allocate_matrix<uint16_t>(input.row_count, input.column_count);
  const Arena::Scope scope(context.arena);
  const Matrix values = context.arena.allocate_matrix(input.row_count, input.column_count);
  restore_rows(context, input, values);
  normalise_rows(context, context.get_parameter(layer, role), values);
  save_rows(context, values, output);
  return output;
}

}  // namespace fedlap
