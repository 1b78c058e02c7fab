// The client's part in its current job: whether it may take part, and its model and rounds while it does.
#pragma once

#include "client/rounds.h"

namespace fedlap::sdk {

enum class JobActivity {
  kNone,       // The client is not invited.
  kTraining,   // It is invited.
  kFinishing,  // The job has ended, and the client gets its last version.
};

class JobSession {
 public:
  // The store's current job has the descriptor descriptor_text. job_id names it if that is invalid.
  JobSession(Context& context, std::string_view descriptor_text, std::string job_id,
             std::string host_base_path);

  const std::string& get_job_id() const { return job_id_; }
  int get_latest_version() const { return chain_ ? chain_->get_latest_version() : -1; }

  // Verifies and stores the manifests, and takes the assignments. Throws kInvalidInput for an invalid reply.
  void apply_reply(const CheckInReply& reply);
  void apply_profile();
  // Any error releases the model, and gives a refusal until a later attempt.
  void advance(JobActivity activity, double task_end_time, double suspended_seconds);
  void release_model();
  void cancel_uploads() { uploads_.cancel_requests(); }

  // Adds the job's fields. Returns a summary of those that the leader should learn without delay.
  std::string describe_job(JsonObject& check_in, bool is_available);
  bool is_declined() const { return find_refusal() || !has_examples_; }
  bool has_all_manifests() const { return violation_ || get_latest_version() >= announced_version_; }
  bool has_delivered_updates() const { return uploads_.is_idle(); }
  bool has_last_version() const;
  bool take_renewal_request() { return std::exchange(uploads_.should_renew_credential, false); }

 private:
  struct Refusal {
    const char* reason;
    std::string message;
  };

  std::optional<Refusal> find_refusal() const;
  JsonObject describe_budget() const;
  void advance_parts(double task_end_time, double suspended_seconds);

  Context& context_;
  std::string job_id_;
  const std::string host_base_path_;
  std::shared_ptr<const JobDescriptor> job_;  // It is null if the descriptor is invalid.
  std::optional<ManifestChain> chain_;
  std::optional<std::string> violation_;
  std::optional<Budget> budget_;
  JobActivity activity_ = JobActivity::kNone;
  int announced_version_ = 0;
  std::map<int, Assignment> assignments_;
  Uploads uploads_;
  std::optional<ModelSync> sync_;
  std::optional<Rounds> rounds_;
  bool has_examples_ = true;
  std::optional<std::string> failure_;
  int failure_count_ = 0;
  double retry_time_ = -INFINITY;  // After a failure or a lack of examples.
};

}  // namespace fedlap::sdk
