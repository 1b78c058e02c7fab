#include "crypto/hash.h"

#include <blake3.h>
#include <openssl/hmac.h>

namespace fedlap::sdk {

Hash compute_hmac_sha256(ByteView key, ByteView message) {
  Hash hash;
  if (unsigned size_bytes;
      !HMAC(EVP_sha256(), key.data(), key.size(), message.data(), message.size(), hash.data(), &size_bytes)) {
    throw_error(ErrorCode::kOutOfResources, "HMAC-SHA256 failed");
  }
  return hash;
}

Hash compute_blake3(ByteView bytes) {
  Hash hash;
  blake3_hasher hasher;
  blake3_hasher_init(&hasher);
  blake3_hasher_update(&hasher, bytes.data(), bytes.size());
  blake3_hasher_finalize(&hasher, hash.data(), hash.size());
  return hash;
}

}  // namespace fedlap::sdk
