// The byte-pair encoding of a GGUF file's vocabulary: byte-level, or SentencePiece.
#pragma once

#include <array>
#include <unordered_map>

#include "gguf/header.h"
#include "text/pre_tokenizer.h"

namespace fedlap::sdk {

using TokenIds = std::vector<int32_t>;

// It copies what it needs from the header. Any thread may use it.
class Tokenizer {
 public:
  explicit Tokenizer(const GgufHeader& header);
  Tokenizer(const Tokenizer&) = delete;

  // `text` is UTF-8, or a concatenation of that and results of escape_text. No BOS token is added.
  TokenIds encode_text(std::string_view text) const;
  // Returns `text` in a form whose special tokens, such as a pasted <|im_end|>, are encoded as ordinary text.
  // Throws kUnsupported if the vocabulary cannot express one in any other way.
  std::string escape_text(std::string_view text) const;

  // SentencePiece puts a space before each text, and after each added token.
  bool adds_space_prefix() const { return adds_space_prefix_; }

 private:
  // A token that is found in a text before the rest is split.
  struct AddedToken {
    std::string_view text;
    int32_t id;
    bool is_special;
  };
  struct Merge {
    uint32_t rank;
    int32_t id;
  };

  void read_added_tokens(const GgufHeader& header, const std::vector<std::string_view>& tokens);
  void read_byte_level_merges(const GgufHeader& header);
  void read_sentencepiece_merges(const GgufHeader& header, const std::vector<std::string_view>& tokens);
  int32_t find_token_id(std::string_view token) const;  // -1 if the vocabulary lacks it.
  template <class Visitor>
  void visit_leading_tokens(std::string_view text, Visitor visit_token) const;
  void encode_segment(std::string_view escaped_text, TokenIds& output) const;
  void apply_merges(TokenIds& ids, size_t start) const;

  std::string vocabulary_text_;
  std::unordered_map<std::string_view, int32_t> token_ids_;
  std::unordered_map<uint64_t, Merge> merges_;  // By the ids of the pair.
  std::vector<AddedToken> added_tokens_;        // Sorted by their texts.
  std::array<std::string, 256> byte_tokens_;
  std::array<int32_t, 256> byte_ids_;
  std::optional<PreTokenizer> pre_tokenizer_;  // SentencePiece has none.
  bool adds_space_prefix_ = false;
};

}  // namespace fedlap::sdk
