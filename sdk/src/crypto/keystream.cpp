#include "crypto/keystream.h"

#include <openssl/rand.h>

#include <algorithm>

namespace fedlap::sdk {

void draw_random_bytes(Span<uint8_t> output) {
  RAND_bytes(output.data(), output.size());  // BoringSSL aborts rather than return weak bytes.
}

Seed draw_seed() {
  Seed seed;
  draw_random_bytes(seed);
  return seed;
}

Seed truncate_to_seed(ByteView bytes) {
  return ByteReader(bytes).read_value<Seed>();
}

Keystream::Keystream(const Seed& key) : context_(EVP_CIPHER_CTX_new()) {
  Seed counter{};
  counter.back() = 2;
  if (!context_ ||
      !EVP_EncryptInit_ex(context_.get(), EVP_aes_128_ctr(), nullptr, key.data(), counter.data())) {
    throw_error(ErrorCode::kOutOfResources, "the initialisation of AES-128-CTR failed");
  }
}

void Keystream::read_bytes(void* output, size_t size_bytes) {
  static const uint8_t kZeros[8192] = {};
  for (size_t offset = 0; offset < size_bytes; offset += sizeof kZeros) {
    int part_size_bytes = std::min(size_bytes - offset, sizeof kZeros);
    if (!EVP_EncryptUpdate(context_.get(), static_cast<uint8_t*>(output) + offset, &part_size_bytes, kZeros,
                           part_size_bytes)) {
      throw_error(ErrorCode::kOutOfResources, "AES-128-CTR failed");
    }
  }
}

}  // namespace fedlap::sdk
