// Random signed sums of an update's value words, whose squares estimate its norm. See docs/formats.md.
#pragma once

#include "crypto/keystream.h"
#include "masking/limits.h"

namespace fedlap::sdk {

class Sketch {
 public:
  static constexpr size_t kRepetitionCount = 8, kBucketCount = 4159, kGroupRowCount = 16;
  static constexpr size_t kGroupSize = kGroupRowCount * kRowSize;

  // `prefix` is the update's header and envelope.
  explicit Sketch(ByteView prefix);

  // Adds the next kGroupSize words, or fewer at the end.
  void add_group(Span<const uint32_t> words);

  // Returns kBucketCount sums for each repetition, modulo 2^32.
  std::vector<uint32_t> list_sums() const;

 private:
  static constexpr size_t kPaddedBucketCount = kBucketCount + 1;

  Keystream challenge_;
  std::vector<std::array<uint32_t, kPaddedBucketCount>> sums_;
  std::vector<std::array<uint32_t, 2 * kPaddedBucketCount>> rows_;  // Twice each, so that no index wraps.
};

}  // namespace fedlap::sdk
