// The rounds in which clients compare two versions. See docs/formats.md, "Evaluations".
#pragma once

#include "protocol/descriptor.h"

namespace fedlap::sdk {

enum class EvaluationKind { kTotal, kRecent };

struct Evaluation {
  EvaluationKind kind;
  int round;
  int reference_version;  // An evaluation job's reference is its baseline instead.
  double clip_nats;
};

// Returns the evaluation that `round` measures. `job` is masked.
std::optional<Evaluation> find_measured_evaluation(const JobDescriptor& job, int round);
// Returns the evaluation whose difference the update of `round` reports.
std::optional<Evaluation> find_reported_evaluation(const JobDescriptor& job, int round);

}  // namespace fedlap::sdk
