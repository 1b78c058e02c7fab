#include "feed_forward.h"

#include "linear.h"
#include "row_operations.h"

namespace fedlap {

QuantisedMatrix compute_swiglu(const Context& context, Index layer, Matrix hidden,
                               const FeedForwardActivations& saved) {
  const Kernels& kernels = context.kernels;
  const Index token_count = context.token_count, feature_count = context.config.intermediate_size;
  save_rows(context, hidden, saved.input);
  const ProductInput input =
      normalise_and_quantise(context, context.get_parameter(layer, FEDLAP_FEED_FORWARD_NORM), hidden);
  const QuantisedMatrix output = context.arena.allocate_quantised(token_count, feature_count);
  // One task takes a strip from the products to int8, so the wide activations never leave the cache as
  // floats.
  context.pool.run_ranges(feature_count, kStripRows, [&](Index first, Index count, Arena& scratch) {
    const Matrix gate = scratch.allocate_matrix(token_count, count),
                 up = scratch.allocate_matrix(token_count, count);
    multiply_by_strip(context, input, context.get_parameter(layer, FEDLAP_GATE), first, gate,
                      OutputMode::kOverwrite, scratch);
    multiply_by_strip(context, input, context.get_parameter(layer, FEDLAP_UP), first, up,
                      OutputMode::kOverwrite, scratch);
    float* activated = scratch.allocate_array<float>(count);
    for (Index token = 0; token < token_count; ++token) {
      const auto save_derivatives = [&](float* values, QuantisedMatrix target) {
        if (target.data)
          kernels.quantise_rows({values, 1, count, count}, nullptr,
                                slice_features(target, first, count).slice_columns(token, 1));
      };
      kernels.apply_swiglu(gate[token], up[token], count, activated);
      quantise_input_row(context, activated, token, slice_features(output, first, count));
      save_derivatives(gate[token], saved.gate_derivatives);
      save_derivatives(up[token], saved.up_derivatives);
      if (saved.activated.data) kernels.encode_bfloat16(activated, count, saved.activated[token] + first);
    }
  });
  return output;
}

void run_feed_forward(const Context& context, Index layer, Matrix hidden,
                      const FeedForwardActivations& saved) {
  const Arena::Scope scope(context.arena);
  add_linear(context, {compute_swiglu(context, layer, hidden, saved)},
             context.get_parameter(layer, FEDLAP_DOWN), hidden);
}

void backpropagate_feed_forward(const Context& context, Index layer, const FeedForwardActivations& saved,
                                Matrix gradient) {
  const Arena::Scope scope(context.arena);
  const Matrix activated_gradient =
      context.arena.allocate_matrix(context.token_count, context.config.intermediate_size);
  backpropagate_linear(context, context.get_parameter(layer, FEDLAP_DOWN), saved.activated, {gradient},
                       activated_gradient, OutputMode::kOverwrite);
  const Bfloat16Matrix input = recompute_norm(context, layer, FEDLAP_FEED_FORWARD_NORM, saved.input);
  const Matrix input_gradient = context.arena.allocate_matrix(context.token_count, gradient.column_count);
  backpropagate_linear(context, context.get_parameter(layer, FEDLAP_GATE), input,
                       {activated_gradient, saved.gate_derivatives}, input_gradient, OutputMode::kOverwrite);
  backpropagate_linear(context, context.get_parameter(layer, FEDLAP_UP), input,
                       {activated_gradient, saved.up_derivatives}, input_gradient, OutputMode::kAccumulate);
  backpropagate_norm(context, context.get_parameter(layer, FEDLAP_FEED_FORWARD_NORM), saved.input,
                     input_gradient);
  add_rows(context, input_gradient, gradient);
}

}  // namespace fedlap
