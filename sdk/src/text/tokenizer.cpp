#include "text/tokenizer.h"

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <queue>
#include <tuple>

#include "text/unicode.h"

namespace fedlap::sdk {
namespace {

// No UTF-8 text has this byte. Inside a special token it prevents the match, and is then removed.
constexpr char kEscapeByte = '\xff';
constexpr std::string_view kSpaceMarker = "\u2581";
// It bounds the time per byte of a text.
constexpr size_t kMaxTokenBytes = 1024;

enum TokenType { kNormal = 1, kUnknown = 2, kControl = 3, kUserDefined = 4 };

// llama.cpp gives these tokens a type by their text, whatever type the file stores.
constexpr std::string_view kControlTokens[] = {"<|im_end|>",
                                               "<|eot_id|>",
                                               "<|eom_id|>",
                                               "<|eot|>",
                                               "<|end|>",
                                               "<|endoftext|>",
                                               "<|end_of_text|>",
                                               "<|return|>",
                                               "<|call|>",
                                               "<|calls|>",
                                               "<|flush|>",
                                               "<|ifm|im_end|>",
                                               "<|tool_response>",
                                               "<turn|>",
                                               "</s>",
                                               "<eos>",
                                               "<end_of_turn>",
                                               "<end_of_utterance>",
                                               "<EOT>",
                                               "_<EOT>",
                                               "[EOT]",
                                               "[EOS]",
                                               "[e~[",
                                               "<\uff5cend\u2581of\u2581sentence\uff5c>"};
constexpr std::string_view kUserDefinedTokens[] = {"<|channel|>", "<|message|>", "<|start|>",
                                                   "<|constrain|>"};

uint64_t combine_ids(int32_t left_id, int32_t right_id) {
  return uint64_t(uint32_t(left_id)) << 32 | uint32_t(right_id);
}

}  // namespace

Tokenizer::Tokenizer(const GgufHeader& header) {
  auto tokens = header.get_array<std::string_view>("tokenizer.ggml.tokens");
  for (const std::string_view token : tokens) {
    check_support(token.size() <= kMaxTokenBytes, "a token has ", token.size(), " bytes; the limit is ",
                  kMaxTokenBytes);
    vocabulary_text_ += token;
  }
  token_ids_.reserve(tokens.size());
  for (size_t id = 0, offset = 0; id < tokens.size(); offset += tokens[id++].size()) {
    tokens[id] = std::string_view(vocabulary_text_).substr(offset, tokens[id].size());
    token_ids_[tokens[id]] = int32_t(id);
  }
  read_added_tokens(header, tokens);
  const auto model = header.get_value<std::string_view>("tokenizer.ggml.model");
  check_support(model == "gpt2" || model == "llama",
                "the GGUF file's tokenizer.ggml.model must be gpt2 or llama");
  model == "gpt2" ? read_byte_level_merges(header) : read_sentencepiece_merges(header, tokens);
  for (int byte = 0; byte < 256; ++byte) byte_ids_[byte] = find_token_id(byte_tokens_[byte]);
}

void Tokenizer::read_added_tokens(const GgufHeader& header, const std::vector<std::string_view>& tokens) {
  auto types = header.get_array<int64_t>("tokenizer.ggml.token_type");
  types.resize(tokens.size(), kNormal);
  std::map<std::string_view, bool> is_special;
  for (size_t id = 0; id < tokens.size(); ++id) {
    if (std::count(std::begin(kControlTokens), std::end(kControlTokens), tokens[id])) types[id] = kControl;
    if (std::count(std::begin(kUserDefinedTokens), std::end(kUserDefinedTokens), tokens[id]))
      types[id] = kUserDefined;
    if (types[id] >= kUnknown && types[id] <= kUserDefined && !tokens[id].empty())
      is_special[tokens[id]] |= types[id] != kUserDefined;
  }
  for (const auto& [text, is_special_token] : is_special) {
    for (size_t offset = 0; offset < text.size();)
      read_code_point(text, offset);  // A match must not cut a character.
    added_tokens_.push_back({text, find_token_id(text), is_special_token});
  }
}

void Tokenizer::read_byte_level_merges(const GgufHeader& header) {
  pre_tokenizer_ = parse_pre_tokenizer(header.get_value<std::string_view>("tokenizer.ggml.pre", "default"));
  // A visible Latin-1 character stands for its byte. The other bytes take the characters from U+0100 on.
  for (char32_t byte = 0, next_code_point = 0x100; byte < 256; ++byte) {
    const bool is_visible = (byte > 0x20 && byte < 0x7f) || (byte > 0xa0 && byte != 0xad);
    byte_tokens_[byte] = encode_utf8(is_visible ? byte : next_code_point++);
  }
  const auto merges = header.get_array<std::string_view>("tokenizer.ggml.merges");
  merges_.reserve(merges.size());
  for (uint32_t rank = 0; rank < merges.size(); ++rank) {
    const size_t offset = merges[rank].find(' ');
    check_input(offset != std::string_view::npos, "merge ", rank, " of the GGUF file has no space");
    const std::string_view left = merges[rank].substr(0, offset), right = merges[rank].substr(offset + 1);
    const int32_t left_id = find_token_id(left), right_id = find_token_id(right),
                  id = find_token_id(std::string(left) += right);
    check_input(std::min({left_id, right_id, id}) >= 0, "merge ", rank,
                " of the GGUF file needs an unknown token");
    merges_[combine_ids(left_id, right_id)] = {rank, id};
  }
}

// Any two tokens that form a third are a merge. The highest score is first, then the longest left part.
void Tokenizer::read_sentencepiece_merges(const GgufHeader& header,
                                          const std::vector<std::string_view>& tokens) {
  adds_space_prefix_ = header.get_value<bool>("tokenizer.ggml.add_space_prefix", true);
  for (int byte = 0; byte < 256; ++byte) {
    char token[8];
    byte_tokens_[byte].assign(token, std::snprintf(token, sizeof token, "<0x%02X>", byte));
  }
  auto scores = header.get_array<double>("tokenizer.ggml.scores");
  scores.resize(tokens.size());
  std::vector<std::tuple<double, int, int32_t, uint64_t>> merges;
  for (const auto& [token, id] : token_ids_) {
    check_input(!std::isnan(scores[id]), "the score of token ", id, " is NaN");
    int left_length = 0;
    for (size_t offset = 1; offset < token.size(); ++offset) {
      if ((token[offset] & 0xc0) == 0x80) continue;
      ++left_length;
      const int32_t left_id = find_token_id(token.substr(0, offset));
      const int32_t right_id = left_id < 0 ? -1 : find_token_id(token.substr(offset));
      if (right_id >= 0) merges.emplace_back(-scores[id], -left_length, id, combine_ids(left_id, right_id));
    }
  }
  std::sort(merges.begin(), merges.end());
  for (uint32_t rank = 0; rank < merges.size(); ++rank)
    merges_[std::get<3>(merges[rank])] = {rank, std::get<2>(merges[rank])};
}

int32_t Tokenizer::find_token_id(std::string_view token) const {
  const auto found = token_ids_.find(token);
  return found == token_ids_.end() ? -1 : found->second;
}

// Visits the added tokens with which `text` starts, the shortest first.
template <class Visitor>
void Tokenizer::visit_leading_tokens(std::string_view text, Visitor visit_token) const {
  auto first = added_tokens_.begin(), stop = added_tokens_.end();
  for (size_t offset = 0; offset < text.size() && first != stop; ++offset) {
    first = std::partition_point(first, stop, [&](const AddedToken& token) {
      return uint8_t(token.text[offset]) < uint8_t(text[offset]);
    });
    stop = std::partition_point(first, stop,
                                [&](const AddedToken& token) { return token.text[offset] == text[offset]; });
    if (first != stop && first->text.size() == offset + 1) visit_token(*first++);
  }
}

TokenIds Tokenizer::encode_text(std::string_view text) const {
  TokenIds ids;
  size_t start = 0;
  for (size_t offset = 0; offset < text.size();) {
    const AddedToken* longest = nullptr;
    visit_leading_tokens(text.substr(offset), [&](const AddedToken& token) { longest = &token; });
    if (longest) {
      encode_segment(text.substr(start, offset - start), ids);
      ids.push_back(longest->id);
      start = offset + longest->text.size();
    }
    offset = std::max(offset + 1, start);
  }
  encode_segment(text.substr(start), ids);
  return ids;
}

std::string Tokenizer::escape_text(std::string_view text) const {
  std::string escaped;
  std::map<int32_t, const AddedToken*> escaped_tokens;
  for (size_t offset = 0; offset < text.size();) {
    const size_t start = offset;
    read_code_point(text, offset);
    escaped += text.substr(start, offset - start);
    visit_leading_tokens(text.substr(start), [&](const AddedToken& token) {
      if (!token.is_special || strip_whitespace(token.text).empty()) return;
      escaped += kEscapeByte;
      escaped_tokens[token.id] = &token;
    });
  }
  // The merges, or a token within the token, could still give a special id.
  for (const auto& [escaped_id, token] : escaped_tokens) {
    size_t offset = 0;
    read_code_point(token->text, offset);
    for (const int32_t id : encode_text(std::string(token->text).insert(offset, 1, kEscapeByte))) {
      const auto is_same_special_token = [&](const AddedToken& other) {
        return other.is_special && other.id == id;
      };
      check_support(std::none_of(added_tokens_.begin(), added_tokens_.end(), is_same_special_token),
                    "a chat contains a special token that the tokenizer cannot read as text");
    }
  }
  return escaped;
}

// A character or byte without a token is omitted.
void Tokenizer::encode_segment(std::string_view escaped_text, TokenIds& output) const {
  std::string text(escaped_text);
  text.erase(std::remove(text.begin(), text.end(), kEscapeByte), text.end());
  if (text.empty()) return;
  if (pre_tokenizer_) {
    for (const std::string_view word : split_into_words(*pre_tokenizer_, text)) {
      if (pre_tokenizer_ == PreTokenizer::kLlama3) {  // It prefers a token for the whole word to the merges.
        std::string token;
        for (const uint8_t byte : word) token += byte_tokens_[byte];
        if (const int32_t id = find_token_id(token); id >= 0) {
          output.push_back(id);
          continue;
        }
      }
      const size_t start = output.size();
      for (const uint8_t byte : word) {
        if (byte_ids_[byte] >= 0) output.push_back(byte_ids_[byte]);
      }
      apply_merges(output, start);
    }
    return;
  }
  if (adds_space_prefix_) text.insert(0, " ");
  const size_t start = output.size();
  for (size_t offset = 0, first = 0; first < text.size(); first = offset) {
    const bool is_space = read_code_point(text, offset) == ' ';
    const auto character = is_space ? kSpaceMarker : std::string_view(text).substr(first, offset - first);
    if (const int32_t id = find_token_id(character); id >= 0) {
      output.push_back(id);
    } else if (std::all_of(character.begin(), character.end(),
                           [&](uint8_t byte) { return byte_ids_[byte] >= 0; })) {
      for (const uint8_t byte : character) output.push_back(byte_ids_[byte]);
    }
  }
  apply_merges(output, start);
}

// Merges ids[start:] in the order of the ranks, and from the left within one rank.
void Tokenizer::apply_merges(TokenIds& ids, size_t start) const {
  const auto count = int32_t(ids.size() - start);
  if (count < 2) return;
  int32_t* const symbols = ids.data() + start;  // A symbol that has joined its predecessor is -1.
  std::vector<int32_t> previous(count + 1), next(count);
  for (int32_t index = 0; index < count; ++index) previous[index] = index - 1, next[index] = index + 1;
  const auto find_merge = [&](int32_t index) -> const Merge* {
    if (index < 0 || next[index] == count) return nullptr;
    const auto found = merges_.find(combine_ids(symbols[index], symbols[next[index]]));
    return found == merges_.end() ? nullptr : &found->second;
  };
  using Candidate =
      std::tuple<uint32_t, int32_t, int32_t>;  // The rank, the left symbol's index, and the new id.
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  const auto add_candidate = [&](int32_t index) {
    if (const Merge* merge = find_merge(index)) candidates.emplace(merge->rank, index, merge->id);
  };
  for (int32_t index = 0; index < count; ++index) add_candidate(index);
  while (!candidates.empty()) {
    const auto [rank, index, id] = candidates.top();
    candidates.pop();
    if (const Merge* merge = find_merge(index); !merge || merge->id != id) continue;
    symbols[index] = id;
    symbols[next[index]] = -1;
    next[index] = next[next[index]];
    previous[next[index]] = index;
    add_candidate(previous[index]);
    add_candidate(index);
  }
  ids.erase(std::remove(ids.begin() + start, ids.end(), -1), ids.end());
}

}  // namespace fedlap::sdk
