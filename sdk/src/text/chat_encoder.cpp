#include "text/chat_encoder.h"

#include <algorithm>

#include "common/json.h"
#include "text/unicode.h"

namespace fedlap::sdk {
namespace {

// The first message follows a default system prompt. The text around any other is repeated for each.
constexpr size_t kMaxFirstPrefixLength = 8192, kMaxAffixLength = 256;

std::string read_affix(const JsonView& value, size_t max_length) {
  const std::string text = value.get_string_or();
  check_input(count_characters(text) <= max_length, "a text of the template's turns has over ", max_length,
              " characters");
  return text;
}

bool starts_with(const TokenIds& ids, const TokenIds& prefix) {
  return ids.size() >= prefix.size() && std::equal(prefix.begin(), prefix.end(), ids.begin());
}

// A window gives its first target at least half of max_length as context, if the sequence has that much, and
// starts with the sequence's first bos_count tokens. Returns false if max_window_count is too small.
bool append_windows(const Example& sequence, int64_t max_length, int64_t bos_count, size_t max_window_count,
                    std::vector<Example>& windows) {
  const auto& [ids, targets] = sequence;
  for (auto target = targets.begin(); target != targets.end();) {
    if (windows.size() == max_window_count) return false;
    const auto stop_target =
        std::lower_bound(target, targets.end(), std::max<int64_t>(*target - max_length / 2, 0) + max_length);
    const int64_t stop = stop_target[-1] + 1, start = std::max<int64_t>(stop - max_length, 0);
    Example window{{ids.begin() + start, ids.begin() + stop}, {}};
    std::copy_n(ids.begin(), std::min(bos_count, *target - start), window.token_ids.begin());
    for (; target != stop_target; ++target) window.target_positions.push_back(*target - start);
    windows.push_back(std::move(window));
  }
  return true;
}

}  // namespace

std::vector<Example> split_example(const Example& example, size_t max_length) {
  if (example.token_ids.size() <= max_length) return {example};
  std::vector<Example> windows;
  append_windows(example, max_length, 1, SIZE_MAX, windows);
  return windows;
}

ChatEncoder::ChatEncoder(std::unique_ptr<const Tokenizer> tokenizer, std::string_view template_json,
                         size_t max_length, int64_t vocabulary_size)
    : tokenizer_(std::move(tokenizer)) {
  const JsonView table = JsonView::parse_text(template_json, "template");
  check_support(table["format_version"].get_integer() == 1, "template.format_version must be 1");
  check_input(max_length >= 2, "max_length must be at least 2; got ", max_length);
  max_length_ = std::min<uint64_t>(max_length, table["context_length"].get_integer(2));
  vocabulary_size_ = std::min(vocabulary_size, table["vocabulary_size"].get_integer(1));
  for (const JsonView& id : table["bos_token_ids"].list_items())
    bos_token_ids_.push_back(id.get_integer(0, INT32_MAX));
  for (const std::string& key : table["turns"].list_keys()) {
    const JsonView turn = table["turns"][key];
    const bool follows_dialogue = key.rfind("user", 0) == 0 || key.rfind("assistant", 0) == 0;
    turns_[key] = {read_affix(turn["prefix"], follows_dialogue ? kMaxAffixLength : kMaxFirstPrefixLength),
                   read_affix(turn["reply_prefix"], kMaxAffixLength),
                   read_affix(turn["reply_suffix"], kMaxAffixLength),
                   turn["strips_start"].get_boolean_or(false), turn["strips_end"].get_boolean_or(false)};
  }
}

// Each reply follows its own prompt. Replies share a sequence if that changes no prompt.
EncodedSegment ChatEncoder::encode_segment(const Chat& chat, size_t segment, size_t max_window_count) const {
  const size_t first_reply = segment * kSegmentReplyCount;
  if (!is_plain_chat(chat) || first_reply >= chat.reply_indexes.size()) return {{}, false};
  EncodedSegment result;
  Example sequence;
  const auto finish_sequence = [&] {
    const auto is_bos_token = [&](int32_t id) {
      return std::count(bos_token_ids_.begin(), bos_token_ids_.end(), id);
    };
    const auto& ids = sequence.token_ids;
    const auto bos_count = std::find_if_not(ids.begin(), ids.end(), is_bos_token) - ids.begin();
    result.is_complete &= append_windows(sequence, max_length_, bos_count, max_window_count, result.windows);
    sequence.target_positions.clear();
  };
  size_t next_message = chat.reply_indexes[first_reply];
  std::vector<const Message*> messages = select_context(chat, next_message);
  for (size_t reply = first_reply;
       reply < std::min(first_reply + kSegmentReplyCount, chat.reply_indexes.size()); ++reply) {
    while (next_message <= chat.reply_indexes[reply]) messages.push_back(&chat.messages[next_message++]);
    try {
      const auto [prompt, completion] = encode_last_reply(messages);
      if (!starts_with(prompt, sequence.token_ids)) finish_sequence();
      sequence.token_ids = prompt;
      for (const int32_t id : completion) {
        if (!sequence.token_ids.empty()) sequence.target_positions.push_back(sequence.token_ids.size());
        sequence.token_ids.push_back(id);
      }
    } catch (const Error&) {
      result.is_complete = false;
    }
  }
  finish_sequence();
  return result;
}

// Returns the messages before `stop`, without the older turns that no window of a later reply can reach.
std::vector<const Message*> ChatEncoder::select_context(const Chat& chat, size_t stop) const {
  const std::vector<Message>& messages = chat.messages;
  const size_t first = messages[0].role != "user" && messages[0].role != "assistant";
  size_t start = stop;
  for (size_t token_count = 0; start > first + 1 && token_count < max_length_;)
    token_count += tokenizer_->encode_text(messages[--start].content).size() + 1;
  if (start <= first + 1) start = first;
  std::vector<const Message*> context(first, &messages[0]);
  // Templates require the dialogue to begin with a user message.
  size_t user_index = start;
  while (user_index > first && messages[user_index].role != "user") --user_index;
  if (user_index < start && messages[user_index].role == "user") context.push_back(&messages[user_index]);
  for (size_t index = start; index < stop; ++index) context.push_back(&messages[index]);
  return context;
}

// Returns the tokens of the prompt, as inference encodes it, and those of the completion.
std::pair<TokenIds, TokenIds> ChatEncoder::encode_last_reply(
    const std::vector<const Message*>& messages) const {
  std::vector<std::string> roles{""};
  for (const Message* message : messages)
    roles.push_back(message == messages.back() ? "reply" : message->role);
  roles.emplace_back();
  std::string prompt_text, completion_text;
  for (size_t index = 0; index < messages.size(); ++index) {
    const auto found = turns_.find(roles[index] + "," + roles[index + 1] + "," + roles[index + 2]);
    check_support(found != turns_.end(), "the chat template refuses an order of roles");
    const Turn& turn = found->second;
    const std::string content = tokenizer_->escape_text(
        strip_whitespace(messages[index]->content, turn.strips_start, turn.strips_end));
    prompt_text += turn.prefix;
    if (index + 1 < messages.size()) {
      prompt_text += content;
    } else {
      completion_text = turn.reply_prefix + content + turn.reply_suffix;
    }
  }
  TokenIds prompt = tokenizer_->encode_text(prompt_text),
           completion = tokenizer_->encode_text(prompt_text + completion_text);
  // If a token spans the end of the prompt, the completion is encoded by itself. Where that would add a
  // space, the spanning token becomes the first target.
  if (starts_with(completion, prompt) || tokenizer_->adds_space_prefix()) {
    const auto [prompt_end, completion_start] =
        std::mismatch(prompt.begin(), prompt.end(), completion.begin(), completion.end());
    prompt.erase(prompt_end, prompt.end());
    completion.erase(completion.begin(), completion_start);
  } else {
    completion = tokenizer_->encode_text(completion_text);
  }
  for (const TokenIds* ids : {&prompt, &completion}) {
    for (const int32_t id : *ids) check_support(id < vocabulary_size_, "a token has no embedding");
  }
  return {prompt, completion};
}

}  // namespace fedlap::sdk
