// The statistics words of an update. See docs/formats.md, "Statistics".
#pragma once

#include "protocol/descriptor.h"

namespace fedlap::sdk {

constexpr size_t kStatisticsFieldCount = 10, kStatisticsWordCount = 30;

struct Statistics {
  // One that is not finite means that the client has diverged.
  std::optional<double> training_loss, difference_per_clip;
  // The real shares of the round's budgets.
  double step_share = 0, token_share = 0, target_share = 0;
};

using StatisticsWords = std::array<int32_t, kStatisticsWordCount>;

// `uniforms` are in [0, 1), and round the fields of a private job.
StatisticsWords encode_statistics(const JobDescriptor& job, const Statistics& statistics,
                                  const std::array<double, kStatisticsFieldCount>& uniforms);

}  // namespace fedlap::sdk
