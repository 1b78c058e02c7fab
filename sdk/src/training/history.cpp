#include "training/history.h"

namespace fedlap::sdk {

// The format version, then the number of openings, the openings, and pairs of a hash and a count to the end.
constexpr uint32_t kHistoryFormat = 1;

Bytes encode_history(const TrainingHistory& history) {
  Bytes bytes;
  const auto append_value = [&](auto value) {
    bytes.resize(bytes.size() + sizeof value);
    std::memcpy(&bytes[bytes.size() - sizeof value], &value, sizeof value);
  };
  append_value(kHistoryFormat);
  append_value(uint32_t(history.frequent_openings.size()));
  for (const uint32_t opening : history.frequent_openings) append_value(opening);
  for (const auto& [hash, count] : history.draw_counts) append_value(hash), append_value(count);
  return bytes;
}

TrainingHistory decode_history(ByteView bytes) {
  ByteReader reader(bytes);
  check_support(reader.read_value<uint32_t>() == kHistoryFormat, "the training history's format must be ",
                kHistoryFormat);
  TrainingHistory history;
  for (auto count = reader.read_value<uint32_t>(); count > 0; --count)
    history.frequent_openings.insert(reader.read_value<uint32_t>());
  while (reader.count_remaining_bytes()) {
    const auto hash = reader.read_value<uint64_t>();
    history.draw_counts[hash] = reader.read_value<uint32_t>();
  }
  return history;
}

}  // namespace fedlap::sdk
