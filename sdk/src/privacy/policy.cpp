#include "privacy/policy.h"

#include <cfloat>
#include <cmath>
#include <set>

#include "codec/stripes.h"
#include "masking/envelope.h"
#include "masking/limits.h"

namespace fedlap::sdk {
namespace {

constexpr double kDefaultEpsilon = 8;

std::optional<double> parse_epsilon(const JsonView& value) {
  if (value.is_null()) return std::nullopt;
  return value.is_string() && value.get_string() == "inf" ? INFINITY : value.get_number(0.01, DBL_MAX);
}

bool has_valid_periods(const JobDescriptor& job, const Policy& policy) {
  return job.periods.empty() == policy.budget_period.empty() &&
         std::all_of(job.periods.begin(), job.periods.end(), [&](const Period& period) {
           return period.length.empty() || period.length == policy.budget_period;
         });
}

bool repeats_one_order(const std::vector<int>& schedule, size_t block_count) {
  const auto second_pass = schedule.begin() + std::min(block_count, schedule.size());
  return std::set(schedule.begin(), second_pass).size() == size_t(second_pass - schedule.begin()) &&
         std::equal(second_pass, schedule.end(), schedule.begin());
}

// Returns the largest standard deviation of the noise on any sum.
double compute_max_deviation(const Masking& masking, size_t parameter_count) {
  if (!masking.guarantee) return 0;
  const double share = masking.guarantee->statistics_share,
               square = std::pow(masking.guarantee->noise_correlation, 2);
  const double norm = masking.clip_level * std::sqrt(count_values(parameter_count, masking.max_stripes));
  return masking.noise_multiplier *
         std::max(norm / std::sqrt(1 - share) * std::sqrt((1 + square) / (1 - square)),
                  masking.max_level / 8 * std::sqrt(112 / share));
}

// Checks what the accounting and the norm proof assume.
std::optional<std::string> find_mechanism_violation(const JobDescriptor& job) {
  const Masking& masking = *job.masking;
  if (!repeats_one_order(job.schedule, job.blocks.size()))
    return "the schedule does not repeat one order of the blocks";
  if (masking.clip_level > 1024 || masking.max_level > 8 * masking.clip_level) {
    return "clip_level exceeds 1024, or max_level exceeds 8 * clip_level";
  }
  size_t parameter_count = 0;
  for (const BlockLayout& block : job.blocks)
    parameter_count = std::max(parameter_count, block.parameter_count);
  const uint64_t half_ring = uint64_t(1) << (masking.ring_bits - 1);
  const double deviation = compute_max_deviation(masking, parameter_count);
  if (deviation > 0x1p24 || 7 * deviation >= half_ring)
    return "the job's noise is too large for its ring_bits";
  const NormLimits limits = compute_limits(masking, parameter_count, masking.max_stripes, kFullNormFactor);
  if (!is_ring_large_enough(masking, limits)) {
    return "the job's ring_bits is too small for the norm proof";
  }
  return std::nullopt;
}

}  // namespace

Policy parse_policy(const JsonView& table) {
  check_input(!table.is_null(), table.get_path(), " is absent: the key holders must enrol the client");
  const std::set<std::string> known_keys = {"allow_plain_updates", "budget_period", "budget_start",
                                            "credential",          "identity_keys", "max_epsilon",
                                            "max_total_epsilon",   "min_noise",     "min_sum_size"};
  for (const std::string& key : table.list_keys()) {
    check_support(known_keys.count(key), table.get_path(), " has the unknown term ", key.substr(0, 64));
  }
  Policy policy;
  policy.min_sum_size = table["min_sum_size"].get_integer_or(100, 2);
  policy.min_noise = table["min_noise"].get_number_or(0, 0, 1e4);
  policy.budget_period = table["budget_period"].get_string_or();
  const std::set<std::string> lengths = {"day", "week", "month", "quarter", "year"};
  check_input(table["budget_period"].is_null() || lengths.count(policy.budget_period),
              "budget_period is unknown");
  if (!table["budget_start"].is_null()) {
    const Period start = parse_period(table["budget_start"].get_string());
    check_input(start.length == "day", "budget_start must be a date");
    policy.budget_start_day = start.first_day;
  }
  const std::optional<double> max_epsilon = parse_epsilon(table["max_epsilon"]);
  const double stated_epsilon = max_epsilon.value_or(INFINITY);
  policy.total_epsilon = parse_epsilon(table["max_total_epsilon"]).value_or(stated_epsilon);
  if (!policy.budget_period.empty() && std::isinf(policy.total_epsilon)) {
    policy.total_epsilon = std::isinf(stated_epsilon) ? kDefaultEpsilon : stated_epsilon;
  }
  policy.job_epsilon = std::min(max_epsilon.value_or(kDefaultEpsilon), policy.total_epsilon);
  for (const JsonView& key : table["identity_keys"].list_items())
    policy.identity_keys.push_back(decode_hex(key.get_hex()));
  policy.credential = table["credential"].get_string_or();
  return policy;
}

Policy restrict_policy(Policy policy, const Policy& limit) {
  policy.min_sum_size = std::max(policy.min_sum_size, limit.min_sum_size);
  policy.min_noise = std::max(policy.min_noise, limit.min_noise);
  policy.job_epsilon = std::min(policy.job_epsilon, limit.job_epsilon);
  policy.total_epsilon = std::min(policy.total_epsilon, limit.total_epsilon);
  // A period is stricter if it consists of whole periods of the limit. No period stands for all chats.
  const std::string &own = policy.budget_period, &other = limit.budget_period;
  if (!(own.empty() || other == "day" || (other == "month" && own == "quarter") ||
        ((other == "month" || other == "quarter") && own == "year"))) {
    policy.budget_period = other;
  }
  policy.budget_start_day = policy.budget_start_day && limit.budget_start_day
                                ? std::max(policy.budget_start_day, limit.budget_start_day)
                                : std::nullopt;
  return policy;
}

std::optional<std::string> find_violation(const JobDescriptor& job, const Policy& policy) {
  if (job.format_version != kJobFormat) return "the job has format " + std::to_string(job.format_version);
  if (!job.masking) return "the job has no secure aggregation";
  for (const std::string& name : job.eligibility_attributes) {
    if (name.rfind("fedlap_", 0) == 0) return "the job needs the capability " + name.substr(0, 32);
  }
  const Masking& masking = *job.masking;
  if (std::none_of(policy.identity_keys.begin(), policy.identity_keys.end(),
                   [&](const Bytes& key) { return is_envelope_key_certified(job, key); })) {
    return "the job's envelope key is not certified by the key holders that the profile names";
  }
  if (!has_valid_periods(job, policy)) return "the job's periods do not match the policy's budget_period";
  if (masking.min_sum_size < policy.min_sum_size) return "the job's min_sum_size is below the policy's";
  if (masking.noise_multiplier < policy.min_noise)
    return "the job's noise_multiplier is below the policy's min_noise";
  if ((masking.guarantee ? masking.guarantee->epsilon : INFINITY) > policy.job_epsilon)
    return "the job's epsilon exceeds the policy's";
  if (job.is_private() != (masking.noise_multiplier > 0))
    return "the job must have both noise and a guarantee, or neither";
  if (!job.is_private() && job.clients_per_round < masking.evaluation_set_count * masking.min_sum_size) {
    return "without noise, each evaluation set must have min_sum_size clients";
  }
  return find_mechanism_violation(job);
}

}  // namespace fedlap::sdk
