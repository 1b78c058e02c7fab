// Proves, without revealing them, that an update's sketch and statistics are within their limits.
#pragma once

#include "masking/limits.h"
#include "masking/mask.h"

namespace fedlap::sdk {

// Returns kProofSizeBytes, or nothing if a limit is exceeded. Within limits.norm, that has probability 2^-50.
// `prefix` is the update's header and envelope. proof_seed is secret from the key holders.
std::optional<Bytes> create_proof(const NormLimits& limits, int ring_bits, ByteView prefix,
                                  Span<const uint32_t> masked_words, const Seed& mask_seed,
                                  const Seed& proof_seed);

}  // namespace fedlap::sdk
