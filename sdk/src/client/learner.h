// Runs rounds on the host's chats. Its calls may be slow, fail or hang, depending on those chats.
#pragma once

#include <atomic>
#include <cmath>
#include <map>

#include "store/block_store.h"

namespace fedlap::sdk {

struct BlockRevision {
  Digest checksum;
  StoredValues stored;
};

// Measured without a chat.
struct LearnerSpeed {
  double set_block_seconds;
  std::vector<double>
      step_seconds;  // By block, for the nominal tokens of one step. A private job packs several into a pass.
  double single_step_seconds;  // Of the slowest block, if one step has a pass of its own.
  double evaluation_seconds;   // Without its changes of blocks.
};

struct LoadResult {
  LearnerSpeed speed;
  bool has_examples;  // In a private job it is true, and no chat has been read.
};

struct RoundPlan {
  int round, step_count;
  double unix_seconds;
  std::vector<BlockRevision> blocks;  // Of the base version.
  // In an evaluation round, the reference's blocks that differ from those.
  std::optional<std::map<int, BlockRevision>> reference_blocks;
  std::atomic<double> stop_time{INFINITY};  // The last step should end by then.
};

struct RoundOutput {
  std::vector<float> delta;  // It is empty without a step.
  std::optional<double> loss, loss_difference;
  size_t step_count = 0, token_count = 0, target_count = 0;
  bool has_used_all_examples = false;
  size_t invalid_chat_count = 0, incomplete_segment_count = 0;  // Only for the host. See ChatCounts.
};

// One worker calls load_model, and then prepare_round and run_round in turn.
class Learner {
 public:
  virtual ~Learner() = default;
  virtual LoadResult load_model(const std::vector<BlockRevision>& blocks, double unix_seconds) = 0;
  virtual RoundOutput run_round(const RoundPlan& plan) = 0;
  // Parses new chats, and stores what the trainer remembers about them. Nothing waits for it.
  virtual void prepare_round(double unix_seconds) = 0;
  // Any thread may call it. The running call and all later ones throw.
  virtual void cancel_calls() = 0;
};

struct LearnerFiles {
  std::string base_path, template_path;
};

}  // namespace fedlap::sdk
