#include "training/update_rule.h"

#include <cmath>
#include <limits>

#include "codec/stripes.h"

namespace fedlap::sdk {
namespace {

// Above this server rate times trained share, the server's step overshoots unless local steps correct it.
constexpr double kMaxStaticBlockRate = 0.25;
constexpr double kMomentumDecay = 0.9, kVarianceDecay = 0.999, kAdamEpsilon = 1e-8;

double get_server_rate(const JobDescriptor& job) {
  return job.server_learning_rate * job.masking->rate_factor;
}

// The rule without noise: the distance that Adam moves. Where the server multiplies updates, the steps are
// that much longer, and the update is divided by as much.
class AdamPath : public UpdateRule {
 public:
  AdamPath(const JobDescriptor& job, const Model& model, int block)
      : model_(model),
        block_(block),
        step_scale_(std::max(get_server_rate(job), 1.0)),
        learning_rate_(job.learning_rate * step_scale_) {
    values_ = model.read_trained_values(block);
    momenta_.resize(values_.size());
    variances_.resize(values_.size());
  }

  void apply_gradient(Span<float> gradient, double step_factor) override {
    ++step_count_;
    // The moments are stored without their factors (1 - decay), which the scalars here supply.
    const double deviation_scale =
        std::sqrt((1 - kVarianceDecay) / (1 - std::pow(kVarianceDecay, step_count_)));
    const double momentum_scale = (1 - kMomentumDecay) / (1 - std::pow(kMomentumDecay, step_count_));
    const float step_size = learning_rate_ * step_factor * momentum_scale / deviation_scale,
                epsilon = kAdamEpsilon / deviation_scale;
    for (size_t index = 0; index < values_.size(); ++index) {
      momenta_[index] = momenta_[index] * float(kMomentumDecay) + gradient[index];
      variances_[index] = variances_[index] * float(kVarianceDecay) + gradient[index] * gradient[index];
      values_[index] -= momenta_[index] / (std::sqrt(variances_[index]) + epsilon) * step_size;
    }
  }

  std::vector<float> compute_update() override {
    momenta_ = variances_ = std::vector<float>();
    const std::vector<float> initial_values = model_.read_trained_values(block_);
    for (size_t index = 0; index < values_.size(); ++index)
      values_[index] = (values_[index] - initial_values[index]) / float(step_scale_);
    return std::move(values_);
  }

 private:
  const Model& model_;
  const int block_;
  const double step_scale_, learning_rate_;
  std::vector<float> momenta_, variances_;
  int step_count_ = 0;
};

// The rule with noise: -sign(g) sqrt(|g| rate_factor) of the summed gradient g, at the clipping RMS. At a
// high rate the working copy moves, so that on average the gradients are those after the server's step.
class GradientRoot : public UpdateRule {
 public:
  GradientRoot(const JobDescriptor& job, const Model& model, int block)
      : job_(job), ranges_(model.list_trained_ranges(block)) {
    values_ = model.read_trained_values(block);
    total_.resize(values_.size());
    if (get_server_rate(job) * job.masking->max_stripes / kStripeCount > kMaxStaticBlockRate)
      remaining_steps_ = job.local_steps;
  }

  void apply_gradient(Span<float> gradient, double step_factor) override {
    for (size_t index = 0; index < total_.size(); ++index) total_[index] += gradient[index];
    step_factor = std::min(step_factor, remaining_steps_);
    if (step_factor == 0) return;
    remaining_steps_ -= step_factor;
    convert_to_update(gradient);
    for (const auto& [tensor, first, count] : ranges_) {
      const double rate_factor =
          tensor->shape.size() < 2 ? job_.masking->vector_rate_factor : tensor->rate_factor;
      const float rate = 2 * step_factor / job_.local_steps * get_server_rate(job_) * rate_factor;
      for (size_t index = first; index < first + count; ++index) values_[index] += gradient[index] * rate;
    }
  }

  std::vector<float> compute_update() override {
    convert_to_update(total_);
    return std::move(total_);
  }

 private:
  void convert_to_update(Span<float> gradient) const {
    double sum = 0;
    for (const auto& [tensor, first, count] : ranges_) {
      for (float& value : gradient.subspan(first, count))
        sum += std::abs(value *= float(tensor->rate_factor));
    }
    const float mean = std::max<double>(sum / gradient.size(), std::numeric_limits<float>::min());
    const float rms = job_.masking->clip_level * job_.masking->scale;
    for (float& value : gradient) value = std::copysign(std::sqrt(std::abs(value) / mean), value) * -rms;
  }

  const JobDescriptor& job_;
  const std::vector<TrainedRange> ranges_;
  std::vector<float> total_;
  double remaining_steps_ = 0;  // A round that exceeds its budget moves no further than one that fills it.
};

}  // namespace

std::unique_ptr<UpdateRule> create_update_rule(const JobDescriptor& job, const Model& model, int block) {
  if (job.is_private()) return std::make_unique<GradientRoot>(job, model, block);
  return std::make_unique<AdamPath>(job, model, block);
}

}  // namespace fedlap::sdk
