// The hash functions of BoringSSL and BLAKE3.
#pragma once

#include <openssl/sha.h>

#include <array>
#include <string>

#include "common/hex.h"

namespace fedlap::sdk {

using Hash = std::array<uint8_t, 32>;
// A hash as the protocol writes it: 64 lowercase hexadecimal digits.
using Digest = std::string;

class Sha256 {
 public:
  Sha256() { SHA256_Init(&context_); }

  Sha256& add_bytes(ByteView bytes) {
    SHA256_Update(&context_, bytes.data(), bytes.size());
    return *this;
  }

  Hash finish_hash() {
    Hash hash;
    SHA256_Final(hash.data(), &context_);
    return hash;
  }

 private:
  SHA256_CTX context_;
};

inline Hash compute_sha256(ByteView bytes) {
  return Sha256().add_bytes(bytes).finish_hash();
}

inline Digest compute_digest(ByteView bytes) {
  return encode_hex(compute_sha256(bytes));
}

Hash compute_hmac_sha256(ByteView key, ByteView message);
Hash compute_blake3(ByteView bytes);

}  // namespace fedlap::sdk
