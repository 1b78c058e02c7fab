#include "text/chat.h"

#include <algorithm>

#include "common/error.h"
#include "common/json.h"
#include "protocol/periods.h"
#include "text/unicode.h"

namespace fedlap::sdk {
namespace {

constexpr size_t kMaxPlainCharacterCount = 1 << 20;
constexpr double kMinUnixSeconds = -62135596800, kMaxUnixSeconds = 253402300799;  // The years 1 to 9999.
constexpr int kMinutesPerDay = 24 * 60;
// Published templates react to these texts.
constexpr const char* kControlTexts[] = {"<think>",         "<tool_call>",      "</tool_call>",
                                         "<tool_response>", "</tool_response>", "/think",
                                         "/no_think",       "/nothink",         "/system_override"};

bool is_one_of(std::string_view text, std::initializer_list<std::string_view> choices) {
  return std::count(choices.begin(), choices.end(), text);
}

void check_keys(const JsonView& object, std::initializer_list<std::string_view> known_keys) {
  for (const std::string& key : object.list_keys()) {
    check_input(
        is_one_of(key, known_keys) || is_one_of(key, {"id", "metadata", "weight"}) || object[key].is_null(),
        object.get_path(), " has an unknown field");
  }
}

bool is_target(const JsonView& object) {
  const double weight = object["weight"].get_number_or(1, 0, 1);
  check_input(weight == 0 || weight == 1, object.get_path(), ".weight must be 0 or 1");
  return weight;
}

// Removes HH:MM from the start of `text`, and returns it in minutes.
int read_minutes(std::string_view& text) {
  const auto get_digit = [&](size_t index) {
    return text[index] >= '0' && text[index] <= '9' ? text[index] - '0' : 99;
  };
  check_input(text.size() >= 5 && text[2] == ':', "chat.created_at needs a time of the form HH:MM");
  const int hour = 10 * get_digit(0) + get_digit(1), minute = 10 * get_digit(3) + get_digit(4);
  check_input(hour < 24 && minute < 60, "chat.created_at has an invalid hour or minute");
  text.remove_prefix(5);
  return 60 * hour + minute;
}

// A time without an offset is in UTC.
int parse_creation_day(const JsonView& value) {
  if (value.is_null()) return kUndatedDay;
  if (!value.is_string()) return convert_unix_time_to_day(value.get_number(kMinUnixSeconds, kMaxUnixSeconds));
  std::string_view text = value.get_string();
  const Period date = parse_period(std::string(text.substr(0, 10)));
  check_input(date.length == "day" && (text.size() == 10 || text[10] == 'T' || text[10] == ' '),
              "chat.created_at is not an RFC 3339 time");
  if (text.size() == 10) return date.first_day;
  text.remove_prefix(11);
  int minutes = read_minutes(text);
  text.remove_prefix(std::min(text.find_first_not_of(":.0123456789"), text.size()));  // The seconds.
  if (!text.empty() && (text[0] == '+' || text[0] == '-')) {
    const int sign = text[0] == '+' ? 1 : -1;
    text.remove_prefix(1);
    minutes -= sign * read_minutes(text);
  }
  const int day = date.first_day + (minutes + kMinutesPerDay) / kMinutesPerDay - 1;
  check_input((text.empty() || text == "Z") && day != kUndatedDay, "chat.created_at is not an RFC 3339 time");
  return day;
}

}  // namespace

Chat parse_chat(std::string_view json_text) {
  const JsonView record = JsonView::parse_text(json_text, "chat");
  check_keys(record, {"messages", "created_at", "client_id"});
  Chat chat{{}, {}, parse_creation_day(record["created_at"])};
  bool are_replies_targets = is_target(record);
  for (const JsonView& item : record["messages"].list_items()) {
    check_keys(item, {"role", "content"});
    const Message message{item["role"].get_string(), item["content"].get_string()};
    check_input(is_one_of(message.role, {"system", "developer", "user", "assistant"}), item.get_path(),
                ".role must be system, developer, user or assistant");
    const bool is_blank = strip_whitespace(message.content).empty();
    are_replies_targets &= !(message.role == "user" && is_blank);
    if (is_target(item) && are_replies_targets && message.role == "assistant" && !is_blank &&
        !chat.messages.empty())
      chat.reply_indexes.push_back(chat.messages.size());
    chat.messages.push_back(message);
  }
  check_input(!chat.messages.empty(), "chat.messages is empty");
  return chat;
}

bool is_plain_chat(const Chat& chat) {
  size_t character_count = 0;
  for (const Message& message : chat.messages) {
    const std::string& content = message.content;
    character_count += count_characters(content);
    if (&message != &chat.messages.front() && !is_one_of(message.role, {"user", "assistant"})) return false;
    if (strip_whitespace(content).empty()) return false;
    for (const char* control_text : kControlTexts) {
      if (content.find(control_text) != std::string::npos) return false;
    }
  }
  return character_count <= kMaxPlainCharacterCount;
}

}  // namespace fedlap::sdk
