// Secret random bytes, and the keystream that expands a seed.
#pragma once

#include <openssl/cipher.h>

#include <array>

#include "common/bytes.h"

namespace fedlap::sdk {

using Seed = std::array<uint8_t, 16>;

void draw_random_bytes(Span<uint8_t> output);
Seed draw_seed();
// Returns the first 16 of `bytes`.
Seed truncate_to_seed(ByteView bytes);

// AES-128-CTR with a big-endian counter that starts at 2.
class Keystream {
 public:
  explicit Keystream(const Seed& key);

  void read_bytes(void* output, size_t size_bytes);

  template <class Value>
  Value read_value() {
    Value value;
    read_bytes(&value, sizeof value);
    return value;
  }

 private:
  bssl::UniquePtr<EVP_CIPHER_CTX> context_;
};

}  // namespace fedlap::sdk
