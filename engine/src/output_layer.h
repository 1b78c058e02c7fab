// The targets' cross-entropy. An online softmax reads the output matrix once and never holds all logits.
#pragma once

#include "context.h"

namespace fedlap {

// Adds each target's loss to that of its example. In training, it replaces `hidden` by its gradient.
void run_output_layer(const Context& context, Matrix hidden, double* losses);

}  // namespace fedlap
