// A job's model in the engine: the base file, and each block's stored values over it.
#pragma once

#include <atomic>

#include "gguf/model_file.h"
#include "protocol/descriptor.h"
#include "text/chat_encoder.h"

namespace fedlap::sdk {

// Any thread may change these. The thread count and the memory apply from the next pass, and change no
// result.
struct ComputeControl {
  std::atomic<int64_t> thread_count{1}, memory_bytes{int64_t(400) << 20};
  std::atomic<bool> is_cancelled{false};  // While it is true, calls throw kCancelled within about 50 ms.

  void check_cancellation() const {
    if (is_cancelled) throw Error(ErrorCode::kCancelled, "the call was cancelled");
  }
};

// The bfloat16 values of a block's leading stripes, in block order. The base file supplies all others.
struct StoredBlock {
  int stripe_count = 0;
  fedlap_source values{};             // Memory, or a range of a file, which then costs no memory.
  std::shared_ptr<const void> owner;  // It keeps `values` valid.
};

// The part of a block's trained values that belongs to one tensor.
struct TrainedRange {
  const TensorLayout* tensor;
  size_t first, count;
};

// Callers see a block's trained values only as one flat array, whatever they parameterise.
// A method throws kIntegrity if a tensor has changed since its set_block. The const methods may run
// concurrently, but nothing may use a block during its set_block.
class Model {
 public:
  // `job` and `control` must outlive it. Every block needs a set_block before its first use.
  Model(std::shared_ptr<const ModelFile> file, const JobDescriptor& job, const ComputeControl& control);

  int64_t get_vocabulary_size() const { return file_->get_config().vocabulary_size; }

  // Reads the whole block once. After a failure, the block is unusable until a set_block succeeds.
  void set_block(int block, StoredBlock stored);
  // Returns the checksum of the values that training uses. Every later pass verifies them again.
  Digest compute_checksum(int block) const;

  std::vector<TrainedRange> list_trained_ranges(int block) const;
  std::vector<float> read_trained_values(int block) const;

  // Both return each example's summed loss. accumulate_gradient computes it with `values` in `block`.
  std::vector<double> compute_losses(Span<const Example> examples) const;
  std::vector<double> accumulate_gradient(Span<const Example> examples, int block, Span<const float> values,
                                          Span<float> gradient) const;

 private:
  template <class Visitor>
  void visit_values(int block, Visitor visit_chunk) const;
  fedlap_runs get_runs(size_t first_value, size_t value_count, int stripe_count);
  std::vector<double> run_engine(Span<const Example> examples, const fedlap_training* training) const;
  void check_block(int block) const;

  std::shared_ptr<const ModelFile> file_;
  const JobDescriptor& job_;
  const ComputeControl& control_;
  std::vector<std::optional<StoredBlock>> stored_blocks_;
  // By the arguments of get_runs. Blocks of one layout share them.
  std::map<std::tuple<size_t, size_t, int>, std::vector<uint32_t>> runs_;
  std::unique_ptr<fedlap_model, void (*)(fedlap_model*)> engine_{nullptr, fedlap_destroy_model};
};

}  // namespace fedlap::sdk
