// Which chats are held out of training. See src/fedlap/training/README.md, "Held-out chats".
#pragma once

#include <set>

#include "common/bytes.h"
#include "text/chat.h"

namespace fedlap::sdk {

// Short hashes of a chat's first two exchanges. `opening` is 0 if the chat is trained on every device.
struct HeldOutKey {
  uint32_t opening = 0, continuation = 0;
};

enum class ChatUse { kUnused = -1, kTrained, kHeldOut, kHeldOutAfterOpening };

HeldOutKey compute_held_out_key(const Chat& chat);

// Returns the use of each of one client's chats. It adds to frequent_openings, whose members stay frequent,
// so that a deletion holds out no trained chat.
std::vector<ChatUse> select_chat_uses(Span<const HeldOutKey> keys, std::set<uint32_t>& frequent_openings);

// Returns the indexes of the replies that are evaluated in a held-out chat.
std::vector<size_t> list_held_out_replies(const Chat& chat, ChatUse use);

}  // namespace fedlap::sdk
