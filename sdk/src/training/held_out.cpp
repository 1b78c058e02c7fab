#include "training/held_out.h"

#include <algorithm>
#include <map>
#include <optional>

#include "crypto/hash.h"
#include "text/unicode.h"

namespace fedlap::sdk {
namespace {

constexpr uint64_t kHeldOutInterval = 10, kKeyBase = uint64_t(1) << 31;
// Fewer distinct continuations of one opening may be edits of one chat.
constexpr size_t kMinContinuationCount = 4;

// A user's message, and the first reply after it.
struct Exchange {
  size_t question_index, reply_index;
};

std::optional<Exchange> find_exchange(const Chat& chat, size_t start) {
  const auto find_role = [&](size_t index, const char* role) {
    while (index < chat.messages.size() && chat.messages[index].role != role) ++index;
    return index;
  };
  const size_t question_index = find_role(start, "user"),
               reply_index = find_role(question_index, "assistant");
  if (reply_index == chat.messages.size()) return std::nullopt;
  return Exchange{question_index, reply_index};
}

// Returns the folded words as a JSON array.
std::string encode_words(const std::string& text) {
  const std::string folded = fold_text(text);
  std::string json = "[";
  for (const std::string_view word : split_at_whitespace(folded)) {
    json += json.size() > 1 ? ",\"" : "\"";
    for (const uint8_t byte : word) {
      if (byte == '"' || byte == '\\' || byte < 0x20) json += '\\';
      json += byte >= 0x20 ? std::string(1, byte) : byte == '\b' ? "b" : "u00" + encode_hex({&byte, 1});
    }
    json += '"';
  }
  return json + "]";
}

// The result has the hash's remainders for both kHeldOutInterval and kKeyBase.
uint64_t hash_exchange(const Chat& chat, Exchange exchange) {
  const std::string json = "[" + encode_words(chat.messages[exchange.question_index].content) + "," +
                           encode_words(chat.messages[exchange.reply_index].content) + "]";
  uint64_t remainder = 0;
  for (const uint8_t byte : compute_sha256(view_bytes(json)))
    remainder = (remainder * 256 + byte) % (kHeldOutInterval * kKeyBase);
  return remainder;
}

}  // namespace

std::vector<size_t> list_held_out_replies(const Chat& chat, ChatUse use) {
  std::optional<Exchange> exchange = find_exchange(chat, 0);
  if (exchange && use == ChatUse::kHeldOutAfterOpening) exchange = find_exchange(chat, exchange->reply_index);
  if (!exchange) return {};
  const std::vector<size_t>& indexes = chat.reply_indexes;
  return {std::lower_bound(indexes.begin(), indexes.end(), exchange->reply_index), indexes.end()};
}

HeldOutKey compute_held_out_key(const Chat& chat) {
  if (list_held_out_replies(chat, ChatUse::kHeldOut).empty()) return {};
  const Exchange opening = *find_exchange(chat, 0);
  const uint64_t hash = hash_exchange(chat, opening);
  if (hash % kHeldOutInterval) return {};
  const std::optional<Exchange> continuation = find_exchange(chat, opening.reply_index);
  return {uint32_t(hash % kKeyBase + 1),
          continuation ? uint32_t(hash_exchange(chat, *continuation) % kKeyBase) : 0};
}

std::vector<ChatUse> select_chat_uses(Span<const HeldOutKey> keys, std::set<uint32_t>& frequent_openings) {
  std::map<uint32_t, std::set<uint32_t>> continuations;
  std::map<uint32_t, size_t> chat_counts;
  for (const HeldOutKey& key : keys) {
    ++chat_counts[key.opening];
    continuations[key.opening].insert(key.continuation);
    if (continuations[key.opening].size() >= kMinContinuationCount) frequent_openings.insert(key.opening);
  }
  std::vector<ChatUse> uses;
  for (const auto& [opening, continuation] : keys) {
    // A chat without a continuation may get one later, so it must not permit training.
    const bool is_common =
        2 * chat_counts[opening] > keys.size() &&
        continuations[opening].size() - continuations[opening].count(0) >= kMinContinuationCount;
    uses.push_back(opening == 0                           ? ChatUse::kTrained
                   : !frequent_openings.count(opening)    ? ChatUse::kHeldOut
                   : continuation % kHeldOutInterval == 0 ? ChatUse::kHeldOutAfterOpening
                   : is_common                            ? ChatUse::kTrained
                                                          : ChatUse::kUnused);
  }
  return uses;
}

}  // namespace fedlap::sdk
