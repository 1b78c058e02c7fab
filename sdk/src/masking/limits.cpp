#include "masking/limits.h"

#include <cmath>

#include "codec/stripes.h"

namespace fedlap::sdk {

uint64_t compute_square_root(uint64_t value) {
  uint64_t root = std::min<uint64_t>(std::sqrt(double(value)) + 1, UINT32_MAX);
  while (root * root > value) --root;
  return root;
}

NormLimits compute_limits(const Masking& masking, size_t parameter_count, int stripe_count,
                          uint32_t norm_factor) {
  const uint64_t value_count = count_values(parameter_count, stripe_count), level = masking.max_level;
  const uint64_t row_count = (count_padded_values(parameter_count, stripe_count) + kRowSize - 1) / kRowSize;
  const uint64_t norm =
      uint64_t(256 * masking.clip_level) * norm_factor * compute_square_root(value_count << 16) >> 32;
  const uint64_t deviation =
      std::min({norm / 64 + 1 + 6 * level, compute_square_root(level * level * row_count) + 1, norm});
  // The first term is at most 114 * norm^2, so more rows than 15 change nothing, and could overflow.
  const uint64_t sketch_square =
      std::min(8 * norm * norm + 34 * norm * deviation + 72 * deviation * deviation,
               8 * std::min<uint64_t>(row_count, 15) * norm * norm);
  return {norm, deviation, sketch_square, masking.guarantee ? 112 * (level / 8) * (level / 8) : 1440};
}

std::array<uint64_t, 2> list_circuit_limits(const NormLimits& limits, int ring_bits) {
  if (ring_bits < 32) return {limits.sketch_square, limits.statistics_square};
  const uint64_t sketch_norm = compute_square_root(limits.sketch_square) / 256 + 184;
  const uint64_t statistics_norm = compute_square_root(limits.statistics_square) / 256 + 7;
  return {sketch_norm * sketch_norm, statistics_norm * statistics_norm};
}

bool is_ring_large_enough(const Masking& masking, const NormLimits& limits) {
  return uint64_t(1) << (masking.ring_bits - 1) >
         std::max({compute_square_root(limits.sketch_square), 22 * limits.bucket_deviation,
                   2 * uint64_t(masking.max_level)});
}

}  // namespace fedlap::sdk
