// Turns assignments into updates. See docs/protocol.md, "Deadlines".
//
// In a private job, every time and size that a server can see follows from the job, the deadlines and
// measurements without chats. A result that is early waits, and one that is late or has failed becomes zeros.
//
//   | lead | steps | grace | encoding | upload
//                  | lead | steps of the next round
#pragma once

#include <list>

#include "client/model_sync.h"
#include "client/uploads.h"
#include "masking/encoder.h"

namespace fedlap::sdk {

struct Pace {
  int round;
  double train_seconds, delay_seconds;
};

class Rounds {
 public:
  // `budget` is null unless the job is private. All references must outlive it.
  Rounds(Context& context, std::shared_ptr<const JobDescriptor> job, const ManifestChain& chain,
         ModelSync& sync, Budget* budget);
  ~Rounds();

  // suspended_seconds is the time since the previous call in which the process did not run.
  void advance(const std::map<int, Assignment>& assignments, bool may_start, double suspended_seconds);

  bool is_loaded() const { return load_.has_value(); }
  bool has_examples() const { return !load_ || load_->has_examples; }
  bool is_idle() const { return rounds_.empty(); }
  bool is_trained(int round) const;
  void forget_round(int round) { trained_rounds_.erase(round); }
  const std::optional<Pace>& get_pace() const { return pace_; }
  const std::optional<Pace>& get_finished_pace() const { return finished_pace_; }

 private:
  enum class Phase { kTraining, kFinishing, kEncoding };
  struct Round {
    Assignment assignment;
    std::shared_ptr<RoundPlan> plan;
    std::future<RoundOutput> output;
    double start_time, lead_seconds, step_seconds;
    Phase phase = Phase::kTraining;
    double end_time = INFINITY;  // Of the phase.
    double allowed_step_count = 0, suspended_seconds = 0;
    std::future<EncodedUpdate> update{};
    Digest credential_digest{};
  };

  void advance_load();
  void prepare_round();
  void start_round(const Assignment& assignment, std::optional<std::map<int, BlockRevision>> reference_blocks,
                   double lead_seconds);
  void start_next_round(const std::map<int, Assignment>& assignments);
  bool advance_round(Round& round);
  bool start_encoding(Round& round);
  RoundOutput collect_output(Round& round);
  Statistics create_statistics(int round, const RoundOutput& output);
  double compute_step_seconds(int round, double lead_seconds) const;
  double compute_grace_seconds() const;
  double compute_stop_time(const Assignment& assignment) const;
  double estimate_upload_seconds(int round, int stripe_count) const;
  int choose_stripe_count(const Assignment& assignment, double upload_seconds) const;

  Context& context_;
  const std::shared_ptr<const JobDescriptor> job_;
  const ManifestChain& chain_;
  ModelSync& sync_;
  Budget* const budget_;
  const std::unique_ptr<Worker> learner_worker_, encoder_worker_;
  std::shared_ptr<Learner> learner_;
  std::future<LoadResult> loading_;
  std::optional<LoadResult> load_;
  std::future<double> encoder_measurement_;
  double encoding_seconds_ = 0;  // With its margin.
  std::list<Round> rounds_;
  std::set<int> trained_rounds_;
  double first_skip_time_ = INFINITY;  // Since then, no assignment has fitted its deadline.
  std::map<int, double> differences_;  // Of the evaluations, by round.
  std::optional<Pace> pace_, finished_pace_;
};

}  // namespace fedlap::sdk
