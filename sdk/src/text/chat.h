// One chat of the host. sdk/README.md defines its JSON.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace fedlap::sdk {

struct Message {
  std::string role;  // system, developer, user or assistant.
  std::string content;
};

struct Chat {
  std::vector<Message> messages;
  std::vector<size_t> reply_indexes;  // Of the assistant's messages that are targets.
  int creation_day;                   // See protocol/periods.h.
};

// Throws kInvalidInput for any field that it does not know, because a reply could depend on that field.
Chat parse_chat(std::string_view json_text);

// Returns whether a compiled template covers the chat. See docs/device.md.
bool is_plain_chat(const Chat& chat);

}  // namespace fedlap::sdk
