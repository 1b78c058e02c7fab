// Trains and evaluates a job's blocks on the host's chats. It reads no clock: its caller times the calls, and
// converts deadlines to token counts.
#pragma once

#include "training/dataset.h"
#include "training/history.h"
#include "training/update_rule.h"

namespace fedlap::sdk {

// A round's public budget is local_steps * batch_size * kExampleTokens, of which half are targets.
constexpr size_t kExampleTokens = 128;
constexpr size_t kMinStepTokens = 8, kMaxPassTokens = 512;

size_t count_step_tokens(const JobDescriptor& job);
// Returns the tokens up to which a private job's steps are merged, to share the fixed cost of a pass.
size_t count_packed_tokens(const JobDescriptor& job);
// Returns the nominal tokens of an evaluation, whose two passes take as long as training them.
size_t count_sample_tokens(const JobDescriptor& job, double step_seconds);

struct RoundResult {
  std::vector<float>
      delta;  // Of the trained values, in block order. It is finite, and zero after a divergence.
  size_t example_count = 0, token_count = 0, target_count = 0;
  std::optional<double> loss;  // Per target. It is absent without a step, and infinite after a divergence.
};

// One thread calls it. After an exception the round is over, and the trainer stays usable.
// The constructor, the model's methods, start_round and run_synthetic_step read no chat. In a private job,
// the operator must not learn the duration or the failure of any other call.
class Trainer {
 public:
  // template_json is the asset kTemplateAssetName. `source` and `control` must outlive the trainer.
  Trainer(JobDescriptor job, std::shared_ptr<const ModelFile> file, std::string_view template_json,
          ChatSource& source, const ComputeControl& control, TrainingHistory history = {});

  // Blocks may be set at any time except between start_round and finish_round.
  Model& get_model() { return model_; }
  const TrainingHistory& get_history() const { return history_; }
  ChatCounts count_chats() const { return dataset_.count_chats(); }

  // Takes a snapshot of the chats, which the calls below use. It should precede each round.
  void refresh_chats(double unix_seconds);
  // Returns the check-in's has_examples. In a private job it depends on neither the chats' text nor their
  // dates.
  bool has_examples();

  // An evaluation draws one sample, and compares its loss under two versions.
  std::vector<Example> draw_held_out_sample(int round, size_t token_count) const;
  // Returns the mean of the examples' losses per target with the stored blocks, unless `examples` is empty.
  std::optional<double> compute_mean_loss(Span<const Example> examples) const;

  void start_round(int block, uint64_t seed);
  // Takes one step, cropped to about max_token_count tokens. Returns its tokens, or 0 if no example is left.
  size_t train_step(size_t max_token_count = SIZE_MAX);
  RoundResult finish_round();
  // Instead of those two: takes one step on token_count random tokens, and discards the round.
  void run_synthetic_step(size_t token_count);

 private:
  struct Round {
    int block;
    std::unique_ptr<UpdateRule> update_rule;
    std::vector<float> gradient;
    std::mt19937_64 generator;
    RoundResult result{};
    double loss_sum = 0, first_loss = 0, last_loss = 0;  // The last two are per target.
    Example last_example{};
    std::optional<std::optional<double>> held_out_loss{};  // It is computed at most once.
  };

  Round take_round();
  std::vector<double> compute_gradient(Round& round, Span<const Example> batch) const;
  std::vector<Example> draw_batch(Round& round, size_t max_token_count);
  double limit_memorisation(Round& round, Span<const Example> batch, double loss_sum);

  const JobDescriptor job_;
  ChatEncoder encoder_;
  Model model_;
  Dataset dataset_;
  TrainingHistory history_;
  std::optional<Round> round_;
};

}  // namespace fedlap::sdk
