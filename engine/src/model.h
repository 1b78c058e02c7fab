// The validated configuration and tensors of a model.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "tensor.h"

namespace fedlap {

// A tensor as a pass uses it.
struct Parameter {
  const Tensor* tensor = nullptr;  // nullptr if the model lacks this optional tensor.
  // These have the tensor's trained runs. They are nullptr unless it is being trained.
  const float* trained_values = nullptr;
  float* gradient = nullptr;
};

class Model {
 public:
  explicit Model(const fedlap_config& model_config);

  void set_tensor(Index layer, int32_t role, const fedlap_tensor& description);
  const Tensor& get_tensor(Index layer, int32_t role) const;
  Parameter get_parameter(Index layer, fedlap_role role, const fedlap_training* training = nullptr) const;
  // Throws unless all required tensors are set, and `training` is nullptr or matches them.
  void check_tensors(const fedlap_training* training) const;

  const fedlap_config config;
  const Kernels kernels;
  const std::vector<float> rope_frequencies;
  const Index query_size = config.head_count * config.head_size;
  const Index key_size = config.key_head_count * config.head_size;
  // Of the queries, keys and values together.
  const Index projection_size = query_size + 2 * key_size;

 private:
  void check_slot(Index layer, int32_t role) const;
  std::array<Index, 2> get_shape(int32_t role) const;

  std::vector<std::array<std::optional<Tensor>, FEDLAP_ROLE_COUNT>> tensors_;
};

}  // namespace fedlap
