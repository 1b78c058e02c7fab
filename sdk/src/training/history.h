// What a trainer remembers about the chats across restarts. It has hashes, and no text.
#pragma once

#include <map>
#include <set>

#include "common/bytes.h"

namespace fedlap::sdk {

// The caller stores it after each round, and passes it to the next trainer of the job or of its continuation.
// A job with other periods starts with an empty one.
struct TrainingHistory {
  std::set<uint32_t> frequent_openings;      // See select_chat_uses.
  std::map<uint64_t, uint32_t> draw_counts;  // By a hash of the example. Only a job without noise has them.
};

Bytes encode_history(const TrainingHistory& history);
TrainingHistory decode_history(ByteView bytes);

}  // namespace fedlap::sdk
