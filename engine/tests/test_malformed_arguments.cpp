// A malformed argument gives a status. The sanitisers check that nothing was accessed out of bounds before.
#include <cmath>
#include <limits>

#include "golden.h"

namespace {

constexpr int64_t kMin = std::numeric_limits<int64_t>::min(), kMax = std::numeric_limits<int64_t>::max();
constexpr int64_t kOutOfRange[] = {kMin, -64, -1, int64_t(1) << 60, kMax};

template <class Struct, class Field, class Value>
Struct replace_field(Struct original, Field Struct::* field, const Value& value) {
  original.*field = value;
  return original;
}

void test_configs(const fedlap_config& config) {
  const auto is_refused = [&](auto field, auto value) {
    const fedlap_config changed = replace_field(config, field, value);
    fedlap_model* model = nullptr;
    return fedlap_create_model(&changed, &model) == FEDLAP_INVALID_ARGUMENT && !model;
  };
  using Config = fedlap_config;
  for (const auto field :
       {&Config::layer_count, &Config::hidden_size, &Config::intermediate_size, &Config::head_count,
        &Config::key_head_count, &Config::head_size, &Config::vocabulary_size}) {
    CHECK(is_refused(field, 0));
    for (const int64_t value : kOutOfRange) CHECK(is_refused(field, value));
  }
  for (const auto field :
       {&Config::hidden_size, &Config::intermediate_size, &Config::key_head_count, &Config::head_size})
    CHECK(is_refused(field, 96));
  CHECK(is_refused(&Config::norm_epsilon, NAN));
  CHECK(is_refused(&Config::rope_frequencies, nullptr));
  CHECK(is_refused(&Config::kernel_name, "mmx"));
  CHECK(fedlap_create_model(nullptr, nullptr) == FEDLAP_INVALID_ARGUMENT);
}

void test_tensor(fedlap_model* model, const GoldenTensor& tensor) {
  using Tensor = fedlap_tensor;
  const Tensor& valid = tensor.description;
  const auto set_changed = [&](auto field, auto value) {
    const Tensor changed = replace_field(valid, field, value);
    return fedlap_set_tensor(model, tensor.layer, tensor.role, &changed);
  };
  const auto is_refused = [&](auto field, auto value) {
    return set_changed(field, value) == FEDLAP_INVALID_ARGUMENT;
  };
  uint16_t bits = 0;
  CHECK(fedlap_read_rows(model, tensor.layer, tensor.role, valid.row_count, 1, &bits) ==
        FEDLAP_INVALID_ARGUMENT);
  for (const int64_t value : kOutOfRange) {
    CHECK(fedlap_read_rows(model, tensor.layer, tensor.role, value, 1, &bits) == FEDLAP_INVALID_ARGUMENT);
    CHECK(fedlap_read_rows(model, tensor.layer, tensor.role, 1, value, &bits) == FEDLAP_INVALID_ARGUMENT);
  }
  for (const int64_t value : kOutOfRange) {
    CHECK(fedlap_set_tensor(model, value, tensor.role, &valid) == FEDLAP_INVALID_ARGUMENT);
    for (const auto field : {&Tensor::row_count, &Tensor::column_count, &Tensor::trained_offset})
      CHECK(is_refused(field, value));
    CHECK(is_refused(&Tensor::trained_runs, fedlap_runs{valid.overlay_runs.indexes, value}));
    CHECK(is_refused(&Tensor::base, fedlap_source{nullptr, -1, value, valid.base.size_bytes}));
  }
  const uint32_t repeated_runs[] = {1, 1},
                 run_past_end = valid.row_count * valid.column_count / FEDLAP_GROUP_SIZE;
  for (const auto field : {&Tensor::overlay_runs, &Tensor::trained_runs}) {
    for (const fedlap_runs runs : {fedlap_runs{repeated_runs, 2}, {&run_past_end, 1}, {nullptr, 1}})
      CHECK(is_refused(field, runs));
  }
  for (const auto field : {&Tensor::base, &Tensor::overlay}) {
    CHECK(is_refused(field,
                     replace_field(valid.*field, &fedlap_source::size_bytes, (valid.*field).size_bytes - 1)));
    CHECK(set_changed(field, replace_field(valid.*field, &fedlap_source::data, nullptr)) ==
          FEDLAP_INTEGRITY_ERROR);
  }
  CHECK(is_refused(&Tensor::type, 4) && is_refused(&Tensor::overlay_type, FEDLAP_Q8_0));
  CHECK(is_refused(&Tensor::type, valid.type == FEDLAP_F32 ? FEDLAP_Q6_K : FEDLAP_F32));
  CHECK(valid.row_count > 1 || is_refused(&Tensor::is_interleaved, 1));
}

int32_t compute_loss(const fedlap_model* model, fedlap_example example,
                     const fedlap_training* training = nullptr, fedlap_options options = kDefaultOptions) {
  double loss = 0;
  return fedlap_compute_losses(model, &example, 1, training, &options, &loss);
}

void test_calls(const Golden& golden, const fedlap_model* model) {
  const int32_t tokens[] = {1, 2, 3}, unknown_tokens[] = {1, int32_t(golden.config.vocabulary_size), -1, 1};
  const int32_t positions[] = {0, 1, 1, 3};
  const fedlap_example valid{tokens, 3, tokens, 2};
  CHECK(compute_loss(model, valid) == FEDLAP_OK);
  for (const fedlap_example& example : {fedlap_example{unknown_tokens, 2, tokens, 1},
                                        {unknown_tokens + 2, 2, tokens, 1},
                                        {tokens, 3, positions, 1},
                                        {tokens, 3, positions + 1, 2},
                                        {tokens, 3, positions + 3, 1},
                                        {tokens, 3, tokens, 0},
                                        {nullptr, 3, tokens, 1},
                                        {tokens, 3, nullptr, 1}}) {
    CHECK(compute_loss(model, example) == FEDLAP_INVALID_ARGUMENT);
  }
  std::vector<float> gradient(golden.values.size());
  const fedlap_training training{0, golden.values.data(), gradient.data(), int64_t(gradient.size())};
  const auto is_training_refused = [&](auto field, auto value) {
    const fedlap_training changed = replace_field(training, field, value);
    return compute_loss(model, valid, &changed) == FEDLAP_INVALID_ARGUMENT;
  };
  CHECK(is_training_refused(&fedlap_training::value_count, training.value_count - 1));
  CHECK(is_training_refused(&fedlap_training::gradient, nullptr));
  for (const int64_t value : kOutOfRange) {
    CHECK(is_training_refused(&fedlap_training::layer, value));
    CHECK(compute_loss(model, {tokens, value, tokens, 1}) == FEDLAP_INVALID_ARGUMENT);
    CHECK(compute_loss(model, {tokens, 3, tokens, value}) == FEDLAP_INVALID_ARGUMENT);
    CHECK(compute_loss(model, valid, nullptr, {value, 0, nullptr, nullptr}) == FEDLAP_INVALID_ARGUMENT);
  }
  CHECK(compute_loss(model, valid, &training, {1, -1, nullptr, nullptr}) == FEDLAP_INVALID_ARGUMENT);
  CHECK(compute_loss(model, valid, &training, {2, 0, [](void*) { return 1; }, nullptr}) == FEDLAP_CANCELLED);
  CHECK(compute_loss(model, valid, &training, {2, kMax, nullptr, nullptr}) == FEDLAP_OK);
}

}  // namespace

void test_malformed_arguments(const Golden& golden) {
  test_configs(golden.config);
  const ModelPointer model = golden.create_model();
  test_calls(golden, model.get());
  for (const int32_t role : {-1, int32_t(FEDLAP_ROLE_COUNT)}) {
    CHECK(fedlap_set_tensor(model.get(), 0, role, &golden.tensors[0].description) == FEDLAP_INVALID_ARGUMENT);
  }
  for (const GoldenTensor& tensor : golden.tensors) test_tensor(model.get(), tensor);
  // A failure leaves the tensor unset.
  CHECK(compute_loss(model.get(), golden.examples[0]) == FEDLAP_INVALID_ARGUMENT);
}
