// The client's state machine. It has no thread, clock or socket of its own: see environment.h.
//
// A run starts with a check-in, and ends once the client is uninvited and has delivered its updates.
#pragma once

#include "client/check_ins.h"
#include "client/enroller.h"
#include "client/job_session.h"

namespace fedlap::sdk {

class Session {
 public:
  // sdk/README.md describes `configuration`.
  Session(Environment& environment, Directory& directory, const JsonView& configuration);

  void start_run(double task_seconds);
  // Returns the seconds until the next run once this one is over. It throws kRefused if servers refuse the
  // client.
  std::optional<double> advance(bool is_available, double suspended_seconds);
  // Cancels every request and task.
  void stop_run();

 private:
  enum class Phase {
    kAsking,     // It does not know yet whether it is invited.
    kInvited,    // It keeps a check-in open.
    kFinishing,  // It gets the last version of a job that has ended.
    kLeaving,    // It is uninvited, and delivers its updates.
  };
  struct OtherJob {
    int contributed_round_count;
    double declined_until;  // The cause may pass.
  };

  void open_job(const std::string& job_id);
  void close_job(const Digest& next_descriptor_digest);
  void apply_position(const Position& position);
  void apply_reply(const CheckInReply& reply);
  void enter_phase(Phase phase, double max_seconds = INFINITY);
  void advance_job_change();
  void advance_check_ins(bool is_available);
  std::optional<double> find_end_of_run(bool is_available);

  Context context_;
  std::optional<Enroller> enroller_;
  CheckIns check_ins_{context_};
  std::string host_base_path_;
  JsonObject attributes_;
  std::optional<JobSession> job_;
  std::map<std::string, OtherJob> other_jobs_;

  Phase phase_ = Phase::kAsking;
  double phase_end_time_ = INFINITY, task_end_time_ = INFINITY, reply_time_ = 0;
  int unanswered_run_count_ = 0;
  std::string summary_;          // Of the latest check-in.
  Digest requested_descriptor_;  // Of its job.

  std::optional<JobAnnouncement> next_job_;  // It replaces job_ once the uploads have ended.
  double job_change_time_ = INFINITY;        // By then it does so anyway.
  std::unique_ptr<Download> descriptor_download_;
};

}  // namespace fedlap::sdk
