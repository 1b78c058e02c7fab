#include "pass.h"

#include "memory_plan.h"
#include "output_layer.h"
#include "row_operations.h"

namespace fedlap {

namespace {

Matrix read_embeddings(const Context& context) {
  const std::vector<int32_t>& token_ids = context.batch.token_ids;
  const Tensor& embedding = context.model.get_tensor(0, FEDLAP_EMBEDDING);
  const Matrix hidden = context.arena.allocate_zeros(context.token_count, context.config.hidden_size);
  context.pool.run_ranges(Index(token_ids.size()), kTaskTokens,
                          [&](Index first, Index count, Arena& scratch) {
                            for (Index row = first; row < first + count; ++row)
                              embedding.read_floats(token_ids[row], nullptr, hidden[row], scratch);
                          });
  return hidden;
}

// Every layer starts from its input as it would be saved, so a recomputation gives the same bits.
void round_and_save_input(const Context& context, Matrix hidden, Bfloat16Matrix saved) {
  context.pool.run_ranges(hidden.row_count, kTaskTokens, [&](Index first, Index count, Arena& scratch) {
    auto* unsaved_bits = scratch.allocate_array<uint16_t>(hidden.column_count);
    for (Index row = first; row < first + count; ++row) {
      uint16_t* bits = saved.data ? saved[row] : unsaved_bits;
      context.kernels.encode_bfloat16(hidden[row], hidden.column_count, bits);
      context.kernels.decode_to_floats(FEDLAP_BF16, bits, hidden.column_count, hidden[row]);
    }
  });
}

}  // namespace

void run_pass(const Model& model, const Batch& batch, const fedlap_training* training,
              const fedlap_options& options, double* losses) {
  const MemoryPlan plan = plan_memory(model, batch, training, options);
  Arena arena(plan.arena_bytes);
  ThreadPool pool(options, plan.scratch_bytes);
  const Context context{model, batch, training, pool, arena};
  const Index layer_count = model.config.layer_count,
              trained_layer = training ? training->layer : layer_count;
  const Matrix rotations = compute_rotations(context);
  const Matrix hidden = read_embeddings(context);  // After the output layer, it holds the gradient.
  std::vector<LayerActivations> saved(layer_count);
  for (Index layer = trained_layer; layer < layer_count; ++layer) {
    saved[layer].attention.input = arena.allocate_matrix<uint16_t>(hidden.row_count, hidden.column_count);
  }
  const auto backpropagate_layer = [&](Index layer) {
    backpropagate_feed_forward(context, layer, saved[layer].feed_forward, hidden);
    backpropagate_attention_sublayer(context, layer, rotations, saved[layer].attention, hidden);
  };
  const auto recompute_layer = [&](Index layer) {
    const Arena::Scope scope(arena);
    const Matrix input = arena.allocate_matrix(hidden.row_count, hidden.column_count);
    restore_rows(context, saved[layer].attention.input, input);
    run_attention_sublayer(context, layer, rotations, input, saved[layer].attention);
    compute_swiglu(context, layer, input, saved[layer].feed_forward);
  };
  {
    const Arena::Scope kept_layers_scope(arena);
    for (Index layer = 0; layer < layer_count; ++layer) {
      if (layer >= plan.first_kept_layer) allocate_activations(context, layer, saved[layer]);
      round_and_save_input(context, hidden, saved[layer].attention.input);
      run_attention_sublayer(context, layer, rotations, hidden, saved[layer].attention);
      run_feed_forward(context, layer, hidden, saved[layer].feed_forward);
    }
    run_output_layer(context, hidden, losses);
    for (Index layer = layer_count - 1; layer >= plan.first_kept_layer; --layer) backpropagate_layer(layer);
  }
  for (Index layer = plan.first_kept_layer - 1; layer >= trained_layer; --layer) {
    const Arena::Scope scope(arena);
    allocate_activations(context, layer, saved[layer]);
    recompute_layer(layer);
    backpropagate_layer(layer);
  }
}

}  // namespace fedlap
