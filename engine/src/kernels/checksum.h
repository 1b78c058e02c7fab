// The checksum of verified reads.
#pragma once

#include "vectors.h"

namespace fedlap {
namespace {

// Fletcher's two sums in each 64-bit lane, so the order of the bytes counts. It detects faults, not forgery.
uint64_t compute_checksum(const uint8_t* bytes, Index size_bytes) {
  using Sums = uint64_t __attribute__((vector_size(kVectorBytes)));
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  Sums sums = {}, weighted_sums = {};
  if (size_bytes >= kVectorBytes) {
    sums = load_unaligned<Sums>(bytes + size_bytes - kVectorBytes);
  } else {
    uint8_t padded[kVectorBytes] = {};
    std::memcpy(padded, bytes, size_bytes);
    sums = load_unaligned<Sums>(padded);
  }
  // The last vector may overlap the one before it, but its lanes are then at other positions.
  for (Index offset = 0; offset + kVectorBytes < size_bytes; offset += kVectorBytes) {
    weighted_sums += sums;
    sums += load_unaligned<Sums>(bytes + offset);
  }
  sums += weighted_sums << 23 | weighted_sums >> 41;
  uint64_t checksum = 0;
  UNROLL for (Index lane = 0; lane < kVectorBytes / 8; ++lane) checksum =
      checksum * kOddMultiplier + sums[lane];
  return checksum;
}

}  // namespace
}  // namespace fedlap
