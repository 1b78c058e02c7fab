// Scalar functions without branches or library calls, so that compilers vectorise loops over them.
#pragma once

#include <cstring>

#include "kernels.h"

namespace fedlap {
namespace {

#define ALWAYS_INLINE inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 16")

template <class Value>
ALWAYS_INLINE Value load_unaligned(const void* address) {
  Value value;
  std::memcpy(&value, address, sizeof value);
  return value;
}

template <class Value>
ALWAYS_INLINE void store_unaligned(void* address, const Value& value) {
  std::memcpy(address, &value, sizeof value);
}

template <class Target, class Source>
ALWAYS_INLINE Target cast_bits(Source value) {
  static_assert(sizeof(Target) == sizeof(Source));
  return load_unaligned<Target>(&value);
}

template <class Value>
ALWAYS_INLINE Value select_minimum(Value first, Value second) {
  return first < second ? first : second;
}

template <class Value>
ALWAYS_INLINE Value select_maximum(Value first, Value second) {
  return first > second ? first : second;
}

// Adding an integer of a magnitude below 2^22 to its bits adds that integer to its value.
constexpr float kIntegerShift = 0x1.8p23f;

// Exact for magnitudes below 2^22. Unlike a cast, it is defined for all other values too.
ALWAYS_INLINE int32_t round_to_integer(float value) {
  return int32_t(cast_bits<uint32_t>(value + kIntegerShift) - cast_bits<uint32_t>(kIntegerShift));
}

ALWAYS_INLINE float widen_bfloat16(uint16_t bits) {
  return cast_bits<float>(uint32_t(bits) << 16);
}

ALWAYS_INLINE float widen_float16(uint16_t bits) {
  const int32_t magnitude = bits & 0x7fff;
  const uint32_t exponent_offset = magnitude >= 0x7c00 ? 224 << 23 : 112 << 23;
  const uint32_t subnormal = cast_bits<uint32_t>(float(magnitude) * 0x1p-24f);
  const uint32_t widened = magnitude < 0x400 ? subnormal : (magnitude << 13) + exponent_offset;
  return cast_bits<float>(widened | uint32_t(bits & 0x8000) << 16);
}

// The relative error is below 1e-5. Results below e^-60 are 0, which avoids slow subnormal products.
ALWAYS_INLINE float compute_exponential(float value) {
  constexpr float kLimit = 60, kLog2OfE = 1.44269504f;
  const float power = select_minimum(kLimit, select_maximum(-kLimit, value)) * kLog2OfE;
  const int32_t exponent = round_to_integer(power);
  const float x = (power - float(exponent)) * (1 / kLog2OfE);
  const float series = 1 + x * (1 + x * (1.f / 2 + x * (1.f / 6 + x * (1.f / 24 + x * (1.f / 120)))));
  return series * cast_bits<float>(value < -kLimit ? 0 : (uint32_t(exponent) + 127) << 23);
}

}  // namespace
}  // namespace fedlap
