// How the gradients of a round's steps become its update. See src/fedlap/training/README.md.
#pragma once

#include "training/model.h"

namespace fedlap::sdk {

class UpdateRule {
 public:
  virtual ~UpdateRule() = default;

  // The values at which the next gradient is computed.
  const std::vector<float>& get_working_copy() const { return values_; }
  // Moves the working copy step_factor times as far as in a typical step. It may overwrite `gradient`.
  virtual void apply_gradient(Span<float> gradient, double step_factor) = 0;
  // Returns the change of the trained values. This ends the round.
  virtual std::vector<float> compute_update() = 0;

 protected:
  std::vector<float> values_;
};

// `job` and `model` must outlive the rule.
std::unique_ptr<UpdateRule> create_update_rule(const JobDescriptor& job, const Model& model, int block);

}  // namespace fedlap::sdk
