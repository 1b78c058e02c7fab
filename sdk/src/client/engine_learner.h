// The Learner of the shipped trainer: corrections, the provisional block, evaluations and timed steps.
#pragma once

#include "client/environment.h"
#include "training/trainer.h"

namespace fedlap::sdk {

class EngineLearner : public Learner {
 public:
  // `resources` has the host's current thread count and memory. All references must outlive the learner.
  EngineLearner(Environment& environment, Directory& directory, std::shared_ptr<const JobDescriptor> job,
                LearnerFiles files, ChatSource& chats, const ComputeControl& resources)
      : environment_(environment),
        directory_(directory),
        job_(std::move(job)),
        files_(std::move(files)),
        chats_(chats),
        resources_(resources) {}

  LoadResult load_model(const std::vector<BlockRevision>& blocks, double unix_seconds) override;
  RoundOutput run_round(const RoundPlan& plan) override;
  void prepare_round(double unix_seconds) override;
  void cancel_calls() override { control_.is_cancelled = true; }

 private:
  void apply_resources();
  void set_block(int block, const BlockRevision& revision, bool should_verify);
  void set_provisional_block(int block, const BlockRevision& revision);
  double measure_step(int block, size_t token_count);
  std::optional<double> compare_reference(const RoundPlan& plan);
  RoundOutput train_block(const RoundPlan& plan);
  std::string get_history_name() const;

  Environment& environment_;
  Directory& directory_;
  const std::shared_ptr<const JobDescriptor> job_;
  const LearnerFiles files_;
  ChatSource& chats_;
  const ComputeControl& resources_;
  ComputeControl control_;
  std::optional<Trainer> trainer_;
  LearnerSpeed speed_{};
  std::vector<Digest> checksums_;  // Of the model's blocks. It is empty for a provisional or unknown one.
  Bytes saved_history_;
  bool has_read_chats_ = false;
  int previous_round_ = 0;
  std::vector<float> previous_delta_;
};

}  // namespace fedlap::sdk
