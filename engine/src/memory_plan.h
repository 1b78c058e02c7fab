// The memory of a pass: which layers keep their activations, and the sizes of its arenas.
#pragma once

#include "attention_sublayer.h"
#include "feed_forward.h"

namespace fedlap {

struct LayerActivations {
  AttentionActivations attention;
  FeedForwardActivations feed_forward;
};

struct MemoryPlan {
  Index first_kept_layer;  // Earlier layers, down to the trained one, keep only their input.
  Index arena_bytes;
  Index scratch_bytes;  // Of each thread.
};

MemoryPlan plan_memory(const Model& model, const Batch& batch, const fedlap_training* training,
                       const fedlap_options& options);
// Allocates all that the backward pass of `layer` needs, except for the layer's input.
void allocate_activations(const Context& context, Index layer, LayerActivations& activations);

}  // namespace fedlap
