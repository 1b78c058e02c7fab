#include "attention_sublayer.h"

#include <algorithm>
#include <cmath>

#include "attention.h"
#include "linear.h"
#include "row_operations.h"

namespace fedlap {

namespace {

struct Projection {
  Parameter weights, bias;
  Matrix columns;
};

std::array<Projection, 3> list_projections(const Context& context, Index layer,
                                           const Projections<float>& parts) {
  const auto get_parameter = [&](fedlap_role role) { return context.get_parameter(layer, role); };
  return {{{get_parameter(FEDLAP_QUERY), get_parameter(FEDLAP_QUERY_BIAS), parts.queries},
           {get_parameter(FEDLAP_KEY), get_parameter(FEDLAP_KEY_BIAS), parts.keys},
           {get_parameter(FEDLAP_VALUE), get_parameter(FEDLAP_VALUE_BIAS), parts.values}}};
}

void compute_projections(const Context& context, Index layer, Matrix hidden,
                         const Projections<float>& output) {
  const Arena::Scope scope(context.arena);
  const ProductInput input =
      normalise_and_quantise(context, context.get_parameter(layer, FEDLAP_ATTENTION_NORM), hidden);
  const auto projections = list_projections(context, layer, output);
  // The strips of the keys or the values alone would be too few for the threads.
  std::vector<std::pair<const Projection*, Index>> strips;
  for (const Projection& projection : projections) {
    for (Index first = 0; first < projection.columns.column_count; first += kStripRows)
      strips.emplace_back(&projection, first);
  }
  context.pool.run_tasks(Index(strips.size()), [&](Index index, Arena& scratch) {
    const auto [projection, first] = strips[index];
    const Index count = std::min(kStripRows, projection->columns.column_count - first);
    multiply_by_strip(context, input, projection->weights, first,
                      projection->columns.slice_columns(first, count), OutputMode::kOverwrite, scratch);
  });
  for (const Projection& projection : projections) add_bias(context, projection.bias, projection.columns);
}

// Rotates the queries and keys of `projections`.
void rotate_heads(const Context& context, Matrix rotations, float direction, Matrix projections) {
  const Index head_size = context.config.head_size;
  context.run_rows(projections.row_count, [&](Index row) {
    for (Index start = 0; start < context.model.query_size + context.model.key_size; start += head_size) {
      context.kernels.rotate_head(rotations[row], direction, head_size, projections[row] + start);
    }
  });
}

void normalise_and_rotate(const Context& context, Index layer, Matrix rotations, Matrix projections) {
  const Projections parts(context.model, projections);
  normalise_rows(context, context.get_parameter(layer, FEDLAP_QUERY_NORM), parts.queries);
  normalise_rows(context, context.get_parameter(layer, FEDLAP_KEY_NORM), parts.keys);
  rotate_heads(context, rotations, 1, projections);
}

// Computes the gradient of saved.projections from that of the sublayer's output.
void backpropagate_to_projections(const Context& context, Index layer, Matrix rotations,
                                  const AttentionActivations& saved, Matrix output_gradient,
                                  Matrix gradient) {
  const Arena::Scope scope(context.arena);
  const Model& model = context.model;
  const Matrix attended_gradient = context.arena.allocate_matrix(context.token_count, model.query_size);
  backpropagate_linear(context, context.get_parameter(layer, FEDLAP_ATTENTION_OUTPUT), saved.attended,
                       {output_gradient}, attended_gradient, OutputMode::kOverwrite);
  const Matrix projections = context.arena.allocate_matrix(context.token_count, model.projection_size);
  restore_rows(context, saved.projections, projections);
  normalise_and_rotate(context, layer, rotations, projections);
  const Projections gradients(model, gradient);
  backpropagate_attention(context, {model, projections}, attended_gradient, gradients);
  rotate_heads(context, rotations, -1, gradient);
  const Projections inputs(model, saved.projections);
  backpropagate_norm(context, context.get_parameter(layer, FEDLAP_QUERY_NORM), inputs.queries,
                     gradients.queries);
  backpropagate_norm(context, context.get_parameter(layer, FEDLAP_KEY_NORM), inputs.keys, gradients.keys);
}

}  // namespace

Matrix compute_rotations(const Context& context) {
  const Index half = context.config.head_size / 2;
  const Matrix rotations = context.arena.allocate_zeros(context.token_count, 2 * half);
  context.run_rows(Index(context.batch.positions.size()), [&](Index row) {
    for (Index index = 0; index < half; ++index) {
      const float angle = float(context.batch.positions[row]) * context.model.rope_frequencies[index];
      rotations[row][index] = std::cos(angle);
      rotations[row][half + index] = std::sin(angle);
    }
  });
  return rotations;
}

void run_attention_sublayer(const Context& context, Index layer, Matrix rotations, Matrix hidden,
                            const AttentionActivations& saved) {
  const Arena::Scope scope(context.arena);
  const Model& model = context.model;
  const Matrix projections = context.arena.allocate_matrix(context.token_count, model.projection_size);
  compute_projections(context, layer, hidden, {model, projections});
  save_rows(context, projections, saved.projections);
  normalise_and_rotate(context, layer, rotations, projections);
  const Matrix attended = context.arena.allocate_matrix(context.token_count, model.query_size);
  compute_attention(context, {model, projections}, attended);
  save_rows(context, attended, saved.attended);
  add_linear(context, quantise_matrix(context, attended),
             context.get_parameter(layer, FEDLAP_ATTENTION_OUTPUT), hidden);
}

void backpropagate_attention_sublayer(const Context& context, Index layer, Matrix rotations,
                                      const AttentionActivations& saved, Matrix gradient) {
  const Arena::Scope scope(context.arena);
  const Matrix projection_gradient =
      context.arena.allocate_matrix(context.token_count, context.model.projection_size);
  backpropagate_to_projections(context, layer, rotations, saved, gradient, projection_gradient);
  const Bfloat16Matrix input = recompute_norm(context, layer, FEDLAP_ATTENTION_NORM, saved.input);
  const Matrix input_gradient = context.arena.allocate_matrix(context.token_count, gradient.column_count);
  OutputMode mode = OutputMode::kOverwrite;
  for (const Projection& projection :
       list_projections(context, layer, {context.model, projection_gradient})) {
    add_bias_gradient(context, projection.bias, projection.columns);
    backpropagate_linear(context, projection.weights, input, {projection.columns}, input_gradient, mode);
    mode = OutputMode::kAccumulate;
  }
  backpropagate_norm(context, context.get_parameter(layer, FEDLAP_ATTENTION_NORM), saved.input,
                     input_gradient);
  add_rows(context, input_gradient, gradient);
}

}  // namespace fedlap
