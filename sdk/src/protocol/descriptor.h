// The fields of a job descriptor that a client uses. docs/openapi.yaml defines them.
#pragma once

#include <optional>

#include "codec/floats.h"
#include "crypto/hash.h"
#include "protocol/periods.h"

namespace fedlap::sdk {

constexpr int kJobFormat = 7;

struct TensorLayout {
  std::string name;
  std::vector<int64_t> shape;
  size_t value_count;
  double rate_factor;
};

struct BlockLayout {
  size_t parameter_count;  // The sum of the tensors' value_count.
  std::vector<TensorLayout> tensors;
};

struct Asset {
  std::string file_name;  // It has no path separator.
  Digest digest;
  uint64_t size_bytes;
};

// Where the base file holds the tensor that Transformers calls `name`.
struct BaseTensor {
  std::string name, type;
  std::vector<int64_t> shape;
  uint64_t offset;
  int64_t head_size;
};

struct ModelBase {
  std::vector<Digest> blocks;  // They differ from version 0's only in the leading stripe_count stripes.
  int stripe_count;
  std::optional<Asset> file;
  std::vector<BaseTensor> tensors;
};

struct Guarantee {
  double epsilon, delta;
  double total_epsilon;  // Infinite if absent.
  std::string account;
  double noise_correlation, statistics_share, budget_per_round, spending_exponent;
  int64_t planned_rounds;
};

struct Masking {
  Bytes envelope_key, envelope_key_signature;
  int ring_bits, max_level, min_stripes, max_stripes, evaluation_set_count;
  int64_t min_sum_size;
  double scale, clip_level, noise_multiplier, rate_factor, vector_rate_factor, gain_clip;
  std::optional<Guarantee> guarantee;
};

struct Comparison {
  std::vector<Digest> baseline_blocks;
  int stripe_count;
};

struct JobDescriptor {
  Digest digest;
  int64_t format_version;
  std::string job_id;
  // From `spec`.
  int rounds, clients_per_round, local_steps, batch_size, max_length;
  int64_t seed;
  bool has_overlap;
  double round_seconds;  // 0 if absent.
  double server_learning_rate, divergence_factor;
  std::vector<Period> periods;
  std::vector<std::string> eligibility_attributes;
  // From `layout`.
  BlockType block_type;
  double weight_rms;
  std::vector<BlockLayout> blocks;
  std::vector<Asset> assets;
  std::optional<ModelBase> base;

  std::vector<int> schedule;  // It has a valid block for each of `rounds`.
  double learning_rate;
  int min_updates;
  std::optional<Masking> masking;
  std::optional<Comparison> comparison;

  bool is_private() const { return masking && masking->guarantee; }
  int get_block(int round) const { return schedule.at(round - 1); }
  int get_base_version(int round) const { return std::max(round - 1 - has_overlap, 0); }
};

// Throws kInvalidInput unless the fields have their types and ranges, and agree with one another.
JobDescriptor parse_descriptor(std::string_view text);

}  // namespace fedlap::sdk
