// The second half of a layer: the norm and the SwiGLU network.
#pragma once

#include "context.h"

namespace fedlap {

// What the backward pass needs. The forward pass fills the matrices that have data.
struct FeedForwardActivations {
  Bfloat16Matrix input;
  QuantisedMatrix gate_derivatives, up_derivatives;
  Bfloat16Matrix activated;  // Only for the trained layer.
};

// Adds the sublayer's output to `hidden`.
void run_feed_forward(const Context& context, Index layer, Matrix hidden,
                      const FeedForwardActivations& saved);
// Replaces the gradient of `hidden` after the sublayer by that before it.
void backpropagate_feed_forward(const Context& context, Index layer, const FeedForwardActivations& saved,
                                Matrix gradient);
// Fills `saved` and returns the input of the down matrix, whose product a recomputation does not need.
QuantisedMatrix compute_swiglu(const Context& context, Index layer, Matrix hidden,
                               const FeedForwardActivations& saved);

}  // namespace fedlap
