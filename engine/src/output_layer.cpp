#include "output_layer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "linear.h"
#include "row_operations.h"

namespace fedlap {

namespace {

// One target's softmax over the logits so far. The label is kept apart: its probability is often near 1, and
// int8 would round away the others, which make the gradient.
struct Softmax {
  float label_logit = 0;
  float maximum = kMaskedLogit;  // Of the other logits.
  float sum = 0;                 // Of exp(logit - maximum) over them.
  float quantised_sum = 0;       // The same after the rounding to int8, which loses the smallest terms.

  double compute_log_total() const {
    const double offset = std::max(label_logit, maximum);
    return offset + std::log(std::exp(label_logit - offset) + sum * std::exp(maximum - offset));
  }
};

struct OutputState {
  Parameter weights;
  ProductInput input;
  std::vector<Softmax> softmaxes;
  Matrix
      weighted_rows;  // The sum of exp(logit - maximum) times the logit's row. It has data only in training.
};

// Replaces one target's logits of `slab` by exp(logit - maximum).
void update_softmax(const Context& context, OutputState& state, Index target, const WeightRows& slab,
                    float* logits) {
  const Index count = slab.codes.row_count, label = context.batch.targets[target].label - slab.first_row;
  Softmax& softmax = state.softmaxes[target];
  std::fill(logits + std::min(count, context.config.vocabulary_size - slab.first_row), logits + count,
            kMaskedLogit);
  if (label >= 0 && label < count) softmax.label_logit = std::exchange(logits[label], kMaskedLogit);
  const float maximum = std::max(softmax.maximum, context.kernels.find_maximum(logits, count));
  const float decay = std::exp(softmax.maximum - maximum);
  softmax.sum = softmax.sum * decay + context.kernels.exponentiate_values(logits, count, maximum);
  softmax.maximum = maximum;
  softmax.quantised_sum *= decay;
  if (state.weighted_rows.data && decay != 1) {
    float* row = state.weighted_rows[target];
    for (Index index = 0; index < state.weighted_rows.column_count; ++index) row[index] *= decay;
  }
}

void process_slab(const Context& context, OutputState& state, Index first_row) {
  const Arena::Scope scope(context.arena);
  const WeightRows slab = allocate_weight_rows(state.weights, first_row, kSlabRows, context.arena);
  const Matrix logits = context.arena.allocate_matrix(state.input.groups.column_count, slab.codes.row_count);
  const QuantisedMatrix exponentials =
      context.arena.allocate_quantised(logits.row_count, logits.column_count);
  context.pool.run_ranges(logits.column_count, kStripRows, [&](Index first, Index count, Arena& scratch) {
    const WeightRows strip = slab.slice_rows(first, count);
    read_strip(state.weights, strip, scratch);
    multiply_by_rows(context, state.input, strip, logits.slice_columns(first, count), OutputMode::kOverwrite,
                     scratch);
  });
  context.run_rows(logits.row_count, [&](Index target) {
    const bool is_padding = target >= Index(state.softmaxes.size());
    if (!is_padding) update_softmax(context, state, target, slab, logits[target]);
    if (!context.training) return;
    const QuantisedMatrix groups = exponentials.slice_columns(target, 1);
    context.kernels.quantise_rows(logits.slice_rows(target, 1), slab.scales.data, groups);
    if (!is_padding)
      state.softmaxes[target].quantised_sum += context.kernels.sum_groups(groups, slab.scales.data);
  });
  if (context.training)
    multiply_by_slab(context, exponentials, slab, state.weighted_rows, OutputMode::kAccumulate);
}

// Turns weighted_rows into the gradient: the sum over the other tokens of probability * (row - label's row).
void subtract_label_rows(const Context& context, const OutputState& state) {
  const Index hidden_size = context.config.hidden_size;
  context.pool.run_ranges(
      Index(state.softmaxes.size()), kTaskTokens, [&](Index first, Index count, Arena& scratch) {
        float* label_row = scratch.allocate_array<float>(hidden_size);
        for (Index target = first; target < first + count; ++target) {
          const Softmax& softmax = state.softmaxes[target];
          const auto factor = float(std::exp(softmax.maximum - softmax.compute_log_total()));
          state.weights.tensor->read_floats(context.batch.targets[target].label, nullptr, label_row, scratch);
          // What all rows have in common cancels only if both terms have the same total weight.
          const float correction = softmax.quantised_sum > 0 ? softmax.sum / softmax.quantised_sum : 1;
          float* row = state.weighted_rows[target];
          for (Index index = 0; index < hidden_size; ++index) {
            row[index] = factor * (correction * row[index] - softmax.sum * label_row[index]);
          }
        }
      });
}

}  // namespace

void run_output_layer(const Context& context, Matrix hidden, double* losses) {
  const Arena::Scope scope(context.arena);
  const std::vector<Target>& targets = context.batch.targets;
  const Index target_count = Index(targets.size()), hidden_size = hidden.column_count;
  const Matrix input = context.arena.allocate_zeros(count_padded_rows(targets.size()), hidden_size);
  for (Index target = 0; target < target_count; ++target)
    std::copy_n(hidden[targets[target].row], hidden_size, input[target]);

  const Parameter norm = context.model.get_parameter(0, FEDLAP_OUTPUT_NORM);
  OutputState state{context.model.get_parameter(0, FEDLAP_OUTPUT),
                    normalise_and_quantise(context, norm, input), std::vector<Softmax>(target_count),
                    context.training ? context.arena.allocate_zeros(input.row_count, hidden_size) : Matrix{}};
  for (Index first_row = 0; first_row < context.config.vocabulary_size; first_row += kSlabRows)
    process_slab(context, state, first_row);
  for (Index target = 0; target < target_count; ++target) {
    const Softmax& softmax = state.softmaxes[target];
    losses[targets[target].example_index] += softmax.compute_log_total() - softmax.label_logit;
  }
  if (!context.training) return;

  subtract_label_rows(context, state);
  const auto saved_input = context.arena.allocate_matrix<uint16_t>(input.row_count, hidden_size);
  save_rows(context, input, saved_input);
  backpropagate_norm(context, norm, saved_input, state.weighted_rows);
  std::fill_n(hidden.data, hidden.row_count * hidden.stride, 0.0f);
  for (Index target = 0; target < target_count; ++target) {
    context.kernels.add_scaled(state.weighted_rows[target], 1, hidden_size, hidden[targets[target].row]);
  }
}

}  // namespace fedlap
