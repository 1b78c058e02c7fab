// Packs examples into passes. A prefix that examples of a pass share has one row per token.
#pragma once

#include <vector>

#include "common.h"

namespace fedlap {

// Matrix products reach their peak rate below this size. Only a single example makes a pass longer.
constexpr Index kMaxPassTokens = 512;

// Returns the rows of a matrix of activations. The last is always padding: see quantise_input_row.
constexpr Index count_padded_rows(std::size_t token_count) {
  return round_up(Index(token_count) + 1, kTokenMultiple);
}

struct Sequence {
  std::vector<Index> rows;  // The row of each position.
  Index shared_count;       // The leading positions that an earlier sequence computes. The other rows are
                            // consecutive.
};

struct Target {
  Index row;
  int32_t label;
  Index example_index;
};

struct Batch {
  std::vector<int32_t> token_ids, positions;  // Of each row.
  std::vector<Sequence> sequences;
  std::vector<Target> targets;
};

// Validates the examples. Tokens from an example's last target on predict nothing, and get no row.
std::vector<Batch> pack_examples(const fedlap_example* examples, Index example_count, Index vocabulary_size);

}  // namespace fedlap
