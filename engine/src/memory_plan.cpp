#include "memory_plan.h"

#include <algorithm>

#include "linear.h"

namespace fedlap {

namespace {

// Covers the padding of all rows and allocations that are live at once, per token.
constexpr Index kPaddingBytes = 16 * kCacheLineBytes;

Index count_group_bytes(Index feature_count) {
  return feature_count / kGroupSize * Index(sizeof(Group));
}

Index get_max_row_length(const Model& model) {
  return std::max({model.config.hidden_size, model.config.intermediate_size, model.query_size});
}

// An upper bound on the temporaries of any sublayer.
Index count_working_bytes(const Model& model, Index token_count) {
  const Index hidden_size = model.config.hidden_size;
  const Index attention_bytes = 8 * model.projection_size + std::max(12 * model.query_size, 6 * hidden_size);
  const Index feed_forward_bytes = 4 * model.config.intermediate_size + 6 * hidden_size;
  const Index output_layer_bytes = 12 * hidden_size;
  const Index shared_bytes = 4 * hidden_size + 4 * model.config.head_size + 6 * kSlabRows + kPaddingBytes;
  const Index slab_bytes = (kSlabRows + kStripRows) * (get_max_row_length(model) + 2 * kCacheLineBytes);
  return token_count * (shared_bytes + std::max({attention_bytes, feed_forward_bytes, output_layer_bytes})) +
         slab_bytes;
}

// An upper bound on a strip with its stored bytes, and on the matrices of one attention head.
Index count_scratch_bytes(const Model& model, Index token_count) {
  const Index row_length = get_max_row_length(model);
  const Index strip_bytes =
      Tensor::count_scratch_bytes(row_length) + kStripRows * (row_length + 2 * kCacheLineBytes);
  return strip_bytes + token_count * (10 * 4 * kStripRows + kPaddingBytes);
}

}  // namespace

MemoryPlan plan_memory(const Model& model, const Batch& batch, const fedlap_training* training,
                       const fedlap_options& options) {
  const fedlap_config& config = model.config;
  const Index token_count = count_padded_rows(batch.token_ids.size());
  const Index max_row_count =
      round_up(std::max(token_count, count_padded_rows(batch.targets.size())), kGroupSize);
  MemoryPlan plan{config.layer_count, count_working_bytes(model, max_row_count),
                  count_scratch_bytes(model, max_row_count)};
  if (!training) return plan;

  const auto count_matrix_bytes = [&](Index row_bytes) {
    return (token_count + 1) * (row_bytes + kCacheLineBytes);
  };
  const Index input_bytes = count_matrix_bytes(2 * config.hidden_size);
  const Index layer_bytes = input_bytes + count_matrix_bytes(2 * model.projection_size) +
                            2 * count_matrix_bytes(count_group_bytes(config.intermediate_size));
  const Index trained_bytes =
      count_matrix_bytes(2 * model.query_size) + count_matrix_bytes(2 * config.intermediate_size);
  const Index backward_layer_count = config.layer_count - training->layer;
  plan.arena_bytes += backward_layer_count * input_bytes + trained_bytes;
  // A recomputed layer reuses the memory of the kept ones, so keeping one costs nothing.
  const Index free_bytes =
      options.memory_bytes - plan.arena_bytes - options.thread_count * plan.scratch_bytes;
  const Index kept_count = std::clamp<Index>(free_bytes / layer_bytes, 1, backward_layer_count);
  plan.arena_bytes += kept_count * layer_bytes;
  plan.first_kept_layer -= kept_count;
  return plan;
}

void allocate_activations(const Context& context, Index layer, LayerActivations& activations) {
  const Index intermediate_size = context.config.intermediate_size;
  const auto allocate_bfloat16 = [&](Index size) {
    return context.arena.allocate_matrix<uint16_t>(context.token_count, size);
  };
  activations.attention.projections = allocate_bfloat16(context.model.projection_size);
  FeedForwardActivations& feed_forward = activations.feed_forward;
  feed_forward.input = allocate_bfloat16(context.config.hidden_size);
  feed_forward.gate_derivatives = context.arena.allocate_quantised(context.token_count, intermediate_size);
  feed_forward.up_derivatives = context.arena.allocate_quantised(context.token_count, intermediate_size);
  if (layer != context.training->layer) return;
  activations.attention.attended = allocate_bfloat16(context.model.query_size);
  feed_forward.activated = allocate_bfloat16(intermediate_size);
}

}  // namespace fedlap
