// The integer limits that the norm proof establishes. See docs/formats.md.
#pragma once

#include "protocol/descriptor.h"

namespace fedlap::sdk {

constexpr uint32_t kFullNormFactor = 65536;
constexpr size_t kRowSize = 4096;

struct NormLimits {
  uint64_t norm;              // On the L2 norm of the levels.
  uint64_t bucket_deviation;  // On the standard deviation of one sum of the sketch.
  uint64_t sketch_square, statistics_square;
};

uint64_t compute_square_root(uint64_t value);

// Returns the limits on the sketch and the statistics that the circuit uses. It drops the low 8 bits of a
// 32-bit ring, which adds a rounding error.
std::array<uint64_t, 2> list_circuit_limits(const NormLimits& limits, int ring_bits);
// In a smaller ring, the proof's verdict could depend on the update.
bool is_ring_large_enough(const Masking& masking, const NormLimits& limits);

// Requires clip_level <= 1024 and max_level <= 8 * clip_level, so that nothing overflows.
NormLimits compute_limits(const Masking& masking, size_t parameter_count, int stripe_count,
                          uint32_t norm_factor);

}  // namespace fedlap::sdk
