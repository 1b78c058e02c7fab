#include "privacy/budget.h"

#include <cmath>

#include "masking/limits.h"

namespace fedlap::sdk {
namespace {

constexpr double kTotalDelta = 1e-6;

double sum_round_costs(const std::map<int, double>& round_costs) {
  double sum = 0;
  for (const auto& [round, cost] : round_costs) sum += cost;
  return sum;
}

}  // namespace

double compute_max_cost(double epsilon, double delta) {
  if (std::isinf(epsilon)) return INFINITY;
  epsilon = std::min(epsilon, 500.0);  // exp(epsilon) must stay finite, and a lower limit is safe.
  const auto compute_normal_cdf = [](double value) { return std::erfc(-value / std::sqrt(2.0)) / 2; };
  double low = 0, high = 2 * epsilon + 1;
  for (int count = 0; count < 100; ++count) {
    const double cost = (low + high) / 2, mean = std::sqrt(cost);
    const double cost_delta = compute_normal_cdf(mean / 2 - epsilon / mean) -
                              std::exp(epsilon) * compute_normal_cdf(-mean / 2 - epsilon / mean);
    (cost_delta <= delta ? low : high) = cost;
  }
  return low;
}

Budget::Budget(const JobDescriptor& job, const Policy& policy, const std::string& cluster_id, Ledger& ledger)
    : job_(job),
      guarantee_(job.masking.value().guarantee.value()),
      budget_start_day_(policy.budget_start_day),
      cluster_id_(cluster_id),
      ledger_(ledger),
      statistics_cost_(guarantee_.statistics_share * std::pow(job.masking->noise_multiplier, -2)),
      value_cost_((1 - guarantee_.statistics_share) * std::pow(job.masking->noise_multiplier, -2)),
      max_account_cost_(compute_max_cost(guarantee_.epsilon, guarantee_.delta)),
      max_total_cost_(
          compute_max_cost(std::min(guarantee_.total_epsilon, policy.total_epsilon), kTotalDelta)) {}

const std::map<int, double>& Budget::get_round_costs() const {
  static const std::map<int, double> kNoCosts;
  const auto entry = ledger_.jobs.find(job_.digest);
  return entry == ledger_.jobs.end() ? kNoCosts : entry->second.round_costs;
}

// Returns the largest sum, over the job's periods, of the costs of the jobs that have read chats of that
// period.
double Budget::sum_costs(bool is_account_only) const {
  int stop_day = budget_start_day_.value_or(INT32_MAX);
  for (const auto& [digest, charges] : ledger_.jobs) stop_day = std::max(stop_day, charges.stop_day);
  const std::vector<Period> all_days{{"", "", kUndatedDay, INT32_MAX}},
      earlier_days{{"", "", kUndatedDay, stop_day}};
  double max_sum = 0;
  for (const Period& period : job_.periods.empty() ? all_days : job_.periods) {
    double sum = 0;
    for (const auto& [digest, charges] : ledger_.jobs) {
      // An account is a job's id, which another cluster can use too.
      const bool is_other_cluster =
          !cluster_id_.empty() && !charges.cluster_id.empty() && charges.cluster_id != cluster_id_;
      if (is_account_only && digest != job_.digest &&
          (charges.account != guarantee_.account || is_other_cluster))
        continue;
      const std::vector<Period>& read_periods = charges.periods.empty() ? earlier_days : charges.periods;
      if (std::any_of(read_periods.begin(), read_periods.end(), [&](const Period& other) {
            return other.first_day < period.stop_day && period.first_day < other.stop_day;
          })) {
        sum += sum_round_costs(charges.round_costs);
      }
    }
    max_sum = std::max(max_sum, sum);
  }
  return max_sum;
}

double Budget::compute_remaining_cost() const {
  if (ledger_.is_lost) return 0;
  return std::max(
      std::min(max_account_cost_ - compute_account_cost(), max_total_cost_ - compute_total_cost()), 0.0);
}

int Budget::count_remaining_rounds() const {
  const double remaining_cost = compute_remaining_cost(),
               budget = remaining_cost + sum_round_costs(get_round_costs());
  const double round_count = std::min(budget / guarantee_.budget_per_round, double(job_.rounds));
  return std::max(
      std::floor(std::min(round_count - get_round_costs().size(), remaining_cost / statistics_cost_)), 0.0);
}

bool Budget::can_afford(int round) const {
  const std::map<int, double>& costs = get_round_costs();
  if (round < 1 || round > job_.rounds) return false;
  // The cost of a later round of the block would have had to include this one.
  return costs.count(round) || (count_remaining_rounds() > 0 &&
                                std::none_of(costs.upper_bound(round), costs.end(), [&](const auto& entry) {
                                  return (entry.first - round) % job_.blocks.size() == 0;
                                }));
}

double Budget::compute_overlap(int round) const {
  const int block_count = job_.blocks.size();
  double square = 0;
  for (const auto& [earlier_round, cost] : get_round_costs()) {
    if (earlier_round >= round || (round - earlier_round) % block_count) continue;
    square += std::pow(guarantee_.noise_correlation, 2 * (round - earlier_round) / block_count) *
              std::max(cost - statistics_cost_, 0.0);
  }
  return std::sqrt(square / value_cost_);
}

double Budget::choose_cost(int round) const {
  const std::map<int, double>& costs = get_round_costs();
  const int64_t paid_count = costs.size(),
                part_count = guarantee_.planned_rounds - paid_count % guarantee_.planned_rounds;
  const int client_round_count = std::min<int64_t>(count_remaining_rounds(), part_count);
  const double part =
      std::min(compute_remaining_cost(),
               (paid_count + part_count) * guarantee_.budget_per_round - sum_round_costs(costs));
  const int first_round = std::max(round - job_.has_overlap, 1);
  const int job_round_count =
      job_.rounds + 1 - first_round - std::distance(costs.lower_bound(first_round), costs.end());
  const double share = std::max(1 - std::pow(1 - 1.0 / client_round_count, guarantee_.spending_exponent),
                                1.0 / job_round_count);
  return statistics_cost_ +
         share * (part * (1 - 1e-7) - std::min(client_round_count, job_round_count) * statistics_cost_);
}

uint32_t Budget::charge_round(int round, int today) {
  check_input(can_afford(round), "the privacy budget does not permit round ", round);
  const bool is_paid = get_round_costs().count(round);
  const double overlap = compute_overlap(round),
               target = is_paid ? get_round_costs().at(round) : choose_cost(round);
  const double max_norm =
      std::sqrt(overlap * overlap + std::max(target - statistics_cost_, 0.0) / value_cost_) - overlap;
  // A paid round's cost is that of an integer, up to a rounding error.
  const uint32_t norm_factor = kFullNormFactor * std::clamp(max_norm, 0.0, 1.0) + (is_paid ? 0.5 : 0);
  const double norm = double(norm_factor) / kFullNormFactor;

  JobCharges& charges = ledger_.jobs[job_.digest];
  charges.account = guarantee_.account, charges.periods = job_.periods;
  // A job that two clusters have run counts in every cluster.
  charges.cluster_id = charges.round_costs.empty() || charges.cluster_id == cluster_id_ ? cluster_id_ : "";
  // A chat's local time without an offset can be in the next UTC day.
  if (job_.periods.empty()) charges.stop_day = std::max(charges.stop_day, today + 2);
  charges.round_costs.emplace(round, statistics_cost_ + value_cost_ * norm * (norm + 2 * overlap));
  return norm_factor;
}

}  // namespace fedlap::sdk
