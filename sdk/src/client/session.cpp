#include "client/session.h"

namespace fedlap::sdk {
namespace {

constexpr uint64_t kMaxDescriptorSizeBytes = 16 << 20;
constexpr size_t kMaxOtherJobCount = 32;
constexpr double kDeliveryStallCount = 8, kMaxOutageStallCount = 30, kMaxFinishingSeconds = 3600,
                 kDeclinedSeconds = 3600;

}  // namespace

Session::Session(Environment& environment, Directory& directory, const JsonView& configuration)
    : context_(environment, directory), host_base_path_(configuration["base_model_path"].get_string_or()) {
  check_input(configuration["profile"].is_null() != configuration["bootstrap"].is_null(),
              "the configuration needs either a profile or a bootstrap");
  for (const std::string& key : configuration.list_keys()) {
    check_input(key == "profile" || key == "bootstrap" || key == "base_model_path" || key == "attributes",
                "the configuration has the unknown key ", key);
  }
  for (const std::string& key : configuration["attributes"].list_keys()) {
    check_input(key.rfind("fedlap_", 0) != 0, "the attribute ", key,
                " would claim a capability of the client");
    attributes_.add_member(key, configuration["attributes"][key].get_string());
  }
  if (configuration["profile"].is_null()) {
    enroller_.emplace(context_, configuration["bootstrap"]);
  } else {
    context_.profile = parse_profile(configuration["profile"]);
  }
}

// A descriptor that is absent or damaged is downloaded again, with the next reply that names it.
void Session::open_job(const std::string& job_id) {
  const Digest digest = context_.store.get_record().descriptor_digest;
  const std::optional<Bytes> descriptor =
      digest.empty() ? std::nullopt : context_.directory.read_file(format_blob_name(digest));
  if (!descriptor || compute_digest(*descriptor) != digest) return;
  if (job_.emplace(context_, view_text(*descriptor), job_id, host_base_path_).get_job_id().empty())
    job_.reset();
}

void Session::close_job(const Digest& next_descriptor_digest) {
  if (job_) {
    if (other_jobs_.size() == kMaxOtherJobCount) other_jobs_.erase(other_jobs_.begin());
    other_jobs_[job_->get_job_id()] = {
        context_.store.get_record().contributed_round_count,
        job_->is_declined() ? context_.environment.get_time() + kDeclinedSeconds : -INFINITY};
    job_.reset();
  }
  if (context_.store.get_record().descriptor_digest != next_descriptor_digest)
    context_.store.switch_job(next_descriptor_digest);
}

void Session::start_run(double task_seconds) {
  reply_time_ = context_.environment.get_time(), task_end_time_ = reply_time_ + task_seconds;
  enter_phase(Phase::kAsking);
  if (!job_) open_job("");
}

void Session::stop_run() {
  check_ins_.stop_check_ins();
  if (enroller_) enroller_->cancel_request();
  if (job_) job_->release_model(), job_->cancel_uploads();
  descriptor_download_.reset(), next_job_.reset();
}

void Session::enter_phase(Phase phase, double max_seconds) {
  if (std::exchange(phase_, phase) != phase || std::isinf(max_seconds))
    phase_end_time_ = context_.environment.get_time() + max_seconds;
  context_.environment.request_wake();
}

std::optional<double> Session::advance(bool is_available, double suspended_seconds) {
  Environment& environment = context_.environment;
  if (environment.is_due(task_end_time_)) return 0;
  if (enroller_ && enroller_->advance()) {
    // The new policy may permit a job that the old one did not.
    for (auto& [job_id, other_job] : other_jobs_) other_job.declined_until = -INFINITY;
    if (job_) job_->apply_profile();
  }
  if (context_.profile.token.empty()) {
    return enroller_->is_running()
               ? std::nullopt
               : std::optional(std::max(enroller_->get_retry_time() - environment.get_time(), 0.0));
  }
  if (std::optional<CheckInReply> reply = check_ins_.poll_reply()) {
    try {
      apply_reply(*reply);
      check_ins_.accept_reply(std::move(*reply));
    } catch (const Error& error) {
      if (error.code == ErrorCode::kStorage) throw;
      check_ins_.reject_reply(error.what());
    }
  }
  if (const std::optional<Error> refusal = check_ins_.take_refusal()) {
    if (!enroller_ || refusal->code != ErrorCode::kRefused) throw *refusal;
    enroller_->request_renewal();
  }
  if (next_job_) advance_job_change();
  if (job_ && phase_ != Phase::kAsking) {
    const bool is_training = phase_ == Phase::kInvited && !next_job_ && is_available;
    job_->advance(is_training                   ? JobActivity::kTraining
                  : phase_ == Phase::kFinishing ? JobActivity::kFinishing
                                                : JobActivity::kNone,
                  task_end_time_, suspended_seconds);
    if (job_->take_renewal_request() && enroller_) enroller_->request_renewal();
  }
  if (const std::optional<double> seconds = find_end_of_run(is_available)) return seconds;
  advance_check_ins(is_available);
  return std::nullopt;
}

void Session::apply_position(const Position& position) {
  const Position stored = context_.store.get_record().position.value_or(Position());
  if (!stored.cluster_id.empty() && !position.cluster_id.empty() &&
      stored.cluster_id != position.cluster_id) {
    close_job(""), other_jobs_.clear();
  }
  const auto list_fields = [](const Position& item) {
    return std::tie(item.cluster_id, item.lineage_id, item.epoch, item.sequence);
  };
  if (list_fields(position) != list_fields(stored)) context_.store.save_position(position);
}

void Session::apply_reply(const CheckInReply& reply) {
  Environment& environment = context_.environment;
  if (reply.position) apply_position(*reply.position);
  if (!reply.message.empty()) environment.report_warning(reply.message);
  const bool is_own_job =
      reply.job && job_ && reply.job->descriptor_digest == context_.store.get_record().descriptor_digest;
  const bool is_restored =
      is_own_job && reply.job->is_finished && reply.job->latest_version < job_->get_latest_version();
  // The manifests of a reply to a request about another job start at version 0.
  if (is_own_job && !is_restored && requested_descriptor_ == reply.job->descriptor_digest)
    job_->apply_reply(reply);
  reply_time_ = environment.get_time(), unanswered_run_count_ = 0;
  for (auto item = other_jobs_.begin(); item != other_jobs_.end();) {
    item =
        reply.is_invited || reply.open_job_ids.count(item->first) ? std::next(item) : other_jobs_.erase(item);
  }
  const bool is_other_job = reply.is_invited && reply.job && !is_own_job;
  if (!is_other_job || !next_job_ || next_job_->descriptor_digest != reply.job->descriptor_digest) {
    descriptor_download_.reset(), next_job_ = is_other_job ? reply.job : std::nullopt;
    job_change_time_ = reply_time_ + kDeliveryStallCount * reply.stall_timeout_seconds;
  }

  if (is_own_job && reply.job->is_finished && !is_restored)
    return context_.is_invited = true, enter_phase(Phase::kFinishing, kMaxFinishingSeconds);
  if (reply.is_invited && !is_restored) return context_.is_invited = true, enter_phase(Phase::kInvited);
  // Only a request with is_invited gets the end of a job.
  const ClientRecord& record = context_.store.get_record();
  const bool has_ended = job_ && (is_restored || !reply.open_job_ids.count(job_->get_job_id()));
  if (has_ended && !context_.is_invited && (record.contributed_round_count || !record.updates.empty()))
    return context_.is_invited = true, enter_phase(Phase::kAsking);
  if (has_ended) close_job("");
  context_.is_invited = false;
  enter_phase(Phase::kLeaving, kDeliveryStallCount * reply.stall_timeout_seconds);
}

void Session::advance_job_change() {
  const Digest digest = next_job_->descriptor_digest;
  if (job_ && !job_->has_delivered_updates() && !context_.environment.is_due(job_change_time_)) return;
  if (!descriptor_download_)
    descriptor_download_ = create_blob_download(context_, digest, kMaxDescriptorSizeBytes, false);
  if (!descriptor_download_->advance()) return;
  close_job(digest);
  open_job(next_job_->job_id);
  other_jobs_.erase(next_job_->job_id);
  context_.environment.report_event("job_opened", JsonObject().add_member("job_id", next_job_->job_id));
  descriptor_download_.reset(), next_job_.reset();
}

void Session::advance_check_ins(bool is_available) {
  const bool needs_manifests = job_ && !next_job_ && !job_->has_all_manifests();
  if (phase_ == Phase::kLeaving || (phase_ == Phase::kFinishing && !needs_manifests))
    return check_ins_.cancel_check_in();
  JsonObject body;
  std::string summary = is_available ? "" : "unavailable ";
  if (job_) {
    summary += job_->describe_job(body, is_available);
  } else {
    body.add_member("is_available", is_available);
  }
  // News replaces a held request.
  if (check_ins_.is_running() ? summary == summary_ : !check_ins_.can_start()) return;
  const CheckInReply& reply = context_.reply;
  const bool should_wait = phase_ == Phase::kInvited && summary == summary_ && !needs_manifests;
  const double wait_seconds =
      should_wait ? std::min(reply.next_announcement_seconds + reply.stall_timeout_seconds / 4, 1e7) : 0;
  JsonObject other_job_rounds;
  std::vector<std::string> declined_job_ids;
  for (const auto& [job_id, other_job] : other_jobs_) {
    other_job_rounds.add_member(job_id, other_job.contributed_round_count);
    if (context_.environment.get_time() < other_job.declined_until) declined_job_ids.push_back(job_id);
  }
  body.add_member("format_version", kJobFormat)
      .add_member("is_invited", context_.is_invited)
      .add_member("attributes", attributes_);
  body.add_member("state_tag", reply.state_tag).add_member("wait_seconds", wait_seconds);
  body.add_member("other_job_rounds", other_job_rounds).add_member("declined_job_ids", declined_job_ids);
  body.add_member("upload_bytes_per_second", context_.upload_rate.get_rate())
      .add_member("download_bytes_per_second", context_.download_rate.get_rate());
  if (const double seconds = task_end_time_ - context_.environment.get_time(); seconds <= 1e7)
    body.add_member("task_end_seconds", std::max(seconds, 0.0));
  summary_ = summary, requested_descriptor_ = job_ ? context_.store.get_record().descriptor_digest : "";
  check_ins_.start_check_in(body.get_text(), wait_seconds, !context_.is_invited);
}

std::optional<double> Session::find_end_of_run(bool is_available) {
  Environment& environment = context_.environment;
  if (phase_ == Phase::kFinishing &&
      (job_->has_last_version() || job_->is_declined() || environment.is_due(phase_end_time_))) {
    environment.report_event("job_ended", JsonObject()
                                              .add_member("job_id", job_->get_job_id())
                                              .add_member("version", job_->get_latest_version())
                                              .add_member("is_installed", job_->has_last_version()));
    close_job(""), context_.is_invited = false;
    enter_phase(Phase::kLeaving);
  }
  if (!is_available && (phase_ == Phase::kFinishing || phase_ == Phase::kLeaving))
    return context_.reply.retry_after_seconds;
  if (enroller_ && enroller_->is_running() && is_available) return std::nullopt;
  if (phase_ == Phase::kLeaving &&
      (!job_ || job_->has_delivered_updates() || environment.is_due(phase_end_time_))) {
    return std::max(reply_time_ + context_.reply.retry_after_seconds - environment.get_time(), 0.0);
  }
  const double max_outage_seconds = phase_ == Phase::kAsking || !is_available
                                        ? 0
                                        : kMaxOutageStallCount * context_.reply.stall_timeout_seconds;
  if (check_ins_.count_outages() && !check_ins_.is_running() &&
      environment.get_time() >= reply_time_ + max_outage_seconds) {
    return std::max(check_ins_.get_retry_time() - environment.get_time(),
                    compute_backoff(++unanswered_run_count_, 1, 1800) * environment.draw_jitter());
  }
  return std::nullopt;
}

}  // namespace fedlap::sdk
