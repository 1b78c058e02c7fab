#include <cmath>
#include <numeric>

#include "codec/floats.h"
#include "codec/stripes.h"
#include "support/vectors.h"

namespace fedlap::sdk {
namespace {

TEST_CASE("every 16-bit value converts exactly and its midpoints round to even") {
  for (const auto& [type, max_bits] :
       {std::pair{BlockType::kBfloat16, 0x7F7F}, {BlockType::kFloat16, 0x7BFF}}) {
    const int mantissa_bits = int(type), bias = type == BlockType::kFloat16 ? 15 : 127;
    int error_count = 0;
    for (int bits = 0; bits < max_bits; ++bits) {
      const int exponent = std::max(bits >> mantissa_bits, 1);
      const float step = std::ldexp(1.0f, exponent - bias - mantissa_bits);
      const float value = step * (bits - ((exponent - 1) << mantissa_bits)), midpoint = value + step / 2;
      error_count +=
          convert_to_float(bits, type) != value || convert_to_float(bits | 0x8000, type) != -value ||
          round_to_16_bits(value, type) != bits || round_to_16_bits(-value, type) != (bits | 0x8000) ||
          round_to_16_bits(midpoint, type) != bits + bits % 2 ||
          round_to_16_bits(std::nextafter(midpoint, 0.0f), type) != bits ||
          round_to_16_bits(std::nextafter(midpoint, INFINITY), type) != bits + 1;
    }
    CHECK(error_count == 0);
    CHECK(round_to_16_bits(3.4e38f, type) == max_bits);
    CHECK(round_to_16_bits(-INFINITY, type) == (max_bits | 0x8000));
    CHECK(round_to_16_bits(-NAN, type) == (type == BlockType::kFloat16 ? 0x7E00 : 0x7FC0));
    CHECK(convert_to_float(max_bits + 1, type) == INFINITY);
    CHECK(std::isnan(convert_to_float(max_bits + 2, type)));
  }
}

TEST_CASE("the leading stripes are the values that the formula selects") {
  for (const size_t parameter_count : {1, 64, 100, 16384, 17000, 70001}) {
    for (const int stripe_count : {0, 1, 8, 160, 256}) {
      std::vector<uint32_t> block(parameter_count), expected, selected, restored(parameter_count);
      std::iota(block.begin(), block.end(), 0);
      std::copy_if(block.begin(), block.end(), std::back_inserter(expected),
                   [&](int index) { return (159 * (index / 64) + index / 64 / 256) % 256 < stripe_count; });
      gather_values<uint32_t>(block, 0, stripe_count, selected);
      CHECK(selected == expected);
      CHECK(count_values(parameter_count, stripe_count) == expected.size());
      CHECK(scatter_values<uint32_t>(selected, 0, stripe_count, restored).empty());
      CHECK(std::all_of(expected.begin(), expected.end(),
                        [&](size_t index) { return restored[index] == index; }));
    }
  }
}

}  // namespace
}  // namespace fedlap::sdk
