// Lowercase hexadecimal, in which the protocol writes digests and keys.
#pragma once

#include <string>

#include "common/bytes.h"

namespace fedlap::sdk {

constexpr std::string_view kHexDigits = "0123456789abcdef";

inline std::string encode_hex(ByteView bytes) {
  std::string text;
  for (const uint8_t byte : bytes) text += {kHexDigits[byte >> 4], kHexDigits[byte & 15]};
  return text;
}

inline Bytes decode_hex(std::string_view text) {
  check_input(text.size() % 2 == 0 && text.find_first_not_of(kHexDigits) == text.npos,
              "expected pairs of lowercase hexadecimal digits");
  Bytes bytes(text.size() / 2);
  for (size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] = kHexDigits.find(text[2 * index]) << 4 | kHexDigits.find(text[2 * index + 1]);
  }
  return bytes;
}

}  // namespace fedlap::sdk
