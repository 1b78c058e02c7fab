#include "client/engine_learner.h"

#include <numeric>

#include "codec/stripes.h"
#include "crypto/keystream.h"

namespace fedlap::sdk {
namespace {

// A step that is shorter than this is measured several times, and the shortest time counts.
constexpr double kMinMeasurementSeconds = 0.5;
constexpr int kMaxMeasurementCount = 5;

}  // namespace

void EngineLearner::apply_resources() {
  control_.thread_count = resources_.thread_count.load(),
  control_.memory_bytes = resources_.memory_bytes.load();
}

// Jobs with one account and the same periods continue one another.
std::string EngineLearner::get_history_name() const {
  std::string key = job_->is_private() ? job_->masking->guarantee->account : job_->job_id;
  for (const Period& period : job_->periods) key += " " + period.name;
  return "history-" + compute_digest(view_bytes(key));
}

LoadResult EngineLearner::load_model(const std::vector<BlockRevision>& blocks, double unix_seconds) {
  apply_resources();
  TrainingHistory history;
  try {
    if (const auto bytes = directory_.read_checked_file(get_history_name())) history = decode_history(*bytes);
  } catch (const Error&) {  // Without it, a chat may move between training and evaluation.
  }
  saved_history_ = encode_history(history);
  trainer_.emplace(*job_, std::make_shared<const ModelFile>(files_.base_path),
                   view_text(MappedFile(files_.template_path).get_bytes()), chats_, control_,
                   std::move(history));
  checksums_.resize(blocks.size());
  const double start_time = environment_.get_time();
  for (size_t block = 0; block < blocks.size(); ++block) set_block(block, blocks[block], true);
  speed_.set_block_seconds = (environment_.get_time() - start_time) / blocks.size();
  // The backward pass ends at the trained block, so the time is linear in its index.
  const size_t pass_tokens = std::max(count_step_tokens(*job_), count_packed_tokens(*job_));
  const double last_seconds = measure_step(blocks.size() - 1, pass_tokens),
               first_seconds = std::max(measure_step(0, pass_tokens), last_seconds);
  speed_.single_step_seconds = pass_tokens > count_step_tokens(*job_)
                                   ? std::max(measure_step(0, count_step_tokens(*job_)), first_seconds)
                                   : first_seconds;
  for (size_t block = 0; block < blocks.size(); ++block) {
    speed_.step_seconds.push_back(first_seconds + (last_seconds - first_seconds) * block /
                                                      std::max<size_t>(blocks.size() - 1, 1));
  }
  speed_.evaluation_seconds = speed_.single_step_seconds *
                              (count_sample_tokens(*job_, first_seconds) + kExampleTokens) /
                              count_step_tokens(*job_);
  if (job_->is_private()) return {speed_, true};
  trainer_->refresh_chats(unix_seconds);
  return {speed_, trainer_->has_examples()};
}

// Returns the seconds for the nominal tokens of one step, in a pass of token_count tokens.
double EngineLearner::measure_step(int block, size_t token_count) {
  token_count = std::min(token_count, kMaxPassTokens);
  double min_seconds = INFINITY, total_seconds = 0;
  for (int count = 0; count < kMaxMeasurementCount && total_seconds < kMinMeasurementSeconds; ++count) {
    trainer_->start_round(block, count);
    const double start_time = environment_.get_time();
    trainer_->run_synthetic_step(token_count);
    const double seconds = environment_.get_time() - start_time;
    min_seconds = std::min(min_seconds, seconds), total_seconds += seconds;
  }
  return std::max(min_seconds, 1e-4) * count_step_tokens(*job_) / token_count;
}

void EngineLearner::set_block(int block, const BlockRevision& revision, bool should_verify) {
  if (checksums_[block] == revision.checksum) return;
  checksums_[block].clear();
  StoredBlock stored;
  if (const auto& file = revision.stored.file) {
    stored = {count_stored_stripes(*job_),
              {nullptr, file->get_descriptor(), 0, int64_t(view_bytes(revision.stored.values).size())},
              file};
  }
  trainer_->get_model().set_block(block, stored);
  if (should_verify && trainer_->get_model().compute_checksum(block) != revision.checksum) {
    throw_error(ErrorCode::kIntegrity, "block ", block, " of the loaded model differs from its checksum");
  }
  checksums_[block] = revision.checksum;
}

void EngineLearner::set_provisional_block(int block, const BlockRevision& revision) {
  const Masking& masking = *job_->masking;
  const double square =
      std::inner_product(previous_delta_.begin(), previous_delta_.end(), previous_delta_.begin(), 0.0,
                         std::plus(), [](double left, double right) { return left * right; });
  if (!(square > 0)) return;
  const double clip_factor =
      std::min(masking.clip_level * masking.scale / std::sqrt(square / previous_delta_.size()), 1.0);
  const float rate = std::min(job_->server_learning_rate * masking.rate_factor, 1.0) * clip_factor;
  const std::vector<float> trained_values = trainer_->get_model().read_trained_values(block);
  const int stripe_count = revision.stored.file ? count_stored_stripes(*job_) : masking.max_stripes;
  const size_t parameter_count = job_->blocks[block].parameter_count;
  const auto values =
      std::make_shared<std::vector<uint16_t>>(revision.stored.values.begin(), revision.stored.values.end());
  values->resize(count_values(parameter_count, stripe_count));
  size_t stored_index = 0, trained_index = 0;
  visit_runs(0, parameter_count, stripe_count, [&](size_t, size_t count, int stripe) {
    for (size_t index = 0; stripe < masking.max_stripes && index < count; ++index, ++trained_index) {
      (*values)[stored_index + index] = round_to_16_bits(
          trained_values[trained_index] + rate * previous_delta_[trained_index], job_->block_type);
    }
    stored_index += count;
  });
  checksums_[block].clear();
  trainer_->get_model().set_block(
      block, {stripe_count, {values->data(), -1, 0, int64_t(view_bytes(*values).size())}, values});
}

std::optional<double> EngineLearner::compare_reference(const RoundPlan& plan) {
  const std::vector<Example> sample =
      trainer_->draw_held_out_sample(plan.round, count_sample_tokens(*job_, speed_.step_seconds[0]));
  const std::optional<double> loss = trainer_->compute_mean_loss(sample);
  if (!loss || !std::isfinite(*loss)) return loss;
  for (const auto& [block, revision] : *plan.reference_blocks) set_block(block, revision, false);
  const double reference_loss = *trainer_->compute_mean_loss(sample);
  for (const auto& [block, revision] : *plan.reference_blocks) set_block(block, plan.blocks[block], false);
  return std::isfinite(reference_loss) ? std::optional(*loss - reference_loss) : std::nullopt;
}

RoundOutput EngineLearner::train_block(const RoundPlan& plan) {
  const int block = job_->get_block(plan.round);
  RoundOutput output;
  trainer_->start_round(block, ByteReader(draw_seed()).read_value<uint64_t>());
  double token_seconds = speed_.step_seconds[block] / count_step_tokens(*job_);
  // Chats fill a private round's time, in steps of any size.
  while (job_->is_private() || output.step_count < size_t(plan.step_count)) {
    apply_resources();
    const double start_time = environment_.get_time();
    // The first step may end one step late, within the round's grace.
    const double stop_time = plan.stop_time + (output.step_count ? 0 : speed_.step_seconds[block]);
    const double max_token_count = std::min((stop_time - start_time) / token_seconds, 1e9);
    if (max_token_count < kExampleTokens / 2 && output.step_count) break;
    // Without noise, a few tokens would move the block as far as a whole step.
    const size_t min_token_count = job_->is_private() ? kMinStepTokens : count_step_tokens(*job_);
    const size_t token_count = trainer_->train_step(std::max<double>(max_token_count, min_token_count));
    if ((output.has_used_all_examples = token_count == 0)) break;
    token_seconds = std::max(environment_.get_time() - start_time, 1e-6) / token_count;
    ++output.step_count;
  }
  RoundResult result = trainer_->finish_round();
  output.loss = result.loss, output.token_count = result.token_count,
  output.target_count = result.target_count;
  if (output.step_count) output.delta = std::move(result.delta);
  return output;
}

RoundOutput EngineLearner::run_round(const RoundPlan& plan) try {
  control_.check_cancellation();
  // The time of a private round may have passed behind a slow call. Any other round awaits its result.
  if (job_->is_private() && plan.stop_time + speed_.step_seconds[0] < environment_.get_time()) return {};
  apply_resources();
  for (size_t block = 0; block < plan.blocks.size(); ++block) set_block(block, plan.blocks[block], true);
  trainer_->refresh_chats(plan.unix_seconds);
  const std::optional<double> difference = plan.reference_blocks ? compare_reference(plan) : std::nullopt;
  RoundOutput output;
  if (!job_->comparison) {
    if (job_->has_overlap && plan.round > 1 && previous_round_ == plan.round - 1 && job_->blocks.size() > 1) {
      set_provisional_block(job_->get_block(previous_round_), plan.blocks[job_->get_block(previous_round_)]);
    }
    output = train_block(plan);
    previous_round_ = plan.round, previous_delta_ = output.delta;
  }
  output.loss_difference = difference;
  const ChatCounts counts = trainer_->count_chats();
  output.invalid_chat_count = counts.invalid,
  output.incomplete_segment_count = counts.incomplete_segment_count;
  return output;
} catch (...) {
  std::fill(checksums_.begin(), checksums_.end(), "");
  throw;
}

void EngineLearner::prepare_round(double unix_seconds) {
  control_.check_cancellation();
  // The first parse is slow, and would take the time of a private round.
  if (!std::exchange(has_read_chats_, true) && job_->is_private()) trainer_->refresh_chats(unix_seconds);
  const Bytes bytes = encode_history(trainer_->get_history());
  if (bytes != saved_history_) directory_.write_checked_file(get_history_name(), bytes);
  saved_history_ = bytes;
}

}  // namespace fedlap::sdk
