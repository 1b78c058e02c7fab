#include "client/rounds.h"

#include "codec/stripes.h"
#include "masking/quantiser.h"
#include "protocol/evaluation.h"
#include "training/trainer.h"

namespace fedlap::sdk {
namespace {

constexpr double kMarginSeconds = 0.05;  // For the scheduler of the operating system.
constexpr double kGraceStepCount = 1.5, kEncodingMargin = 3, kUploadMargin = 1.4;
constexpr double kMinComparisonSeconds = 3;  // An evaluation job has one round, and a late result wastes it.
constexpr double kMaxSuspendedShare = 0.8, kNegligibleRoundShare = 0.03;
constexpr double kMaxSkippedRoundCount = 3;
constexpr double kDefaultUploadRate = 125000;

// Encodes a random delta of the largest block. For a private job it adds the quantiser's longest search,
// so that no delta delays the upload.
double measure_encoding(Environment& environment, const JobDescriptor& job, const std::string& credential) {
  const auto count_parameters = [&](int round) { return job.blocks[job.get_block(round)].parameter_count; };
  int round = 1;
  for (int other = 2; other <= job.rounds; ++other)
    round = count_parameters(other) > count_parameters(round) ? other : round;
  std::vector<float> delta(count_values(count_parameters(round), job.masking->max_stripes));
  std::generate(delta.begin(), delta.end(),
                [generator = std::minstd_rand()]() mutable { return generator() * 0x1p-30f - 1; });
  const double start_time = environment.get_time();
  encode_update(job, {round, job.masking->max_stripes, 16, kFullNormFactor, job.digest}, delta, {},
                credential);
  const double encoding_seconds = environment.get_time() - start_time;
  if (!job.is_private()) return encoding_seconds;
  // Zeros are rounded exactly once.
  std::fill(delta.begin(), delta.end(), 0);
  const int stripe_count = job.masking->max_stripes;
  std::vector<uint32_t> levels(count_padded_values(count_parameters(round), stripe_count));
  const double rounding_start_time = environment.get_time();
  quantise_delta(delta, count_parameters(round), stripe_count, stripe_count, {1, 1, 1}, levels);
  return encoding_seconds + kMaxSearchCount * (environment.get_time() - rounding_start_time);
}

}  // namespace

Rounds::Rounds(Context& context, std::shared_ptr<const JobDescriptor> job, const ManifestChain& chain,
               ModelSync& sync, Budget* budget)
    : context_(context),
      job_(std::move(job)),
      chain_(chain),
      sync_(sync),
      budget_(budget),
      learner_worker_(context.environment.create_worker()),
      encoder_worker_(context.environment.create_worker()) {
  encoder_measurement_ = encoder_worker_->start_task(
      [&environment = context.environment, job = job_, credential = context.profile.policy.credential] {
        return measure_encoding(environment, *job, credential);
      });
}

Rounds::~Rounds() {
  if (learner_) learner_->cancel_calls();
}

void Rounds::advance_load() {
  if (has_finished(encoder_measurement_))
    encoding_seconds_ = kEncodingMargin * encoder_measurement_.get() + kMarginSeconds;
  if (!learner_ && !encoder_measurement_.valid() && sync_.has_version(chain_.get_latest_version())) {
    learner_ = context_.environment.create_learner(job_, sync_.get_files());
    loading_ = learner_worker_->start_task([learner = learner_,
                                            blocks = sync_.open_version(chain_.get_latest_version()),
                                            unix_seconds = context_.environment.get_unix_time()] {
      return learner->load_model(blocks, unix_seconds);
    });
  }
  if (!has_finished(loading_)) return;
  load_ = loading_.get();
  context_.environment.report_event("model_loaded");
  prepare_round();
}

void Rounds::prepare_round() {
  learner_worker_->start_task([learner = learner_, unix_seconds = context_.environment.get_unix_time()] {
    learner->prepare_round(unix_seconds);
  });
}

void Rounds::advance(const std::map<int, Assignment>& assignments, bool may_start, double suspended_seconds) {
  if (!load_) advance_load();
  const double now = context_.environment.get_time();
  for (auto round = rounds_.begin(); round != rounds_.end();) {
    const auto assignment = assignments.find(round->assignment.round);
    const bool is_assigned = assignment != assignments.end();
    if (is_assigned) round->assignment = assignment->second;
    if (round->phase == Phase::kTraining) round->suspended_seconds += suspended_seconds;
    if (round->phase != Phase::kTraining && suspended_seconds > 0) round->end_time += suspended_seconds;
    const bool is_running = (is_assigned || round->phase == Phase::kEncoding) && advance_round(*round);
    if (!is_running) round->plan->stop_time = now, context_.environment.request_wake();
    round = is_running ? std::next(round) : rounds_.erase(round);
  }
  if (assignments.empty()) first_skip_time_ = INFINITY;
  const bool is_training = !rounds_.empty() && rounds_.back().phase == Phase::kTraining;
  if (may_start && load_ && load_->has_examples && !is_training) start_next_round(assignments);
}

bool Rounds::is_trained(int round) const {
  const std::vector<PendingUpdate>& updates = context_.store.get_record().updates;
  return trained_rounds_.count(round) ||
         std::any_of(updates.begin(), updates.end(),
                     [&](const PendingUpdate& update) { return update.round == round; }) ||
         std::any_of(rounds_.begin(), rounds_.end(),
                     [&](const Round& item) { return item.assignment.round == round; });
}

void Rounds::start_next_round(const std::map<int, Assignment>& assignments) {
  const auto is_unpaid = [&](int round) { return !budget_->get_round_costs().count(round); };
  for (const auto& [round, assignment] : assignments) {
    if (is_trained(round)) continue;
    if (budget_) {
      const int promised_count = std::count_if(rounds_.begin(), rounds_.end(), [&](const Round& item) {
        return is_unpaid(item.assignment.round);
      });
      if (!budget_->can_afford(round) ||
          (is_unpaid(round) && budget_->count_remaining_rounds() <= promised_count))
        continue;
    }
    if (!sync_.can_start_round(round)) return;
    // The lead is for the correction, the provisional block and an evaluation.
    auto reference_blocks = sync_.open_reference(round);
    const LearnerSpeed& speed = load_->speed;
    const double lead_seconds =
        2 * speed.set_block_seconds +
        (reference_blocks ? speed.evaluation_seconds + 2 * reference_blocks->size() * speed.set_block_seconds
                          : 0);
    const double now = context_.environment.get_time(),
                 step_seconds = speed.step_seconds[job_->get_block(round)];
    first_skip_time_ = std::min(first_skip_time_, now);
    // Only a round corrects a wrong estimate, and the job may be waiting for this client.
    const double round_seconds = lead_seconds +
                                 job_->local_steps * compute_step_seconds(round, lead_seconds) +
                                 estimate_upload_seconds(round, job_->masking->min_stripes);
    const bool has_waited =
        now > first_skip_time_ + kMaxSkippedRoundCount * round_seconds && now < assignment.deadline;
    if (has_waited || now + lead_seconds + step_seconds <= compute_stop_time(assignment)) {
      return start_round(assignment, std::move(reference_blocks), lead_seconds);
    }
  }
}

void Rounds::start_round(const Assignment& assignment,
                         std::optional<std::map<int, BlockRevision>> reference_blocks, double lead_seconds) {
  const auto plan = std::make_shared<RoundPlan>();
  plan->round = assignment.round, plan->step_count = std::min(assignment.step_count, job_->local_steps);
  plan->unix_seconds = context_.environment.get_unix_time();
  plan->blocks = sync_.open_version(job_->get_base_version(assignment.round)),
  plan->reference_blocks = std::move(reference_blocks);
  const double step_seconds = compute_step_seconds(assignment.round, lead_seconds);
  Round& round = rounds_.emplace_back(
      Round{assignment, plan, {}, context_.environment.get_time(), lead_seconds, step_seconds});
  advance_round(round);  // It sets the stop time.
  round.output =
      learner_worker_->start_task([learner = learner_, plan] { return learner->run_round(*plan); });
  prepare_round();
  const double train_seconds = finished_pace_ && !budget_ ? finished_pace_->train_seconds
                                                          : lead_seconds + job_->local_steps * step_seconds;
  pace_ = {assignment.round, train_seconds,
           budget_ ? compute_grace_seconds() + encoding_seconds_ : encoding_seconds_};
  first_skip_time_ = INFINITY;
}

// Returns whether the round continues.
bool Rounds::advance_round(Round& round) {
  Environment& environment = context_.environment;
  const int number = round.assignment.round;
  if (round.phase == Phase::kTraining) {
    const double steps_start_time = round.start_time + round.lead_seconds;
    const bool has_schedule = budget_ || job_->round_seconds > 0;
    const double max_seconds = has_schedule ? round.plan->step_count * round.step_seconds : INFINITY;
    const double min_seconds = std::min(load_->speed.step_seconds[job_->get_block(number)], max_seconds);
    const double seconds =
        job_->comparison
            ? max_seconds
            : std::clamp(compute_stop_time(round.assignment) - steps_start_time, min_seconds, max_seconds);
    round.plan->stop_time = round.end_time = steps_start_time + seconds,
    round.allowed_step_count = seconds / round.step_seconds;
    if (budget_ ? !environment.is_due(round.end_time) : !has_finished(round.output)) return true;
    // Its update would spend budget on almost no chats.
    if (budget_ && round.suspended_seconds > kMaxSuspendedShare * (environment.get_time() - round.start_time))
      return false;
    round.phase = Phase::kFinishing, round.end_time = environment.get_time() + compute_grace_seconds();
  }
  if (round.phase == Phase::kFinishing)
    return (budget_ && !environment.is_due(round.end_time)) || start_encoding(round);
  if ((budget_ && !environment.is_due(round.end_time)) || !has_finished(round.update)) return true;
  const EncodedUpdate update = round.update.get();
  context_.store.add_update(
      *job_,
      {number, job_->get_block(number), update.digest, round.assignment.ticket, round.credential_digest},
      update.bytes);
  return false;
}

RoundOutput Rounds::collect_output(Round& round) {
  if (!budget_) return round.output.get();
  try {
    check_input(has_finished(round.output), "the result is late");
    return round.output.get();
  } catch (const std::exception& error) {
    context_.environment.report_warning("round " + std::to_string(round.assignment.round) +
                                        " sends zeros: " + error.what());
    return {};
  }
}

Statistics Rounds::create_statistics(int round, const RoundOutput& output) {
  const double round_tokens = double(job_->local_steps) * count_step_tokens(*job_),
               token_share = output.token_count / round_tokens;
  Statistics statistics{output.loss, std::nullopt,
                        budget_ ? token_share : double(output.step_count) / job_->local_steps, token_share,
                        2 * output.target_count / round_tokens};
  if (output.loss_difference) differences_[round] = *output.loss_difference;
  const std::optional<Evaluation> evaluation = find_reported_evaluation(*job_, round);
  if (evaluation && differences_.count(evaluation->round))
    statistics.difference_per_clip = differences_[evaluation->round] / evaluation->clip_nats;
  return statistics;
}

// Returns whether the round gives an update.
bool Rounds::start_encoding(Round& round) {
  Environment& environment = context_.environment;
  const Assignment& assignment = round.assignment;
  RoundOutput output = collect_output(round);
  trained_rounds_.insert(assignment.round);
  const double step_count = budget_                                            ? round.allowed_step_count
                            : output.has_used_all_examples || job_->comparison ? job_->local_steps
                                                                               : output.step_count;
  finished_pace_ = pace_;
  if (!budget_ && job_->round_seconds == 0 && output.step_count) {
    const double step_seconds =
        std::max(environment.get_time() - round.start_time - round.lead_seconds, 1e-3) / output.step_count;
    finished_pace_->train_seconds = pace_->train_seconds =
        round.lead_seconds + job_->local_steps * step_seconds;
  }
  if (budget_ ? !budget_->can_afford(assignment.round) : !output.loss && !job_->comparison) return false;

  const int today = convert_unix_time_to_day(std::max(environment.get_unix_time(), round.plan->unix_seconds));
  const uint32_t norm_factor =
      budget_ ? context_.store.charge_round(*budget_, assignment.round, today) : kFullNormFactor;
  // The upload must end in time, and before the next one. Saving very little time is not worth a stripe.
  const double upload_seconds =
      std::max(std::min(assignment.deadline - environment.get_time() - encoding_seconds_,
                        std::max(assignment.transfer_seconds, pace_->train_seconds)),
               estimate_upload_seconds(assignment.round, job_->masking->min_stripes) +
                   kNegligibleRoundShare * pace_->train_seconds + kMarginSeconds);
  const UpdateHeader header{assignment.round, choose_stripe_count(assignment, upload_seconds),
                            int(std::clamp(std::round(16 * step_count / job_->local_steps), 1.0, 16.0)),
                            norm_factor, assignment.base_digest};
  const std::string& credential = context_.profile.policy.credential;
  round.credential_digest = compute_digest(view_bytes(credential));
  round.phase = Phase::kEncoding, round.end_time = environment.get_time() + encoding_seconds_;
  const Statistics statistics = create_statistics(assignment.round, output);
  environment.report_event("round_trained",
                           JsonObject()
                               .add_member("round", assignment.round)
                               .add_member("token_count", output.token_count)
                               .add_member("invalid_chat_count", output.invalid_chat_count)
                               .add_member("incomplete_segment_count", output.incomplete_segment_count)
                               .add_member("loss", output.loss)
                               .add_member("loss_difference", output.loss_difference));
  round.update = encoder_worker_->start_task(
      [job = job_, header, delta = std::move(output.delta), statistics, credential] {
        return encode_update(*job, header, delta, statistics, credential);
      });
  environment.request_wake();
  return true;
}

double Rounds::compute_step_seconds(int round, double lead_seconds) const {
  const double measured_seconds = load_->speed.step_seconds[job_->get_block(round)];
  if (job_->comparison) return std::max(measured_seconds, kMinComparisonSeconds / job_->local_steps);
  return job_->round_seconds > 0
             ? std::max(job_->round_seconds - lead_seconds, measured_seconds) / job_->local_steps
             : measured_seconds;
}

double Rounds::compute_grace_seconds() const {
  return budget_ ? kGraceStepCount * load_->speed.single_step_seconds + kMarginSeconds : 0;
}

// A slow processor gains no steps from a smaller update, so it reserves the time of one that fills
// transfer_seconds.
double Rounds::compute_stop_time(const Assignment& assignment) const {
  const int stripe_count = choose_stripe_count(
      assignment, std::isinf(assignment.transfer_seconds) ? 0 : assignment.transfer_seconds);
  return assignment.deadline - estimate_upload_seconds(assignment.round, stripe_count) - encoding_seconds_ -
         compute_grace_seconds() - kMarginSeconds;
}

double Rounds::estimate_upload_seconds(int round, int stripe_count) const {
  const double unmeasured_rate = context_.reply.fleet_upload_rate.value_or(
                                     context_.download_rate.get_rate().value_or(2 * kDefaultUploadRate)) /
                                 2;
  return kUploadMargin * compute_update_size(*job_, round, stripe_count) /
         context_.upload_rate.get_rate().value_or(unmeasured_rate);
}

int Rounds::choose_stripe_count(const Assignment& assignment, double upload_seconds) const {
  int stripe_count =
      std::clamp(assignment.max_stripes, job_->masking->min_stripes, job_->masking->max_stripes);
  while (stripe_count > job_->masking->min_stripes &&
         estimate_upload_seconds(assignment.round, stripe_count) > upload_seconds)
    --stripe_count;
  return stripe_count;
}

}  // namespace fedlap::sdk
