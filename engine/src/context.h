// What the operations of one pass share.
#pragma once

#include "batch.h"
#include "model.h"
#include "thread_pool.h"

namespace fedlap {

// An element-wise operation has one task for this many tokens.
constexpr Index kTaskTokens = 16;

struct Context {
  const Model& model;
  const Batch& batch;
  const fedlap_training* training;  // nullptr in an evaluation.
  ThreadPool& pool;
  Arena& arena;  // Only the calling thread allocates from it.
  const Kernels& kernels = model.kernels;
  const fedlap_config& config = model.config;
  const Index token_count = count_padded_rows(batch.token_ids.size());

  Parameter get_parameter(Index layer, fedlap_role role) const {
    return model.get_parameter(layer, role, training);
  }

  // Calls process_row(row) for each row, on all threads.
  template <class Function>
  void run_rows(Index row_count, Function process_row) const {
    pool.run_ranges(row_count, kTaskTokens, [&](Index first, Index count, Arena&) {
      for (Index row = first; row < first + count; ++row) process_row(row);
    });
  }
};

}  // namespace fedlap
