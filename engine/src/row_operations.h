// Operations on each token by itself. Results are in the arena of the context.
#pragma once

#include "context.h"

namespace fedlap {

// Does nothing if `output` has no data, which marks an activation that the backward pass does not need.
void save_rows(const Context& context, Matrix input, Bfloat16Matrix output);
void restore_rows(const Context& context, Bfloat16Matrix input, Matrix output);
void add_rows(const Context& context, Matrix input, Matrix output);
const float* read_vector(const Context& context, Parameter vector);

// These do nothing if the model lacks the parameter.
void add_bias(const Context& context, Parameter bias, Matrix values);
void add_bias_gradient(const Context& context, Parameter bias, Matrix gradient);
// Applies RMSNorm in place to each segment of a row that is as long as `weights`.
void normalise_rows(const Context& context, Parameter weights, Matrix values);
// Replaces the output's gradient by that of `input`, and adds the gradient of trained weights.
void backpropagate_norm(const Context& context, Parameter weights, Bfloat16Matrix input, Matrix gradient);

// Returns the normalised `input` if `layer` is trained, whose weight gradients need it. Otherwise it has no
// data.
Bfloat16Matrix recompute_norm(const Context& context, Index layer, fedlap_role role, Bfloat16Matrix input);

}  // namespace fedlap
