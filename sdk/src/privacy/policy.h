// The weakest job that the client accepts. See docs/protocol.md, "Privacy policy".
#pragma once

#include "common/json.h"
#include "protocol/descriptor.h"

namespace fedlap::sdk {

struct Policy {
  int64_t min_sum_size;
  double min_noise;
  double job_epsilon, total_epsilon;  // They may be infinite.
  std::string budget_period;          // A Period::length, or empty.
  std::optional<int> budget_start_day;
  std::vector<Bytes> identity_keys;
  std::string credential;
};

// `table` is the profile's `privacy`. An unknown key is an error, because it could be a stricter term.
Policy parse_policy(const JsonView& table);

// Returns `policy` with the stricter value of each term.
Policy restrict_policy(Policy policy, const Policy& limit);

// Returns why the client must refuse `job`. It refuses every job without masking.
std::optional<std::string> find_violation(const JobDescriptor& job, const Policy& policy);

}  // namespace fedlap::sdk
