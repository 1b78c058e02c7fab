// Causal attention within each sequence of a batch, with query heads that share key heads.
#pragma once

#include "context.h"

namespace fedlap {

// The three column ranges of a matrix of projections, or of their gradients.
template <class Element>
struct Projections {
  Projections(const Model& model, MatrixView<Element> matrix)
      : queries(matrix.slice_columns(0, model.query_size)),
        keys(matrix.slice_columns(model.query_size, model.key_size)),
        values(matrix.slice_columns(model.query_size + model.key_size, model.key_size)) {}

  MatrixView<Element> queries, keys, values;
};

void compute_attention(const Context& context, const Projections<float>& inputs, Matrix output);
// Computes the probabilities again, which would take too much memory to keep.
void backpropagate_attention(const Context& context, const Projections<float>& inputs, Matrix output_gradient,
                             const Projections<float>& gradients);

}  // namespace fedlap
