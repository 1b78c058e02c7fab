#include "training/trainer.h"

#include <cmath>
#include <numeric>
#include <utility>

namespace fedlap::sdk {
namespace {

// With packed steps, the working copy of a round still moves about this many times.
constexpr size_t kMinStepCount = 6;
// Without noise, the smallest cohort evaluates this many examples in all, and a client at least this many.
constexpr size_t kCohortSampleExamples = 24, kMinSampleExamples = 3;
// The part of round_seconds that a sample of more than kExampleTokens may take from the steps.
constexpr double kMaxSampleTimeShare = 0.25;
constexpr double kMinDivergenceNats = 2;
// The memorisation guard. The default learning rate is kRelativeLearningRate times the weights' RMS.
constexpr double kRelativeLearningRate = 0.005, kFullDrawsPerClient = 0.5, kMinFullDrawCount = 2;
constexpr double kDrawExponent = 4, kMinLossRatio = 0.9, kLossExponent = 12;

size_t count_round_tokens(const JobDescriptor& job) {
  return job.local_steps * count_step_tokens(job);
}

uint64_t hash_example(const Example& example) {
  const Hash hash = Sha256()
                        .add_bytes(view_bytes(example.token_ids))
                        .add_bytes(view_bytes(example.target_positions))
                        .finish_hash();
  return ByteReader(hash).read_value<uint64_t>();
}

}  // namespace

size_t count_step_tokens(const JobDescriptor& job) {
  return kExampleTokens * job.batch_size;
}

size_t count_packed_tokens(const JobDescriptor& job) {
  return job.is_private() ? std::min(kMaxPassTokens - kExampleTokens, count_round_tokens(job) / kMinStepCount)
                          : 0;
}

size_t count_sample_tokens(const JobDescriptor& job, double step_seconds) {
  const size_t example_count =
      std::max((kCohortSampleExamples + job.min_updates - 1) / job.min_updates, kMinSampleExamples);
  const size_t token_count =
      job.comparison ? count_round_tokens(job) / 4 : kExampleTokens * (job.is_private() ? 1 : example_count);
  if (job.round_seconds == 0 || !(step_seconds > 0)) return token_count;
  const double fitting_count =
      kMaxSampleTimeShare * job.round_seconds / step_seconds * count_step_tokens(job);
  return std::min<double>(token_count, std::max<double>(fitting_count, kExampleTokens));
}

Trainer::Trainer(JobDescriptor job, std::shared_ptr<const ModelFile> file, std::string_view template_json,
                 ChatSource& source, const ComputeControl& control, TrainingHistory history)
    : job_(std::move(job)),
      encoder_(file->load_tokenizer(), template_json, job_.max_length, file->get_config().vocabulary_size),
      model_(file, job_, control),
      dataset_(job_, encoder_, source, control),
      history_(std::move(history)) {}

// An exception then leaves no round, whose gradient would be undefined.
Trainer::Round Trainer::take_round() {
  check_input(round_.has_value(), "no round has been started");
  return *std::exchange(round_, std::nullopt);
}

std::vector<double> Trainer::compute_gradient(Round& round, Span<const Example> batch) const {
  const std::vector<float>& values = round.update_rule->get_working_copy();
  round.gradient.assign(values.size(), 0);
  return model_.accumulate_gradient(batch, round.block, values, round.gradient);
}

void Trainer::run_synthetic_step(size_t token_count) {
  Round round = take_round();
  const size_t max_length = std::min(kExampleTokens, encoder_.get_max_length());
  std::vector<Example> batch((token_count + max_length - 1) / max_length);
  for (size_t index = 0; index < batch.size(); ++index) {
    const size_t length = std::max<size_t>((token_count + index) / batch.size(), 2);
    for (size_t position = 0; position < length; ++position) {
      batch[index].token_ids.push_back(round.generator() % model_.get_vocabulary_size());
      if (2 * position >= length) batch[index].target_positions.push_back(position);
    }
  }
  compute_gradient(round, batch);
  round.update_rule->apply_gradient(round.gradient, 1);
}

void Trainer::refresh_chats(double unix_seconds) {
  round_.reset();
  dataset_.refresh_chats(unix_seconds, history_.frequent_openings);
}

bool Trainer::has_examples() {
  if (!job_.periods.empty()) return true;
  return job_.is_private() || job_.comparison ? dataset_.count_chats().replied > 0
                                              : dataset_.has_training_example();
}

std::vector<Example> Trainer::draw_held_out_sample(int round, size_t token_count) const {
  return dataset_.draw_held_out_examples(token_count + kExampleTokens, round);
}

std::optional<double> Trainer::compute_mean_loss(Span<const Example> examples) const {
  if (examples.empty()) return std::nullopt;
  const std::vector<double> losses = model_.compute_losses(examples);
  double sum = 0;
  for (size_t index = 0; index < examples.size(); ++index)
    sum += losses[index] / examples[index].target_positions.size();
  return sum / examples.size();
}

void Trainer::start_round(int block, uint64_t seed) {
  round_.reset();
  round_ = Round{block, create_update_rule(job_, model_, block), {}, std::mt19937_64(seed)};
  dataset_.start_round(seed);
}

// Returns batch_size examples, or in a private job as many as fill the tokens of a step.
std::vector<Example> Trainer::draw_batch(Round& round, size_t max_token_count) {
  const size_t step_tokens =
      std::max(std::min(count_packed_tokens(job_), max_token_count / 2), count_step_tokens(job_));
  std::vector<Example> batch;
  for (size_t token_count = 0;
       job_.is_private() ? token_count < step_tokens : batch.size() < size_t(job_.batch_size);) {
    if (!batch.empty() && token_count + kMinStepTokens > max_token_count) break;
    const std::optional<Example> example = dataset_.draw_example();
    if (!example) break;
    const std::vector<Example> windows =
        split_example(*example, std::max(max_token_count - token_count, kMinStepTokens));
    batch.push_back(windows[round.generator() % windows.size()]);
    token_count += batch.back().token_ids.size();
  }
  return batch;
}

size_t Trainer::train_step(size_t max_token_count) {
  Round round = take_round();
  const std::vector<Example> batch = draw_batch(round, max_token_count);
  size_t token_count = 0;
  if (!batch.empty()) {
    // The loss is a sum, so every token weighs the same. Both update rules ignore its scale.
    const std::vector<double> losses = compute_gradient(round, batch);
    for (size_t index = 0; index < batch.size(); ++index) {
      token_count += batch[index].token_ids.size();
      round.result.target_count += batch[index].target_positions.size();
      round.last_loss = losses[index] / batch[index].target_positions.size();
      if (round.result.example_count++ == 0) round.first_loss = round.last_loss;
    }
    const double loss_sum = std::accumulate(losses.begin(), losses.end(), 0.0);
    round.loss_sum += loss_sum;
    round.result.token_count += token_count;
    round.last_example = batch.back();
    round.update_rule->apply_gradient(round.gradient, job_.is_private()
                                                          ? double(token_count) / count_step_tokens(job_)
                                                          : limit_memorisation(round, batch, loss_sum));
  }
  round_ = std::move(round);
  return token_count;
}

// Returns the factor on the learning rate. It shrinks the steps on examples that have been drawn often, and
// whose loss is below the held-out loss, because Adam would memorise a few chats.
double Trainer::limit_memorisation(Round& round, Span<const Example> batch, double loss_sum) {
  const double slowness = std::max(kRelativeLearningRate * job_.weight_rms / job_.learning_rate, 1.0);
  const double full_draw_count =
      slowness * std::max(kFullDrawsPerClient * job_.clients_per_round, kMinFullDrawCount);
  double draw_share = 0, target_count = 0;
  for (const Example& example : batch) {
    draw_share += full_draw_count / ++history_.draw_counts[hash_example(example)] / batch.size();
    target_count += example.target_positions.size();
  }
  if (draw_share >= 1) return 1;
  if (!round.held_out_loss)
    round.held_out_loss =
        compute_mean_loss(dataset_.draw_held_out_examples(2 * kExampleTokens, round.generator()));
  const std::optional<double> held_out_loss = *round.held_out_loss;
  const double loss_share =
      held_out_loss ? std::min(1.0, loss_sum / (kMinLossRatio * *held_out_loss * target_count)) : 0;
  return std::max(std::pow(draw_share, kDrawExponent), std::pow(loss_share, kLossExponent));
}

RoundResult Trainer::finish_round() {
  Round round = take_round();
  RoundResult& result = round.result;
  result.delta = round.update_rule->compute_update();
  if (result.example_count == 0) return std::move(result);
  result.loss = round.loss_sum / result.target_count;
  // A step that is far too large raises the loss within the round, where the service would not see it. The
  // first comparison is free, but between two examples. The second confirms it on one.
  const double min_initial_loss = (round.last_loss - kMinDivergenceNats) / job_.divergence_factor;
  const auto is_finite = [](double value) { return std::isfinite(value); };
  if (!is_finite(*result.loss) || !std::all_of(result.delta.begin(), result.delta.end(), is_finite) ||
      (round.first_loss < min_initial_loss &&
       compute_mean_loss({&round.last_example, 1}) < min_initial_loss)) {
    result.loss = INFINITY;
    std::fill(result.delta.begin(), result.delta.end(), 0);
  }
  return std::move(result);
}

}  // namespace fedlap::sdk
