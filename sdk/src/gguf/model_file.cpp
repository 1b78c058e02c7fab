#include "gguf/model_file.h"

#include <unistd.h>

#include <cerrno>
#include <cmath>

#include "protocol/descriptor.h"
#include "text/tokenizer.h"

namespace fedlap::sdk {
namespace {

constexpr int64_t kMaxLayerCount = 1024, kMaxSize = 1 << 21;
constexpr int64_t kReadRowCount = 128;  // A multiple of every head size.
constexpr const char* kRopeDivisorsName = "rope_freqs.weight";

struct TensorName {
  fedlap_role role;
  const char *gguf_name, *name;
  const char* architecture = nullptr;  // The only one that has the tensor.
};

constexpr TensorName kTensorNames[] = {
    {FEDLAP_QUERY, "attn_q.weight", "self_attn.q_proj.weight"},
    {FEDLAP_KEY, "attn_k.weight", "self_attn.k_proj.weight"},
    {FEDLAP_VALUE, "attn_v.weight", "self_attn.v_proj.weight"},
    {FEDLAP_ATTENTION_OUTPUT, "attn_output.weight", "self_attn.o_proj.weight"},
    {FEDLAP_GATE, "ffn_gate.weight", "mlp.gate_proj.weight"},
    {FEDLAP_UP, "ffn_up.weight", "mlp.up_proj.weight"},
    {FEDLAP_DOWN, "ffn_down.weight", "mlp.down_proj.weight"},
    {FEDLAP_ATTENTION_NORM, "attn_norm.weight", "input_layernorm.weight"},
    {FEDLAP_FEED_FORWARD_NORM, "ffn_norm.weight", "post_attention_layernorm.weight"},
    {FEDLAP_QUERY_BIAS, "attn_q.bias", "self_attn.q_proj.bias", "qwen2"},
    {FEDLAP_KEY_BIAS, "attn_k.bias", "self_attn.k_proj.bias", "qwen2"},
    {FEDLAP_VALUE_BIAS, "attn_v.bias", "self_attn.v_proj.bias", "qwen2"},
    {FEDLAP_QUERY_NORM, "attn_q_norm.weight", "self_attn.q_norm.weight", "qwen3"},
    {FEDLAP_KEY_NORM, "attn_k_norm.weight", "self_attn.k_norm.weight", "qwen3"},
    {FEDLAP_EMBEDDING, "token_embd.weight", "model.embed_tokens.weight"},
    {FEDLAP_OUTPUT_NORM, "output_norm.weight", "model.norm.weight"},
    {FEDLAP_OUTPUT, "output.weight", "lm_head.weight"},
};

}  // namespace

void check_engine_status(int32_t status) {
  if (status == FEDLAP_OK) return;
  throw Error(status == FEDLAP_INVALID_ARGUMENT  ? ErrorCode::kUnsupported
              : status == FEDLAP_INTEGRITY_ERROR ? ErrorCode::kIntegrity
              : status == FEDLAP_CANCELLED       ? ErrorCode::kCancelled
                                                 : ErrorCode::kOutOfResources,
              fedlap_get_error());
}

ModelFile::ModelFile(const std::string& path) : file_(path) {
  const GgufHeader header(file_.get_bytes(), get_size_bytes());
  header_size_bytes_ = header.get_size_bytes();
  const std::string architecture(header.get_value<std::string_view>("general.architecture"));
  check_support(architecture == "llama" || architecture == "qwen2" || architecture == "qwen3",
                "the GGUF file's general.architecture must be llama, qwen2 or qwen3");
  read_config(header, architecture);
  read_tensor_names(header, architecture);
  config_.vocabulary_size = tensors_.at("model.embed_tokens.weight").row_count;
}

// The service refuses a file with any other setting that changes the logits. See docs/gguf.md.
void ModelFile::read_config(const GgufHeader& header, const std::string& architecture) {
  const auto get_size = [&](const char* key, std::optional<int64_t> default_size = std::nullopt,
                            int64_t max_size = kMaxSize) {
    const auto size = header.get_value<int64_t>(architecture + key, default_size);
    check_input(size >= 1 && size <= max_size, architecture, key, " must be from 1 to ", max_size, "; got ",
                size);
    return size;
  };
  config_.layer_count = get_size(".block_count", std::nullopt, kMaxLayerCount);
  config_.hidden_size = get_size(".embedding_length");
  config_.intermediate_size = get_size(".feed_forward_length");
  config_.head_count = get_size(".attention.head_count");
  config_.key_head_count = get_size(".attention.head_count_kv", config_.head_count);
  config_.head_size = get_size(".attention.key_length", config_.hidden_size / config_.head_count);
  check_support(config_.head_size == 64 || config_.head_size == 128, "the head size must be 64 or 128; got ",
                config_.head_size);
  config_.norm_epsilon = header.get_value<double>(architecture + ".attention.layer_norm_rms_epsilon");

  rope_frequencies_.assign(config_.head_size / 2, 1);  // It holds the divisors first.
  if (const auto found = header.get_tensors().find(kRopeDivisorsName); found != header.get_tensors().end()) {
    const GgufEntry& entry = found->second;
    check_support(entry.type == FEDLAP_F32 && entry.size_bytes == view_bytes(rope_frequencies_).size(),
                  kRopeDivisorsName, " must have ", rope_frequencies_.size(), " values of type F32");
    std::memcpy(rope_frequencies_.data(), file_.get_bytes().data() + entry.offset, entry.size_bytes);
  }
  const auto base = header.get_value<double>(architecture + ".rope.freq_base", 1e4);
  for (size_t index = 0; index < rope_frequencies_.size(); ++index)
    rope_frequencies_[index] = std::pow(base, -2.0 * index / config_.head_size) / rope_frequencies_[index];
  config_.rope_frequencies = rope_frequencies_.data();
}

void ModelFile::read_tensor_names(const GgufHeader& header, const std::string& architecture) {
  const auto& entries = header.get_tensors();
  for (const TensorName& names : kTensorNames) {
    if (names.architecture && architecture != names.architecture) continue;
    const bool is_in_layer = names.role < FEDLAP_EMBEDDING;
    for (int64_t layer = 0; layer < (is_in_layer ? config_.layer_count : 1); ++layer) {
      const auto add_prefix = [&](const char* prefix, const char* name) {
        return is_in_layer ? prefix + std::to_string(layer) + "." + name : name;
      };
      const std::string gguf_name = add_prefix("blk.", names.gguf_name);
      if (names.role == FEDLAP_OUTPUT && !entries.count(gguf_name)) continue;
      check_support(entries.count(gguf_name), "the GGUF file lacks the tensor ", gguf_name);
      const ModelTensor tensor{entries.at(gguf_name), layer, names.role,
                               architecture == "llama" && names.role <= FEDLAP_KEY};
      check_input(!tensor.is_interleaved || tensor.row_count % config_.head_size == 0, "the rows of ",
                  gguf_name, " are not whole heads");
      tensors_.emplace(add_prefix("model.layers.", names.name), tensor);
    }
  }
  check_support(tensors_.size() + entries.count(kRopeDivisorsName) == entries.size(),
                "the GGUF file has a tensor that is not part of ", architecture);
}

std::vector<ModelTensor> ModelFile::list_block_tensors(const BlockLayout& block) const {
  std::vector<ModelTensor> tensors;
  for (const TensorLayout& layout : block.tensors) {
    const auto found = tensors_.find(layout.name);
    check_input(found != tensors_.end() && !layout.shape.empty() &&
                    layout.shape.back() == found->second.column_count &&
                    layout.value_count == uint64_t(found->second.row_count * found->second.column_count),
                "the base file lacks tensor ", tensors.size(), " of a block, or has it with another shape");
    tensors.push_back(found->second);
  }
  return tensors;
}

std::unique_ptr<const Tokenizer> ModelFile::load_tokenizer() const {
  Bytes header_bytes(header_size_bytes_);
  read_bytes(0, header_bytes);
  return std::make_unique<Tokenizer>(GgufHeader(header_bytes, get_size_bytes()));
}

void ModelFile::read_bytes(uint64_t offset, Span<uint8_t> output) const {
  for (size_t size_bytes = 0; size_bytes < output.size();) {
    const ssize_t result =
        pread(get_descriptor(), &output[size_bytes], output.size() - size_bytes, offset + size_bytes);
    if (result > 0) {
      size_bytes += result;
    } else if (result == 0 || errno != EINTR) {
      throw_error(ErrorCode::kIntegrity, "cannot read the base file at offset ", offset + size_bytes, ": ",
                  result ? std::strerror(errno) : "end of file");
    }
  }
}

void ModelFile::read_values(const BlockLayout& block, uint64_t first_value, Span<uint16_t> output) const {
  for (const ModelTensor& tensor : list_block_tensors(block)) {
    const uint64_t column_count = tensor.column_count, row_bytes = tensor.size_bytes / tensor.row_count;
    const int64_t head_size = tensor.is_interleaved ? config_.head_size : 1;
    const uint64_t value_count = tensor.row_count * column_count;
    Bytes stored_rows;
    std::vector<uint16_t> row_values;
    for (int64_t first_row = -1; first_value < value_count && !output.empty();) {
      const int64_t row = first_value / column_count, head_row = row % head_size;
      if (first_row != row - row % kReadRowCount) {
        first_row = row - row % kReadRowCount;
        stored_rows.resize(std::min(kReadRowCount, tensor.row_count - first_row) * row_bytes);
        read_bytes(tensor.offset + first_row * row_bytes, stored_rows);
      }
      const int64_t stored_row = row + head_row - (2 * head_row < head_size ? 0 : head_size - 1);
      row_values.resize(column_count);
      check_engine_status(fedlap_convert_values(tensor.type,
                                                &stored_rows[(stored_row - first_row) * row_bytes],
                                                column_count, FEDLAP_BF16, row_values.data()));
      const size_t column = first_value % column_count,
                   count = std::min<size_t>(column_count - column, output.size());
      std::copy_n(&row_values[column], count, output.data());
      output = output.subspan(count);
      first_value += count;
    }
    if (output.empty()) return;
    first_value -= value_count;
  }
  check_input(output.empty(), "a range of values lies past the end of its block");
}

}  // namespace fedlap::sdk
