// Splits a text into the words within which a byte-level tokenizer merges.
#pragma once

#include <string_view>
#include <vector>

namespace fedlap::sdk {

enum class PreTokenizer { kDefault, kGpt2, kSmolLm, kLlama3, kQwen2 };

// `name` is a GGUF file's tokenizer.ggml.pre.
PreTokenizer parse_pre_tokenizer(std::string_view name);

std::vector<std::string_view> split_into_words(PreTokenizer pre_tokenizer, std::string_view text);

}  // namespace fedlap::sdk
