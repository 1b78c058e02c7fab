#include "masking/statistics.h"

#include <cmath>

namespace fedlap::sdk {
namespace {

enum Field {
  kClient,
  kHasLoss,
  kLoss,
  kHasDifference,
  kDifference,
  kSquare,
  kDiverged,
  kSteps,
  kTokens,
  kTargets
};
constexpr int kWordCounts[] = {1, 1, 8, 1, 4, 4, 1, 4, 3, 3};
constexpr int kTrainingAmplitudes[] = {0, 2, 4, 4, 8, 0, 8, 2, 2, 2};
constexpr int kComparisonAmplitudes[] = {0, 0, 0, 8, 8, 6, 0, 6, 0, 0};
using Fields = std::array<double, kStatisticsFieldCount>;

double clamp_field(double value) {
  return value >= -1 ? std::min(value, 1.0) : -1;  // NaN fails the comparison.
}

void set_difference(Fields& fields, double difference_per_clip) {
  fields[kHasDifference] = 1;
  fields[kDifference] = clamp_field(difference_per_clip);
  fields[kSquare] = fields[kDifference] * fields[kDifference];
}

Fields create_fields(const JobDescriptor& job, const Statistics& statistics) {
  Fields fields{1};
  const auto &loss = statistics.training_loss, &difference = statistics.difference_per_clip;
  if (job.comparison) {
    if (difference) {
      set_difference(fields, std::isfinite(*difference) ? *difference : 1);
      fields[kSteps] = fields[kDifference] < 0 ? 1 : -1;
    }
    if (job.is_private())
      fields[kHasDifference] = 1 - fields[kHasDifference], fields[kSquare] = 1 - fields[kSquare];
    return fields;
  }
  fields[kSteps] = clamp_field(2 * statistics.step_share - 1);
  fields[kTokens] = clamp_field(2 * statistics.token_share - 1);
  fields[kTargets] = clamp_field(2 * statistics.target_share - 1);
  fields[kDiverged] = !std::isfinite(loss.value_or(0)) || !std::isfinite(difference.value_or(0));
  if (fields[kDiverged]) return fields;
  if (loss)
    fields[kHasLoss] = 1, fields[kLoss] = clamp_field(job.is_private() ? *loss / 4 - 1 : *loss / 16384);
  if (difference) set_difference(fields, *difference);
  return fields;
}

}  // namespace

StatisticsWords encode_statistics(const JobDescriptor& job, const Statistics& statistics,
                                  const Fields& uniforms) {
  const Fields fields = create_fields(job, statistics);
  StatisticsWords words{};
  int32_t* word = words.data();
  for (size_t field = 0; field < fields.size(); word += kWordCounts[field++]) {
    if (job.is_private()) {
      const int amplitude = (job.comparison ? kComparisonAmplitudes : kTrainingAmplitudes)[field];
      *word = std::floor(amplitude * (job.masking->max_level / 8) * fields[field] + uniforms[field]);
      continue;
    }
    int64_t level = std::floor(std::ldexp(fields[field], 4 * kWordCounts[field] - 2) + 0.5);
    for (int index = 0; index < kWordCounts[field]; ++index) {
      word[index] = ((level + 8) & 15) - 8;
      level = (level - word[index]) / 16;
    }
  }
  return words;
}

}  // namespace fedlap::sdk
