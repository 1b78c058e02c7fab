// The first half of a layer: the norm, the projections, RoPE, attention and its output matrix.
#pragma once

#include "context.h"

namespace fedlap {

// What the backward pass needs. The forward pass fills the matrices that have data.
struct AttentionActivations {
  Bfloat16Matrix input;
  Bfloat16Matrix projections;  // Before the heads' norms and RoPE.
  Bfloat16Matrix attended;     // Only for the trained layer.
};

// Returns the RoPE cosines and sines of each row of the batch.
Matrix compute_rotations(const Context& context);
// Adds the sublayer's output to `hidden`. The caller has saved the input.
void run_attention_sublayer(const Context& context, Index layer, Matrix rotations, Matrix hidden,
                            const AttentionActivations& saved);
// Replaces the gradient of `hidden` after the sublayer by that before it.
void backpropagate_attention_sublayer(const Context& context, Index layer, Matrix rotations,
                                      const AttentionActivations& saved, Matrix gradient);

}  // namespace fedlap
