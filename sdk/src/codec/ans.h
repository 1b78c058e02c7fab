// The bit streams of patches. See src/fedlap/codec/README.md, "Coded values".
#pragma once

#include "common/bytes.h"

namespace fedlap::sdk {

inline int count_bits(uint32_t value) {
  return value ? 32 - __builtin_clz(value) : 0;
}

// Past the end it reads zeros, which check_end reports, so that no read needs a check.
class BitReader {
 public:
  explicit BitReader(ByteView body) : body_(body) {}

  // bit_count is at most 25.
  uint32_t read_bits(int bit_count) {
    uint32_t window = 0;
    const size_t offset = position_ >> 3;
    if (offset + sizeof window <= body_.size()) {
      std::memcpy(&window, &body_[offset], sizeof window);
    } else if (offset < body_.size()) {
      std::memcpy(&window, &body_[offset], body_.size() - offset);
    }
    window >>= position_ & 7;
    position_ += bit_count;
    return window & ((1u << bit_count) - 1);
  }

  void check_end() const {
    check_input((position_ + 7) / 8 == body_.size(), "a patch's bit stream uses ", position_, " bits of ",
                body_.size(), " bytes");
  }

 private:
  ByteView body_;
  size_t position_ = 0;
};

enum class Alphabet { kMasks = 16, kResiduals = 60 };

// On entry `values` holds each value's context, which is below context_count. On return it holds the values.
void read_sequence(BitReader& reader, Alphabet alphabet, int context_count, Span<uint16_t> values);

}  // namespace fedlap::sdk
