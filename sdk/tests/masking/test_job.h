// A job with the keys of the golden vectors, and the key holders' side of it.
#pragma once

#include <openssl/hpke.h>

#include "codec/stripes.h"
#include "masking/mask.h"
#include "protocol/descriptor.h"
#include "support/vectors.h"

namespace fedlap::sdk {

inline JobDescriptor create_job(size_t parameter_count, int ring_bits, double clip_level,
                                bool has_guarantee) {
  static const JsonView vectors = load_vectors("masked.json");
  JobDescriptor job{};
  job.digest = vectors["descriptor_digest"].get_hex();
  job.blocks = {{parameter_count, {}}};
  job.schedule = {0, 0, 0};
  Masking& masking = job.masking.emplace();
  masking.envelope_key = decode_hex(vectors["envelope_key"]["public_key"].get_hex());
  masking.ring_bits = ring_bits, masking.clip_level = clip_level, masking.max_level = 4 * clip_level;
  masking.min_stripes = 1, masking.max_stripes = 40, masking.evaluation_set_count = 3, masking.scale = 1e-4;
  if (has_guarantee) masking.guarantee.emplace();
  return job;
}

// Returns the block's index of each value word. Those of the padding are parameter_count or more.
inline std::vector<size_t> list_upload_indexes(size_t parameter_count, int stripe_count) {
  std::vector<size_t> indexes;
  for (int stripe = 0; stripe < stripe_count; ++stripe) {
    for (size_t run = 0; run * kRunSize < parameter_count; ++run) {
      for (size_t index = 0; get_stripe(run) == stripe && index < kRunSize; ++index)
        indexes.push_back(run * kRunSize + index);
    }
  }
  return indexes;
}

inline std::string open_envelope(const JobDescriptor& job, ByteView update) {
  static const Bytes private_key = decode_hex(load_vectors("masked.json")["envelope_private_key"].get_hex());
  std::string info = "fedlap envelope 1", plaintext(720, 0);
  info.append(view_text(decode_hex(job.digest))).append(view_text(update.subspan(0, kHeaderSizeBytes)));
  bssl::ScopedEVP_HPKE_KEY key;
  bssl::ScopedEVP_HPKE_CTX context;
  size_t size_bytes;
  REQUIRE(
      EVP_HPKE_KEY_init(key.get(), EVP_hpke_x25519_hkdf_sha256(), private_key.data(), private_key.size()));
  REQUIRE(EVP_HPKE_CTX_setup_recipient(context.get(), key.get(), EVP_hpke_hkdf_sha256(),
                                       EVP_hpke_aes_128_gcm(), &update[kHeaderSizeBytes], 32,
                                       view_bytes(info).data(), info.size()));
  REQUIRE(EVP_HPKE_CTX_open(context.get(), reinterpret_cast<uint8_t*>(plaintext.data()), &size_bytes,
                            plaintext.size(), &update[kHeaderSizeBytes + 32],
                            kPrefixSizeBytes - kHeaderSizeBytes - 32, nullptr, 0));
  return plaintext;
}

}  // namespace fedlap::sdk
