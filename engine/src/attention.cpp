#include "attention.h"

#include <algorithm>
#include <cmath>

namespace fedlap {

namespace {

constexpr Index kQueryBlockSize = 32;
constexpr auto kPlain = LeftOperand::kPlain, kTransposed = LeftOperand::kTransposed;
constexpr auto kOverwrite = OutputMode::kOverwrite, kAccumulate = OutputMode::kAccumulate;

// One head of one sequence. Its matrices have a row per position, padded with zeros. Those of the queries
// start after the shared prefix.
class HeadAttention {
 public:
  HeadAttention(const Context& context, const Projections<float>& inputs, const Sequence& sequence,
                Index head, Arena& scratch)
      : kernels_(context.kernels),
        sequence_(sequence),
        scratch_(scratch),
        head_(head),
        head_size_(context.config.head_size),
        scale_(1 / std::sqrt(float(head_size_))) {
    const Index key_head = head / (context.config.head_count / context.config.key_head_count);
    queries_ = gather_rows(inputs.queries, head, sequence.shared_count);
    keys_ = gather_rows(inputs.keys, key_head, 0);
    values_ = gather_rows(inputs.values, key_head, 0);
    transposed_keys_ = transpose_matrix(keys_);
  }

  void compute_output(Matrix output) const {
    const Matrix results = scratch_.allocate_matrix(queries_.row_count, head_size_);
    for (Index first = 0; first < queries_.row_count; first += kQueryBlockSize) {
      const Arena::Scope scope(scratch_);
      const Matrix probabilities = compute_probabilities(first);
      kernels_.multiply_floats(probabilities, kPlain, values_.slice_rows(0, count_keys(first)),
                               slice_block(results, first), kOverwrite);
    }
    scatter_query_rows(results, output);
  }

  // key_gradients and value_gradients have columns for each query head, to which the sequence's share is
  // added.
  void backpropagate_output(Matrix output_gradient, Matrix query_gradients, Matrix key_gradients,
                            Matrix value_gradients) const {
    const Matrix upstream = gather_rows(output_gradient, head_, sequence_.shared_count);
    const Matrix transposed_values = transpose_matrix(values_);
    const Matrix query_results = scratch_.allocate_matrix(queries_.row_count, head_size_);
    const Matrix key_sums = scratch_.allocate_zeros(keys_.row_count, head_size_);
    const Matrix value_sums = scratch_.allocate_zeros(keys_.row_count, head_size_);
    for (Index first = 0; first < queries_.row_count; first += kQueryBlockSize) {
      const Arena::Scope scope(scratch_);
      const Matrix probabilities = compute_probabilities(first);
      const Matrix score_gradient =
          scratch_.allocate_matrix(probabilities.row_count, probabilities.column_count);
      kernels_.multiply_floats(slice_block(upstream, first), kPlain, transposed_values, score_gradient,
                               kOverwrite);
      for (Index row = 0; row < probabilities.row_count; ++row) {
        kernels_.backpropagate_softmax(probabilities[row], probabilities.column_count, scale_,
                                       score_gradient[row]);
      }
      const Index key_count = count_keys(first);
      kernels_.multiply_floats(score_gradient, kPlain, keys_.slice_rows(0, key_count),
                               slice_block(query_results, first), kOverwrite);
      kernels_.multiply_floats(score_gradient, kTransposed, slice_block(queries_, first),
                               key_sums.slice_rows(0, key_count), kAccumulate);
      kernels_.multiply_floats(probabilities, kTransposed, slice_block(upstream, first),
                               value_sums.slice_rows(0, key_count), kAccumulate);
    }
    scatter_query_rows(query_results, query_gradients);
    scatter_key_rows(key_sums, key_gradients);
    scatter_key_rows(value_sums, value_gradients);
  }

 private:
  Index get_length() const { return Index(sequence_.rows.size()); }

  float* locate_head(Matrix matrix, Index position, Index head) const {
    return matrix[sequence_.rows[position]] + head * head_size_;
  }

  static Matrix slice_block(Matrix matrix, Index first_query) {
    return matrix.slice_rows(first_query, std::min(kQueryBlockSize, matrix.row_count - first_query));
  }

  // Returns the padded number of keys that a block of queries attends to.
  Index count_keys(Index first_query) const {
    return std::min(round_up(sequence_.shared_count + first_query + kQueryBlockSize, kTokenMultiple),
                    keys_.row_count);
  }

  Matrix gather_rows(Matrix input, Index head, Index first_position) const {
    const Index count = get_length() - first_position;
    const Matrix output = scratch_.allocate_matrix(round_up(count, kTokenMultiple), head_size_);
    for (Index row = 0; row < count; ++row)
      std::copy_n(locate_head(input, first_position + row, head), head_size_, output[row]);
    for (Index row = count; row < output.row_count; ++row) std::fill_n(output[row], head_size_, 0.0f);
    return output;
  }

  void scatter_query_rows(Matrix input, Matrix output) const {
    for (Index position = sequence_.shared_count; position < get_length(); ++position) {
      std::copy_n(input[position - sequence_.shared_count], head_size_, locate_head(output, position, head_));
    }
  }

  // An earlier sequence has written the rows of the shared prefix.
  void scatter_key_rows(Matrix input, Matrix output) const {
    const Index shared_count = sequence_.shared_count;
    for (Index position = 0; position < shared_count; ++position) {
      kernels_.add_scaled(input[position], 1, head_size_, locate_head(output, position, head_));
    }
    scatter_query_rows(input.slice_rows(shared_count, input.row_count - shared_count), output);
  }

  Matrix transpose_matrix(Matrix input) const {
    const Matrix output = scratch_.allocate_matrix(head_size_, round_up(input.row_count, kGroupSize));
    kernels_.transpose_floats(input, output);
    return output;
  }

  Matrix compute_probabilities(Index first_query) const {
    const Matrix queries = slice_block(queries_, first_query);
    const Matrix scores =
        scratch_.allocate_matrix(queries.row_count, round_up(count_keys(first_query), kGroupSize));
    kernels_.multiply_floats(queries, kPlain, transposed_keys_, scores, kOverwrite);
    for (Index row = 0; row < scores.row_count; ++row) {
      kernels_.apply_softmax(scores[row], scores.column_count, scale_,
                             sequence_.shared_count + first_query + row + 1);
    }
    return scores;
  }

  const Kernels& kernels_;
  const Sequence& sequence_;
  Arena& scratch_;
  const Index head_, head_size_;
  const float scale_;
  Matrix queries_, keys_, values_, transposed_keys_;
};

// No sequence has the rows that pad the batch.
void clear_padding(const Context& context, Matrix matrix) {
  for (auto row = Index(context.batch.token_ids.size()); row < matrix.row_count; ++row)
    std::fill_n(matrix[row], matrix.column_count, 0.0f);
}

// Sums the columns of the query heads that share each key head.
void sum_shared_heads(const Context& context, Matrix input, Matrix output) {
  const Index head_size = context.config.head_size,
              sharing_count = context.config.head_count / context.config.key_head_count;
  clear_padding(context, input);
  context.run_rows(input.row_count, [&](Index row) {
    std::fill_n(output[row], output.column_count, 0.0f);
    for (Index head = 0; head < context.config.head_count; ++head) {
      context.kernels.add_scaled(input[row] + head * head_size, 1, head_size,
                                 output[row] + head / sharing_count * head_size);
    }
  });
}

template <class Function>
void run_heads(const Context& context, const Projections<float>& inputs, Function process_head) {
  context.pool.run_tasks(context.config.head_count, [&](Index head, Arena& scratch) {
    for (const Sequence& sequence : context.batch.sequences) {
      const Arena::Scope scope(scratch);
      process_head(HeadAttention(context, inputs, sequence, head, scratch));
    }
  });
}

}  // namespace

void compute_attention(const Context& context, const Projections<float>& inputs, Matrix output) {
  run_heads(context, inputs, [&](const HeadAttention& head) { head.compute_output(output); });
  clear_padding(context, output);
}

void backpropagate_attention(const Context& context, const Projections<float>& inputs, Matrix output_gradient,
                             const Projections<float>& gradients) {
  const Arena::Scope scope(context.arena);
  const Matrix key_gradients = context.arena.allocate_matrix(context.token_count, context.model.query_size);
  const Matrix value_gradients = context.arena.allocate_matrix(context.token_count, context.model.query_size);
  run_heads(context, inputs, [&](const HeadAttention& head) {
    head.backpropagate_output(output_gradient, gradients.queries, key_gradients, value_gradients);
  });
  clear_padding(context, gradients.queries);
  sum_shared_heads(context, key_gradients, gradients.keys);
  sum_shared_heads(context, value_gradients, gradients.values);
}

}  // namespace fedlap
