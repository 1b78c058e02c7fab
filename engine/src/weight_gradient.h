// The gradient of a matrix's trained runs. That of the other values is never computed.
#pragma once

#include "context.h"

namespace fedlap {

// Row i of transposed_gradient has the gradient of output first_row + i for each token.
void add_weight_gradient(const Context& context, Parameter weights, Index first_row,
                         Matrix transposed_gradient, Bfloat16Matrix input);

}  // namespace fedlap
