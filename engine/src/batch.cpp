#include "batch.h"

#include <algorithm>
#include <set>

#include "error.h"

namespace fedlap {

namespace {

constexpr Index kMaxExampleCount = 1 << 20, kMaxExampleTokens = 1 << 17;

// Examples are private, so no message has one of their values.
void check_example(const fedlap_example& example, Index vocabulary_size) {
  check_argument(example.token_ids && example.target_positions, "token_ids or target_positions is NULL");
  check_argument(example.token_count >= 2 && example.token_count <= kMaxExampleTokens,
                 "token_count must be from 2 to 131072");
  check_argument(example.target_count >= 1 && example.target_count < example.token_count,
                 "target_count must be from 1 to token_count - 1");
  for (Index index = 0; index < example.token_count; ++index) {
    const int32_t token_id = example.token_ids[index];
    check_argument(token_id >= 0 && token_id < vocabulary_size,
                   "token_ids must be from 0 to vocabulary_size - 1");
  }
  for (Index index = 0, previous = 0; index < example.target_count; ++index) {
    const Index position = example.target_positions[index];
    check_argument(position > previous && position < example.token_count,
                   "target_positions must ascend from 1 to token_count - 1");
    previous = position;
  }
}

Index count_inputs(const fedlap_example& example) {
  return example.target_positions[example.target_count - 1];
}

// In lexicographic order, an example shares its longest prefix with its predecessor.
Index count_shared_tokens(const Batch& batch, const fedlap_example& example) {
  if (batch.sequences.empty()) return 0;
  const std::vector<Index>& rows = batch.sequences.back().rows;
  const Index max_count = std::min(Index(rows.size()), count_inputs(example));
  Index count = 0;
  while (count < max_count && batch.token_ids[rows[count]] == example.token_ids[count]) ++count;
  return count;
}

bool has_capacity(const Batch& batch, const fedlap_example& example) {
  const Index new_row_count = count_inputs(example) - count_shared_tokens(batch, example);
  return Index(batch.token_ids.size()) + new_row_count <= kMaxPassTokens &&
         Index(batch.targets.size()) + example.target_count <= kMaxPassTokens;
}

void append_example(Batch& batch, const fedlap_example& example, Index example_index) {
  Sequence sequence{{}, count_shared_tokens(batch, example)};
  for (Index position = 0; position < sequence.shared_count; ++position)
    sequence.rows.push_back(batch.sequences.back().rows[position]);
  for (Index position = sequence.shared_count; position < count_inputs(example); ++position) {
    sequence.rows.push_back(Index(batch.token_ids.size()));
    batch.token_ids.push_back(example.token_ids[position]);
    batch.positions.push_back(int32_t(position));
  }
  for (Index index = 0; index < example.target_count; ++index) {
    const Index position = example.target_positions[index];
    batch.targets.push_back({sequence.rows[position - 1], example.token_ids[position], example_index});
  }
  batch.sequences.push_back(std::move(sequence));
}

}  // namespace

std::vector<Batch> pack_examples(const fedlap_example* examples, Index example_count, Index vocabulary_size) {
  check_range("example_count", example_count, 0, kMaxExampleCount);
  for (Index index = 0; index < example_count; ++index) check_example(examples[index], vocabulary_size);
  const auto is_before = [examples](Index first_index, Index second_index) {
    const fedlap_example &first = examples[first_index], &second = examples[second_index];
    return std::lexicographical_compare(first.token_ids, first.token_ids + count_inputs(first),
                                        second.token_ids, second.token_ids + count_inputs(second));
  };
  std::multiset<Index, decltype(is_before)> order(is_before);  // Equal examples keep their order.
  for (Index index = 0; index < example_count; ++index) order.insert(index);
  std::vector<Batch> batches;
  for (const Index index : order) {
    if (batches.empty() || !has_capacity(batches.back(), examples[index])) batches.emplace_back();
    append_example(batches.back(), examples[index], index);
  }
  return batches;
}

}  // namespace fedlap
