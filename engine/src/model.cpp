#include "model.h"

#include <cstring>

#include "error.h"

namespace fedlap {

namespace {

// With these limits no size overflows, and the index of a run fits 32 bits.
constexpr Index kMaxLayerCount = 1024, kMaxFeatureCount = 1 << 16, kMaxHeadCount = 512,
                kMaxVocabularySize = 1 << 21;

constexpr const char* kRoleNames[FEDLAP_ROLE_COUNT] = {
    "QUERY",       "KEY",        "VALUE",          "ATTENTION_OUTPUT",  "GATE",
    "UP",          "DOWN",       "ATTENTION_NORM", "FEED_FORWARD_NORM", "QUERY_BIAS",
    "KEY_BIAS",    "VALUE_BIAS", "QUERY_NORM",     "KEY_NORM",          "EMBEDDING",
    "OUTPUT_NORM", "OUTPUT"};

std::string format_tensor_name(Index layer, int32_t role) {
  return kRoleNames[role] + (role < FEDLAP_EMBEDDING ? " of layer " + std::to_string(layer) : "");
}

const fedlap_config& validate_config(const fedlap_config& config) {
  check_range("layer_count", config.layer_count, 1, kMaxLayerCount);
  check_range("hidden_size", config.hidden_size, 1, kMaxFeatureCount);
  check_multiple("hidden_size", config.hidden_size, kGroupSize);
  check_range("intermediate_size", config.intermediate_size, 1, kMaxFeatureCount);
  check_multiple("intermediate_size", config.intermediate_size, kGroupSize);
  check_range("head_size", config.head_size, kGroupSize, kStripRows);
  check_multiple("head_size", config.head_size, kGroupSize);
  check_range("head_count", config.head_count, 1, kMaxHeadCount);
  check_range("key_head_count", config.key_head_count, 1, config.head_count);
  check_multiple("head_count", config.head_count, config.key_head_count);
  check_range("vocabulary_size", config.vocabulary_size, 2, kMaxVocabularySize);
  check_argument(config.norm_epsilon > 0, "norm_epsilon must be positive");
  check_argument(config.rope_frequencies, "rope_frequencies is NULL");
  return config;
}

Kernels select_kernels(const fedlap_config& config) {
  for (Index index = 0; const Kernels* candidate = get_supported_kernels(index); ++index) {
    if (config.kernel_name && std::strcmp(config.kernel_name, candidate->name) != 0) continue;
    Kernels kernels = *candidate;
    if (config.multiply) kernels.multiply_codes = config.multiply;
    return kernels;
  }
  throw Error(FEDLAP_INVALID_ARGUMENT,
              std::string("this processor does not support kernel_name ") + config.kernel_name);
}

}  // namespace

Model::Model(const fedlap_config& model_config)
    : config(validate_config(model_config)),
      kernels(select_kernels(config)),
      rope_frequencies(config.rope_frequencies, config.rope_frequencies + config.head_size / 2),
      tensors_(config.layer_count) {}

void Model::check_slot(Index layer, int32_t role) const {
  check_range("role", role, 0, FEDLAP_ROLE_COUNT - 1);
  check_range("layer", layer, 0, role < FEDLAP_EMBEDDING ? config.layer_count - 1 : 0);
}

std::array<Index, 2> Model::get_shape(int32_t role) const {
  switch (role) {
    case FEDLAP_QUERY:
      return {query_size, config.hidden_size};
    case FEDLAP_KEY:
    case FEDLAP_VALUE:
      return {key_size, config.hidden_size};
    case FEDLAP_ATTENTION_OUTPUT:
      return {config.hidden_size, query_size};
    case FEDLAP_GATE:
    case FEDLAP_UP:
      return {config.intermediate_size, config.hidden_size};
    case FEDLAP_DOWN:
      return {config.hidden_size, config.intermediate_size};
    case FEDLAP_QUERY_BIAS:
      return {1, query_size};
    case FEDLAP_KEY_BIAS:
    case FEDLAP_VALUE_BIAS:
      return {1, key_size};
    case FEDLAP_QUERY_NORM:
    case FEDLAP_KEY_NORM:
      return {1, config.head_size};
    case FEDLAP_EMBEDDING:
    case FEDLAP_OUTPUT:
      return {config.vocabulary_size, config.hidden_size};
    default:
      return {1, config.hidden_size};
  }
}

void Model::set_tensor(Index layer, int32_t role, const fedlap_tensor& description) {
  check_slot(layer, role);
  tensors_[layer][role].reset();  // After a failure, the caller may free the sources of either tensor.
  const std::string name = format_tensor_name(layer, role);
  check_equal(("row_count of " + name).c_str(), description.row_count, get_shape(role)[0]);
  check_equal(("column_count of " + name).c_str(), description.column_count, get_shape(role)[1]);
  tensors_[layer][role].emplace(kernels, name, description, config.head_size);
}

const Tensor& Model::get_tensor(Index layer, int32_t role) const {
  check_slot(layer, role);
  if (tensors_[layer][role]) return *tensors_[layer][role];
  throw Error(FEDLAP_INVALID_ARGUMENT, "tensor " + format_tensor_name(layer, role) + " is not set");
}

Parameter Model::get_parameter(Index layer, fedlap_role role, const fedlap_training* training) const {
  const std::optional<Tensor>& tensor = tensors_[layer][role];
  if (!tensor) return role == FEDLAP_OUTPUT ? get_parameter(0, FEDLAP_EMBEDDING) : Parameter{};
  const fedlap_tensor& description = tensor->get_description();
  if (!training || training->layer != layer || !description.trained_runs.count) return {&*tensor};
  return {&*tensor, training->values + description.trained_offset,
          training->gradient + description.trained_offset};
}

void Model::check_tensors(const fedlap_training* training) const {
  get_tensor(0, FEDLAP_EMBEDDING);
  get_tensor(0, FEDLAP_OUTPUT_NORM);
  for (Index layer = 0; layer < config.layer_count; ++layer) {
    for (int32_t role = 0; role < FEDLAP_QUERY_BIAS; ++role) get_tensor(layer, role);
  }
  if (!training) return;
  check_range("training.layer", training->layer, 0, config.layer_count - 1);
  check_argument(training->values && training->gradient, "training.values or training.gradient is NULL");
  Index value_count = 0;
  for (int32_t role = 0; role < FEDLAP_EMBEDDING; ++role) {
    if (!tensors_[training->layer][role]) continue;
    const fedlap_tensor& tensor = tensors_[training->layer][role]->get_description();
    value_count = std::max(value_count, tensor.trained_offset + tensor.trained_runs.count * kGroupSize);
  }
  check_equal("training.value_count", training->value_count, value_count);
}

}  // namespace fedlap
