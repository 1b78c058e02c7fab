// A GGUF file as a model: its sizes, and its tensors under the names that a job's layout uses.
#pragma once

#include <memory>

#include "common/mapped_file.h"
#include "fedlap_engine.h"
#include "gguf/header.h"

namespace fedlap::sdk {

struct BlockLayout;
class Tokenizer;

// Throws the Error for a failure of the engine.
void check_engine_status(int32_t status);

struct ModelTensor : GgufEntry {
  int64_t layer;
  fedlap_role role;
  bool is_interleaved;  // See fedlap_tensor.
};

// Only the constructor reads the mapping, so a later truncation of the file gives kIntegrity, not SIGBUS.
// Any thread may use it.
class ModelFile {
 public:
  // Throws kUnsupported unless the model is a dense llama, qwen2 or qwen3.
  explicit ModelFile(const std::string& path);

  int get_descriptor() const { return file_.get_descriptor(); }
  uint64_t get_size_bytes() const { return file_.get_bytes().size(); }
  const fedlap_config& get_config() const { return config_; }
  // By their names in Transformers.
  const std::map<std::string, ModelTensor>& get_tensors() const { return tensors_; }
  // Throws kInvalidInput unless the file has each of the block's tensors with its shape.
  std::vector<ModelTensor> list_block_tensors(const BlockLayout& block) const;

  std::unique_ptr<const Tokenizer> load_tokenizer() const;
  void read_bytes(uint64_t offset, Span<uint8_t> output) const;
  // Writes the block's values from first_value on, in block order, dequantised and rounded to bfloat16.
  void read_values(const BlockLayout& block, uint64_t first_value, Span<uint16_t> output) const;

 private:
  void read_config(const GgufHeader& header, const std::string& architecture);
  void read_tensor_names(const GgufHeader& header, const std::string& architecture);

  MappedFile file_;
  uint64_t header_size_bytes_;
  fedlap_config config_{};
  std::vector<float> rope_frequencies_;
  std::map<std::string, ModelTensor> tensors_;
};

}  // namespace fedlap::sdk
