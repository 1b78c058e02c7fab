// The 16-bit floating-point types of a block. See docs/formats.md, "Blocks".
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>

namespace fedlap::sdk {

// The values are the numbers of mantissa bits.
enum class BlockType { kBfloat16 = 7, kFloat16 = 10 };

template <class Target, class Source>
Target cast_bits(Source source) {
  static_assert(sizeof(Target) == sizeof(Source));
  Target target;
  std::memcpy(&target, &source, sizeof target);
  return target;
}

inline float convert_to_float(uint16_t bits, BlockType type) {
  if (type == BlockType::kBfloat16) return cast_bits<float>(uint32_t(bits) << 16);
  const uint32_t sign = uint32_t(bits & 0x8000) << 16, magnitude = bits & 0x7FFF;
  if (magnitude < 0x400) return cast_bits<float>(sign | cast_bits<uint32_t>(magnitude * 0x1p-24f));
  return cast_bits<float>(sign | ((magnitude << 13) + (magnitude < 0x7C00 ? 112 << 23 : 224 << 23)));
}

// The specification's round16: to nearest with ties to even, saturating at the largest finite value.
inline uint16_t round_to_16_bits(float value, BlockType type) {
  const auto round_shifted = [](uint32_t bits, int shift) {
    return (bits + (1 << (shift - 1)) - 1 + (bits >> shift & 1)) >> shift;
  };
  const uint32_t sign = cast_bits<uint32_t>(value) >> 16 & 0x8000;
  const uint32_t magnitude = cast_bits<uint32_t>(value) & 0x7FFFFFFF;
  const bool is_nan = magnitude > 0x7F800000;
  if (type == BlockType::kBfloat16)
    return is_nan ? 0x7FC0 : sign | std::min(round_shifted(magnitude, 16), 0x7F7Fu);
  if (is_nan) return 0x7E00;
  if (magnitude >= 113 << 23) return sign | std::min(round_shifted(magnitude - (112 << 23), 13), 0x7BFFu);
  // The floats from 0.5 on have the spacing of float16's subnormal values.
  return sign | (cast_bits<uint32_t>(cast_bits<float>(magnitude) + 0.5f) - cast_bits<uint32_t>(0.5f));
}

}  // namespace fedlap::sdk
