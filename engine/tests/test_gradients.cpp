// Every kernel set gives the golden gradient, and no option changes a bit of it.
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <thread>

#include "golden.h"

namespace {

constexpr double kMaxLossError = 0.005, kMaxGradientError = 0.08;

// Compares each tensor by itself, because a wrong vector would vanish in the norm of the whole gradient.
void check_results(const Golden& golden, const char* name, const Results& results) {
  for (size_t index = 0; index < results.losses.size(); ++index) {
    CHECK(std::abs(results.losses[index] / golden.expected.losses[index] - 1) < kMaxLossError);
  }
  double max_error = 0;
  for (const auto& [layer, role, tensor] : golden.tensors) {
    if (!tensor.trained_runs.count) continue;
    double squared_error = 0, squared_norm = 0;
    for (int64_t offset = 0; offset < tensor.trained_runs.count * FEDLAP_GROUP_SIZE; ++offset) {
      const double expected = golden.expected.gradient[tensor.trained_offset + offset];
      const double error = results.gradient[tensor.trained_offset + offset] - expected;
      squared_error += error * error;
      squared_norm += expected * expected;
    }
    CHECK(std::sqrt(squared_error / squared_norm) < kMaxGradientError);
    max_error = std::max(max_error, std::sqrt(squared_error / squared_norm));
  }
  std::printf("%s: the largest relative error of a tensor's gradient is %.3f\n", name, max_error);
}

// The definition of fedlap_product, as a port would write it first.
void multiply_by_definition(const fedlap_product* product) {
  const int64_t output_step = product->is_transposed ? 1 : product->weight_stride;
  const int64_t depth_step = product->is_transposed ? product->weight_stride : 1;
  for (int64_t token = 0; token < product->token_count; ++token) {
    for (int64_t output = 0; output < product->output_count; ++output) {
      float total = 0;
      for (int64_t first = 0; first < product->depth; first += FEDLAP_GROUP_SIZE) {
        const fedlap_group& group = product->input[first / FEDLAP_GROUP_SIZE * product->token_count + token];
        const int8_t* weights = product->weights + output * output_step + first * depth_step;
        int32_t sum = 0;
        for (int64_t index = 0; index < FEDLAP_GROUP_SIZE; ++index)
          sum += group.codes[index] * weights[index * depth_step];
        const int64_t scale_index = first / FEDLAP_SEGMENT_SIZE * product->scale_stride + output;
        total += group.scale * float(sum) * (product->scales ? product->scales[scale_index] : 1);
      }
      float& result = product->output[token * product->output_stride + output];
      result = (product->is_accumulating ? result : 0) + total;
    }
  }
}

void test_replaced_product(const Golden& golden) {
  static int call_count = 0;
  const ModelPointer model = golden.create_model(nullptr, [](const fedlap_product* product) {
    ++call_count;
    multiply_by_definition(product);
  });
  check_results(golden, "replaced product", golden.train_model(model.get()));
  CHECK(call_count > 0);
}

// Slow threads leave tasks to the others, also if the calling thread is one of them.
void test_unequal_threads(const Golden& golden) {
  static const std::thread::id caller_id = std::this_thread::get_id();
  static std::chrono::microseconds caller_delay, worker_delay;
  const ModelPointer model = golden.create_model(nullptr, [](const fedlap_product* product) {
    fedlap_product first_group = *product;  // Any function of the inputs serves, and this one is fast.
    first_group.depth = FEDLAP_GROUP_SIZE;
    multiply_by_definition(&first_group);
    std::this_thread::sleep_for(std::this_thread::get_id() == caller_id ? caller_delay : worker_delay);
  });
  const Results expected = golden.train_model(model.get(), {1, 0, nullptr, nullptr});
  for (std::chrono::microseconds* delay : {&caller_delay, &worker_delay}) {
    *delay = std::chrono::milliseconds(5);
    const Results results = golden.train_model(model.get(), {3, 0, nullptr, nullptr});
    CHECK(results.losses == expected.losses && results.gradient == expected.gradient);
    *delay = {};
  }
}

}  // namespace

void test_gradients(const Golden& golden) {
  for (int64_t index = 0; const char* name = fedlap_get_kernel_name(index); ++index) {
    const ModelPointer model = golden.create_model(name);
    const Results results = golden.train_model(model.get());
    check_results(golden, name, results);
    if (index > 0) continue;
    const Results recomputed = golden.train_model(model.get(), {3, 0, nullptr, nullptr});
    CHECK(recomputed.losses == results.losses && recomputed.gradient == results.gradient);
  }
  test_replaced_product(golden);
  test_unequal_threads(golden);
}
