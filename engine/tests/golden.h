// The model and the expected results that `python -m tests.engine.golden` writes.
#pragma once

#include <deque>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "fedlap_engine.h"

#define CHECK(condition) \
  if (!(condition)) throw std::runtime_error(__FILE__ ":" + std::to_string(__LINE__) + ": " #condition)

using ModelPointer = std::unique_ptr<fedlap_model, decltype(&fedlap_destroy_model)>;

constexpr fedlap_options kDefaultOptions{1, int64_t(1) << 40, nullptr, nullptr};

struct GoldenTensor {
  int64_t layer;
  int32_t role;
  fedlap_tensor description;
};

struct Results {
  std::vector<double> losses;
  std::vector<float> gradient;
};

struct Golden {
  explicit Golden(const char* path);
  ModelPointer create_model(const char* kernel_name = nullptr,
                            fedlap_multiply_function multiply = nullptr) const;
  Results train_model(const fedlap_model* model, const fedlap_options& options = kDefaultOptions) const;

  fedlap_config config{};
  std::vector<GoldenTensor> tensors;
  std::vector<fedlap_example> examples;
  std::vector<float> values;
  Results expected;
  std::deque<std::vector<char>> buffers;  // One allocation per array, whose bounds the sanitiser checks.
};

void test_gradients(const Golden& golden);
void test_malformed_arguments(const Golden& golden);
