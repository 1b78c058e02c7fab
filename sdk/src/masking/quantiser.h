// Rounds a delta to integer levels at random, within a norm. See docs/formats.md, "Masked update".
#pragma once

#include "common/bytes.h"

namespace fedlap::sdk {

// quantise_delta rounds all values once, and up to this many more times. The count depends on the values.
constexpr int kMaxSearchCount = 12;

struct LevelLimits {
  int max_level;  // At most 8,192.
  uint64_t max_norm;
  double max_factor;  // On the delta. It may be infinite.
};

// `delta` is finite, and has the values of a block's leading trained_stripe_count stripes in block order.
// Writes the levels of its leading stripe_count stripes in upload order, with the last run's padding.
void quantise_delta(Span<const float> delta, size_t parameter_count, int trained_stripe_count,
                    int stripe_count, const LevelLimits& limits, Span<uint32_t> levels);

}  // namespace fedlap::sdk
