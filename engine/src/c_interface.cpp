// The functions of fedlap_engine.h. No exception leaves them.
#include <algorithm>
#include <cstdio>
#include <limits>

#include "error.h"
#include "pass.h"
#include "tensor_types.h"

using fedlap::check_argument;
using fedlap::check_range;

struct fedlap_model : fedlap::Model {
  using Model::Model;
};

namespace {

constexpr int64_t kMaxThreadCount = 256, kMaxValueCount = int64_t(1) << 56;

thread_local char error_message[256];

template <class Function>
int32_t convert_errors(Function function) noexcept {
  try {
    function();
    return FEDLAP_OK;
  } catch (const fedlap::Error& error) {
    std::snprintf(error_message, sizeof error_message, "%s", error.what());
    return error.status;
  } catch (const std::exception& error) {
    std::snprintf(error_message, sizeof error_message, "%s", error.what());
    return FEDLAP_OUT_OF_RESOURCES;
  }
}

}  // namespace

const char* fedlap_get_error() {
  return error_message;
}

const char* fedlap_get_kernel_name(int64_t index) {
  const fedlap::Kernels* kernels = fedlap::get_supported_kernels(index);
  return kernels ? kernels->name : nullptr;
}

int64_t fedlap_count_bytes(int32_t type, int64_t value_count) {
  const fedlap::BlockSize block = fedlap::get_block_size(type);
  if (!block.value_count || value_count < 0 || value_count > kMaxValueCount) return -1;
  return value_count % block.value_count ? -1 : value_count / block.value_count * block.size_bytes;
}

int32_t fedlap_convert_values(int32_t type, const void* input, int64_t value_count, int32_t output_type,
                              void* output) {
  return convert_errors([&] {
    check_argument(input && output, "input or output is NULL");
    check_argument(fedlap_count_bytes(type, value_count) >= 0, "value_count is not whole blocks of type");
    check_argument(output_type == FEDLAP_F32 || output_type == FEDLAP_BF16,
                   "output_type must be F32 or BF16");
    const fedlap::Kernels& kernels = *fedlap::get_supported_kernels(0);
    if (output_type == FEDLAP_F32)
      return kernels.decode_to_floats(type, input, value_count, static_cast<float*>(output));
    float floats[8 * FEDLAP_SEGMENT_SIZE];
    for (int64_t first = 0; first < value_count; first += std::size(floats)) {
      const int64_t count = std::min<int64_t>(std::size(floats), value_count - first);
      kernels.decode_to_floats(type, static_cast<const uint8_t*>(input) + fedlap_count_bytes(type, first),
                               count, floats);
      kernels.encode_bfloat16(floats, count, static_cast<uint16_t*>(output) + first);
    }
  });
}

int32_t fedlap_create_model(const fedlap_config* config, fedlap_model** model) {
  return convert_errors([&] {
    check_argument(config && model, "config or model is NULL");
    *model = new fedlap_model(*config);
  });
}

void fedlap_destroy_model(fedlap_model* model) {
  delete model;
}

int32_t fedlap_set_tensor(fedlap_model* model, int64_t layer, int32_t role, const fedlap_tensor* tensor) {
  return convert_errors([&] {
    check_argument(model && tensor, "model or tensor is NULL");
    model->set_tensor(layer, role, *tensor);
  });
}

int32_t fedlap_read_rows(const fedlap_model* model, int64_t layer, int32_t role, int64_t first_row,
                         int64_t row_count, uint16_t* output) {
  return convert_errors([&] {
    check_argument(model, "model is NULL");
    model->get_tensor(layer, role).read_bits(first_row, row_count, output);
  });
}

int32_t fedlap_compute_losses(const fedlap_model* model, const fedlap_example* examples,
                              int64_t example_count, const fedlap_training* training,
                              const fedlap_options* options, double* losses) {
  return convert_errors([&] {
    check_argument(model && examples && options && losses, "model, examples, options or losses is NULL");
    check_range("thread_count", options->thread_count, 1, kMaxThreadCount);
    check_range("memory_bytes", options->memory_bytes, 0, std::numeric_limits<int64_t>::max());
    model->check_tensors(training);
    const auto batches = fedlap::pack_examples(examples, example_count, model->config.vocabulary_size);
    std::fill_n(losses, example_count, 0.0);
    for (const fedlap::Batch& batch : batches) run_pass(*model, batch, training, *options, losses);
  });
}
