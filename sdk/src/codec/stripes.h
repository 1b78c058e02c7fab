// The runs and stripes of a block. See docs/formats.md, "Trained values".
#pragma once

#include <algorithm>

#include "common/bytes.h"

namespace fedlap::sdk {

constexpr size_t kRunSize = 64;
constexpr int kStripeCount = 256;

constexpr int get_stripe(size_t run) {
  return (159 * run + run / 256) % kStripeCount;
}

// Calls visit(offset, count, stripe) for each run of the leading stripe_count stripes among the value_count
// values from first_value on. first_value starts a run, and `offset` is relative to it.
template <class Visitor>
void visit_runs(size_t first_value, size_t value_count, int stripe_count, Visitor visit) {
  for (size_t offset = 0; offset < value_count; offset += kRunSize) {
    const int stripe = get_stripe((first_value + offset) / kRunSize);
    if (stripe < stripe_count) visit(offset, std::min(kRunSize, value_count - offset), stripe);
  }
}

// Returns the number of values in a block's leading stripe_count stripes, without padding.
inline size_t count_values(size_t parameter_count, int stripe_count) {
  // Each aligned group of 256 runs has one run of every stripe.
  const size_t group_count = parameter_count / (kRunSize * kStripeCount);
  const size_t first_value = group_count * kRunSize * kStripeCount;
  size_t value_count = group_count * kRunSize * stripe_count;
  visit_runs(first_value, parameter_count - first_value, stripe_count,
             [&](size_t, size_t count, int) { value_count += count; });
  return value_count;
}

// Returns the same with the padding of the block's last run.
inline size_t count_padded_values(size_t parameter_count, int stripe_count) {
  return (count_values(parameter_count, stripe_count) + kRunSize - 1) / kRunSize * kRunSize;
}

// Appends to `selected` those of `values` that are in the leading stripes. values[0] has the index
// first_value in its block.
template <class Value>
void gather_values(Span<const Value> values, size_t first_value, int stripe_count,
                   std::vector<Value>& selected) {
  visit_runs(first_value, values.size(), stripe_count, [&](size_t offset, size_t count, int) {
    selected.insert(selected.end(), &values[offset], &values[offset] + count);
  });
}

// The inverse of gather_values. Returns the rest of `selected`.
template <class Value>
Span<const Value> scatter_values(Span<const Value> selected, size_t first_value, int stripe_count,
                                 Span<Value> values) {
  visit_runs(first_value, values.size(), stripe_count, [&](size_t offset, size_t count, int) {
    std::copy_n(selected.subspan(0, count).data(), count, &values[offset]);
    selected = selected.subspan(count);
  });
  return selected;
}

}  // namespace fedlap::sdk
