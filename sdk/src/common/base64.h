// The base64 of tokens and certificates.
#pragma once

#include <openssl/base64.h>

#include <algorithm>

#include "common/bytes.h"

namespace fedlap::sdk {

// Accepts the standard and the URL alphabet, with or without padding. `name` is for the error message.
inline Bytes decode_base64(std::string_view encoded, const char* name) {
  std::string text(encoded);
  std::replace(text.begin(), text.end(), '-', '+');
  std::replace(text.begin(), text.end(), '_', '/');
  text.append(-text.size() % 4, '=');
  Bytes bytes(text.size());
  size_t size_bytes;
  check_input(EVP_DecodeBase64(bytes.data(), &size_bytes, bytes.size(), view_bytes(text).data(), text.size()),
              name, " is not base64");
  bytes.resize(size_bytes);
  return bytes;
}

}  // namespace fedlap::sdk
