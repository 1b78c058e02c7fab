#include "golden.h"

#include <fstream>

namespace {

template <class Element>
struct Array {
  const Element* data;
  int64_t count;

  std::vector<Element> copy_elements() const { return {data, data + count}; }
};

struct ArrayReader {
  std::ifstream file;
  std::deque<std::vector<char>>& buffers;

  template <class Element>
  Array<Element> read_array() {
    int64_t size_bytes = 0;
    CHECK(file.read(reinterpret_cast<char*>(&size_bytes), sizeof size_bytes));
    char* bytes = buffers.emplace_back(size_bytes).data();
    CHECK(file.read(bytes, size_bytes));
    return {reinterpret_cast<const Element*>(bytes), size_bytes / int64_t(sizeof(Element))};
  }

  fedlap_source read_source() {
    const auto bytes = read_array<char>();
    return {bytes.data, -1, 0, bytes.count};
  }

  fedlap_runs read_runs() {
    const auto runs = read_array<uint32_t>();
    return {runs.data, runs.count};
  }
};

}  // namespace

Golden::Golden(const char* path) {
  ArrayReader reader{std::ifstream(path, std::ios::binary), buffers};
  const int64_t* sizes = reader.read_array<int64_t>().data;
  const float norm_epsilon = *reader.read_array<float>().data;
  const auto frequencies = reader.read_array<float>();
  config = {sizes[0], sizes[1],     sizes[2],         sizes[3], sizes[4], 2 * frequencies.count,
            sizes[5], norm_epsilon, frequencies.data, nullptr,  nullptr};
  const int64_t tensor_count = sizes[6], example_count = sizes[7];
  for (int64_t index = 0; index < tensor_count; ++index) {
    const int64_t* fields = reader.read_array<int64_t>().data;
    tensors.push_back(
        {fields[0],
         int32_t(fields[1]),
         {fields[2], fields[3], int32_t(fields[4]), int32_t(fields[5]), reader.read_source(),
          reader.read_runs(), reader.read_source(), FEDLAP_BF16, reader.read_runs(), fields[6]}});
  }
  for (int64_t index = 0; index < example_count; ++index) {
    const auto token_ids = reader.read_array<int32_t>(), positions = reader.read_array<int32_t>();
    examples.push_back({token_ids.data, token_ids.count, positions.data, positions.count});
  }
  values = reader.read_array<float>().copy_elements();
  expected = {reader.read_array<double>().copy_elements(), reader.read_array<float>().copy_elements()};
}

ModelPointer Golden::create_model(const char* kernel_name, fedlap_multiply_function multiply) const {
  fedlap_config changed = config;
  changed.kernel_name = kernel_name;
  changed.multiply = multiply;
  fedlap_model* model = nullptr;
  CHECK(fedlap_create_model(&changed, &model) == FEDLAP_OK);
  for (const GoldenTensor& tensor : tensors) {
    CHECK(fedlap_set_tensor(model, tensor.layer, tensor.role, &tensor.description) == FEDLAP_OK);
  }
  return {model, fedlap_destroy_model};
}

Results Golden::train_model(const fedlap_model* model, const fedlap_options& options) const {
  Results results{std::vector<double>(examples.size()), std::vector<float>(values.size())};
  const fedlap_training training{0, values.data(), results.gradient.data(), int64_t(values.size())};
  CHECK(fedlap_compute_losses(model, examples.data(), examples.size(), &training, &options,
                              results.losses.data()) == FEDLAP_OK);
  return results;
}
