#include "protocol/evaluation.h"

#include <cmath>

namespace fedlap::sdk {

std::optional<Evaluation> find_measured_evaluation(const JobDescriptor& job, int round) {
  const Evaluation total{EvaluationKind::kTotal, round, 0, job.masking->gain_clip};
  if (job.comparison) return total;
  const int interval = (99 + job.local_steps) / job.local_steps, first = 2 + job.has_overlap;
  const int last = std::max(job.rounds - (job.is_private() ? 2 : 0), first);
  if (round < first || round > std::min(last, job.rounds)) return std::nullopt;
  // The latest scheduled evaluation up to `round` is `index` intervals before the last.
  const int index = (last - round + interval - 1) / interval;
  const int scheduled_round = std::max(last - index * interval, first);
  if (round == last || (index % 2 == 0 && scheduled_round > first)) {
    return round == scheduled_round ? std::optional(total) : std::nullopt;
  }
  if ((round - scheduled_round) % std::max((job.rounds + 3) / 4, 5)) return std::nullopt;
  const int distance = std::max(int(job.blocks.size()), 2 * interval);
  return Evaluation{EvaluationKind::kRecent, round, std::max(job.get_base_version(round) - distance, 0),
                    std::max(job.is_private() ? 0.25 : 0.5, 4 * std::log(job.divergence_factor))};
}

std::optional<Evaluation> find_reported_evaluation(const JobDescriptor& job, int round) {
  for (int candidate = round; candidate >= (job.is_private() ? 1 : round); --candidate) {
    if (const auto evaluation = find_measured_evaluation(job, candidate)) return evaluation;
  }
  return std::nullopt;
}

}  // namespace fedlap::sdk
