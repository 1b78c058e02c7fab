// What the client has paid in all jobs, and what it may still pay. See docs/formats.md, "Budget".
#pragma once

#include <map>

#include "privacy/policy.h"

namespace fedlap::sdk {

// Returns the largest total cost that keeps (epsilon, delta)-differential privacy.
double compute_max_cost(double epsilon, double delta);

struct JobCharges {
  std::string account, cluster_id;
  std::vector<Period> periods;
  int stop_day = 0;  // Without periods: the first day whose chats the job has not read.
  std::map<int, double> round_costs;
};

struct Ledger {
  std::map<Digest, JobCharges> jobs;  // By descriptor.
  bool is_lost = false;               // The stored ledger is unreadable, so every budget counts as spent.
};

// The budget of one private job that has passed the policy check. `job` and `ledger` must outlive it.
class Budget {
 public:
  Budget(const JobDescriptor& job, const Policy& policy, const std::string& cluster_id, Ledger& ledger);

  double compute_account_cost() const { return sum_costs(true); }
  double compute_total_cost() const { return sum_costs(false); }
  double compute_remaining_cost() const;
  int count_remaining_rounds() const;
  const std::map<int, double>& get_round_costs() const;

  // A paid round can be repeated for free.
  bool can_afford(int round) const;
  // Records the round's cost in the ledger, and returns its norm_factor. `today` is the clock's day.
  uint32_t charge_round(int round, int today);

 private:
  double sum_costs(bool is_account_only) const;
  double compute_overlap(int round) const;
  double choose_cost(int round) const;

  const JobDescriptor& job_;
  const Guarantee& guarantee_;
  const std::optional<int> budget_start_day_;
  const std::string cluster_id_;
  Ledger& ledger_;
  const double statistics_cost_, value_cost_, max_account_cost_, max_total_cost_;
};

}  // namespace fedlap::sdk
