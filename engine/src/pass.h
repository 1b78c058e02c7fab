// The forward pass over one batch, and the backward pass down to the trained layer.
#pragma once

#include "batch.h"
#include "model.h"

namespace fedlap {

// Adds to the losses of the batch's examples, and to the gradient unless `training` is nullptr.
void run_pass(const Model& model, const Batch& batch, const fedlap_training* training,
              const fedlap_options& options, double* losses);

}  // namespace fedlap
