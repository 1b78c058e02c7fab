#include "client/job_session.h"

namespace fedlap::sdk {
namespace {

constexpr double kExampleRetrySeconds = 3600;

std::optional<JsonObject> describe_pace(const std::optional<Pace>& pace) {
  if (!pace) return std::nullopt;
  return JsonObject()
      .add_member("round", pace->round)
      .add_member("train_seconds", std::min(pace->train_seconds, 1e7))
      .add_member("delay_seconds", std::min(pace->delay_seconds, 1e7));
}

}  // namespace

JobSession::JobSession(Context& context, std::string_view descriptor_text, std::string job_id,
                       std::string host_base_path)
    : context_(context),
      job_id_(std::move(job_id)),
      host_base_path_(std::move(host_base_path)),
      uploads_(context) {
  try {
    job_ = std::make_shared<const JobDescriptor>(parse_descriptor(descriptor_text));
  } catch (const Error& error) {
    violation_ = error.what();
    return;
  }
  job_id_ = job_->job_id;
  context.store.load_manifests(chain_.emplace(*job_));
  apply_profile();
}

void JobSession::apply_profile() {
  if (!job_) return;
  if ((violation_ = find_violation(*job_, context_.profile.policy))) {
    release_model();
  } else if (job_->is_private()) {
    const std::string cluster_id = context_.store.get_record().position.value_or(Position()).cluster_id;
    budget_.emplace(*job_, context_.profile.policy, cluster_id, context_.store.get_ledger());
  }
}

void JobSession::apply_reply(const CheckInReply& reply) {
  if (!chain_) return;
  const JobAnnouncement& announcement = reply.job.value();
  check_input(announcement.latest_version >= chain_->get_latest_version(),
              "the reply is behind an earlier version");
  context_.store.append_manifests(*chain_, announcement.manifests);
  announced_version_ = announcement.latest_version;
  assignments_.clear();
  if (chain_->get_latest_version() < announced_version_) return;
  check_input(chain_->get_digest(announced_version_) == announcement.latest_digest,
              "the reply has a different history");
  for (const auto& [round, assignment] : reply.assignments) {
    check_input(
        round <= job_->rounds && chain_->get_digest(job_->get_base_version(round)) == assignment.base_digest,
        "the assignment of round ", round, " has another base");
    if (round > announced_version_) assignments_[round] = assignment;
  }
}

void JobSession::advance(JobActivity activity, double task_end_time, double suspended_seconds) {
  Environment& environment = context_.environment;
  activity_ = activity;
  if (activity != JobActivity::kTraining) assignments_.clear();
  if (environment.get_time() >= retry_time_) failure_.reset(), has_examples_ = true;
  try {
    advance_parts(task_end_time, suspended_seconds);
  } catch (const std::exception& error) {
    release_model(), uploads_.cancel_requests();
    environment.report_warning(error.what());
    environment.request_wake();
    retry_time_ = environment.get_time() + compute_backoff(++failure_count_, 1, 3600);
    failure_ = error.what();
  }
}

void JobSession::advance_parts(double task_end_time, double suspended_seconds) {
  if (failure_ || violation_) return;
  const int committed_round = activity_ == JobActivity::kFinishing ? job_->rounds : get_latest_version();
  uploads_.advance(committed_round);
  if (std::exchange(uploads_.should_verify_model, false))
    throw_error(ErrorCode::kIntegrity, "the model is verified again after an invalid update");
  if (activity_ == JobActivity::kNone || get_latest_version() < 0 || is_declined()) return release_model();

  if (!sync_) sync_.emplace(context_, job_, *chain_, host_base_path_);
  sync_->advance(assignments_, activity_ == JobActivity::kTraining);
  if (activity_ != JobActivity::kTraining) return rounds_.reset();
  if (!rounds_) rounds_.emplace(context_, job_, *chain_, *sync_, budget_ ? &*budget_ : nullptr);
  for (const int round : std::exchange(uploads_.repeatable_rounds, {})) rounds_->forget_round(round);
  std::map<int, Assignment> assignments = assignments_;
  for (auto& [round, assignment] : assignments)
    assignment.deadline = std::min(assignment.deadline, task_end_time);
  rounds_->advance(assignments, uploads_.permits_round(committed_round), suspended_seconds);
  if (rounds_->get_finished_pace()) failure_count_ = 0;
  if (!rounds_->has_examples())
    has_examples_ = false, retry_time_ = context_.environment.get_time() + kExampleRetrySeconds;
}

void JobSession::release_model() {
  rounds_.reset(), sync_.reset();
}

bool JobSession::has_last_version() const {
  return has_all_manifests() && sync_ && sync_->has_version(get_latest_version()) &&
         context_.store.get_record().updates.empty();
}

std::optional<JobSession::Refusal> JobSession::find_refusal() const {
  if (violation_) return Refusal{"policy", *violation_};
  if (failure_) return Refusal{"load_error", *failure_};
  if (uploads_.is_budget_refused)
    return Refusal{"policy", "another update would exceed the privacy budget, by the key holders' count"};
  if (!budget_ || budget_->count_remaining_rounds() > 0) return std::nullopt;
  // A refusal ends the invitation. So it waits until a round needs another client, and the paid ones are
  // committed.
  bool is_due = !context_.is_invited,
       has_work = rounds_ && (!rounds_->is_idle() || !context_.store.get_record().updates.empty());
  for (const auto& [round, assignment] : assignments_) {
    is_due |= !budget_->can_afford(round);
    has_work |= budget_->can_afford(round) && !(rounds_ && rounds_->is_trained(round));
  }
  if (is_due && !has_work) return Refusal{"policy", "another update would exceed the privacy budget"};
  return std::nullopt;
}

JsonObject JobSession::describe_budget() const {
  JsonObject report;
  if (uploads_.is_budget_refused) return report.add_member("remaining_cost", 0);
  std::vector<int> paid_rounds;
  for (const auto& [round, cost] : budget_->get_round_costs()) paid_rounds.push_back(round);
  paid_rounds.erase(paid_rounds.begin(), paid_rounds.end() - std::min<size_t>(paid_rounds.size(), 2));
  report.add_member("remaining_cost", budget_->compute_remaining_cost())
      .add_member("remaining_rounds", budget_->count_remaining_rounds());
  report.add_member("paid_rounds", paid_rounds).add_member("spent_cost", budget_->compute_account_cost());
  if (std::isfinite(context_.profile.policy.total_epsilon))
    report.add_member("spent_total_cost", budget_->compute_total_cost());
  return report;
}

std::string JobSession::describe_job(JsonObject& check_in, bool is_available) {
  const std::optional<Refusal> refusal = find_refusal();
  const bool is_loaded = rounds_ && rounds_->is_loaded();
  const uint64_t missing_bytes = sync_ ? sync_->count_missing_bytes() : 0;
  check_in.add_member("job_id", job_id_).add_member("manifest_version", get_latest_version());
  if (sync_) check_in.add_member(is_loaded ? "pending_bytes" : "loading_bytes", missing_bytes);
  check_in.add_member("is_available", is_available && !is_declined())
      .add_member("has_examples", has_examples_);
  if (refusal)
    check_in.add_member("refusal", JsonObject()
                                       .add_member("reason", refusal->reason)
                                       .add_member("message", refusal->message.substr(0, 400)));
  check_in.add_member("is_credential_refused", uploads_.is_credential_refused());
  check_in.add_member("contributed_rounds", context_.store.get_record().contributed_round_count);
  if (budget_ && !violation_) check_in.add_member("budget", describe_budget());
  if (rounds_)
    check_in.add_member("pace", describe_pace(rounds_->get_pace()))
        .add_member("finished_pace", describe_pace(rounds_->get_finished_pace()));
  const bool is_ready = is_loaded && (missing_bytes == 0 || !assignments_.empty());
  return context_.store.get_record().descriptor_digest + (is_declined() ? " declined" : "") +
         (is_loaded ? " loaded" : "") + (is_ready ? " ready" : "") +
         (rounds_ && rounds_->get_pace() ? " paced" : "");
}

}  // namespace fedlap::sdk
