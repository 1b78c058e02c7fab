// Encodes a masked update. See docs/formats.md, "Masked update".
#pragma once

#include "masking/limits.h"
#include "masking/mask.h"
#include "masking/statistics.h"

namespace fedlap::sdk {

struct UpdateHeader {
  int round, stripe_count, time_share;
  uint32_t norm_factor;
  Digest base_digest;
};

struct EncodedUpdate {
  Bytes bytes;
  Digest digest;
};

size_t compute_update_size(const JobDescriptor& job, int round, int stripe_count);

// `job` has passed the policy check. `delta` has the values of its max_stripes stripes in block order.
// An empty one sends zeros, and one that is not finite sends zeros and reports a divergence.
EncodedUpdate encode_update(const JobDescriptor& job, const UpdateHeader& header, Span<const float> delta,
                            Statistics statistics, const std::string& credential);

// The deterministic steps of encode_update, which the golden vectors test.
Bytes encode_header(const JobDescriptor& job, const UpdateHeader& header, const Hash& commitment);
void add_mask(const Seed& mask_seed, int ring_bits, Span<uint32_t> words);
Seed compute_set_digest(Span<const uint32_t> masked_words, int ring_bits, int set_index);

}  // namespace fedlap::sdk
