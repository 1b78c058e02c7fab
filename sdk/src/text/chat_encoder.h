// Converts chats to token windows by a job's compiled template. See src/fedlap/training/README.md.
#pragma once

#include <memory>

#include "text/chat.h"
#include "text/tokenizer.h"

namespace fedlap::sdk {

constexpr const char* kTemplateAssetName = "fedlap_template.json";
// A chat is encoded in segments of this many replies, so that the cost is linear in its length.
constexpr size_t kSegmentReplyCount = 16;

struct Example {
  TokenIds token_ids;
  std::vector<int32_t> target_positions;  // Ascending indexes of the tokens to predict. Never empty, never 0.
};

// Returns `example` if it fits, else windows of at most max_length tokens that cover its targets.
std::vector<Example> split_example(const Example& example, size_t max_length);

struct EncodedSegment {
  std::vector<Example> windows;
  bool is_complete = true;  // False if a reply is not supported, or lies past the limit on windows.
};

class ChatEncoder {
 public:
  // template_json is the asset kTemplateAssetName. No id reaches vocabulary_size, which is the model's.
  ChatEncoder(std::unique_ptr<const Tokenizer> tokenizer, std::string_view template_json, size_t max_length,
              int64_t vocabulary_size);

  size_t get_max_length() const { return max_length_; }
  // The windows' targets cover each token of the segment's replies once. It throws nothing that a chat
  // causes.
  EncodedSegment encode_segment(const Chat& chat, size_t segment, size_t max_window_count = SIZE_MAX) const;

 private:
  struct Turn {
    std::string prefix, reply_prefix, reply_suffix;
    bool strips_start, strips_end;
  };

  std::vector<const Message*> select_context(const Chat& chat, size_t stop) const;
  std::pair<TokenIds, TokenIds> encode_last_reply(const std::vector<const Message*>& messages) const;

  std::unique_ptr<const Tokenizer> tokenizer_;
  std::map<std::string, Turn> turns_;
  TokenIds bos_token_ids_;
  size_t max_length_;
  int64_t vocabulary_size_;
};

}  // namespace fedlap::sdk
