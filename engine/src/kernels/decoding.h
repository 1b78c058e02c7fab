// Conversion of stored values to floats, and to the int8 codes of the matrix products.
#pragma once

#include "gguf_blocks.h"

namespace fedlap {
namespace {

// Adding it changes no value, not even the sign of a zero.
constexpr float kNoOffset = -0.0f;

struct FloatWriter {
  float* output;

  void start_segment() {}
  float convert_value(float value) const { return value; }

  template <class Codes>
  ALWAYS_INLINE void operator()(const Codes& codes, int zero_code, float scale, float offset = kNoOffset) {
    uint8_t bytes[sizeof codes];
    store_unaligned(bytes, codes);
#pragma omp simd
    for (size_t index = 0; index < sizeof codes; ++index)
      output[index] = scale * float(bytes[index] - zero_code) + offset;
    output += sizeof codes;
  }
};

struct CodeWriter {
  int8_t* output;
  const float* next_factors;
  float factor = 0;

  void start_segment() { factor = *next_factors++; }
  int8_t convert_value(float value) const { return int8_t(round_to_integer(value * factor)); }

  // Computes in 16-bit fixed point with 8 fractional bits. Intermediate overflows cancel.
  template <class Codes>
  ALWAYS_INLINE void operator()(const Codes& codes, int zero_code, float scale, float offset) {
    write_codes(codes, zero_code, scale, uint16_t(round_to_integer(offset * (256 * factor))));
  }

  template <class Codes>
  ALWAYS_INLINE void operator()(const Codes& codes, int zero_code, float scale) {
    write_codes(codes, zero_code, scale, 0);
  }

  template <class Codes>
  ALWAYS_INLINE void write_codes(const Codes& codes, int zero_code, float scale, uint16_t fixed_offset) {
    const Codes slope = Codes{} + uint16_t(round_to_integer(scale * (256 * factor)));
    const Codes intercept = uint16_t(fixed_offset + 128) - slope * uint16_t(zero_code);
    const Codes even = (codes & 0xff) * slope + intercept, odd = (codes >> 8) * slope + intercept;
    store_unaligned(output, even >> 8 | (odd & 0xff00));
    output += sizeof codes;
  }
};

template <class Stored, float (*widen_value)(Stored), class Writer>
void convert_values(const uint8_t* bytes, Index count, Writer writer) {
  for (Index start = 0; start < count; start += kSegmentSize) {
    writer.start_segment();
    const Index stop = select_minimum(start + kSegmentSize, count);
#pragma omp simd
    for (Index index = start; index < stop; ++index) {
      writer.output[index] =
          writer.convert_value(widen_value(load_unaligned<Stored>(bytes + index * sizeof(Stored))));
    }
  }
}

template <class Writer>
void decode_values(int32_t type, const void* input, Index count, Writer writer) {
  const auto* bytes = static_cast<const uint8_t*>(input);
  switch (type) {
    case FEDLAP_F32:
      return convert_values<uint32_t, cast_bits<float>>(bytes, count, writer);
    case FEDLAP_F16:
      return convert_values<uint16_t, widen_float16>(bytes, count, writer);
    case FEDLAP_BF16:
      return convert_values<uint16_t, widen_bfloat16>(bytes, count, writer);
    case FEDLAP_Q4_0:
      return unpack_blocks<FEDLAP_Q4_0>(bytes, count, writer);
    case FEDLAP_Q4_1:
      return unpack_blocks<FEDLAP_Q4_1>(bytes, count, writer);
    case FEDLAP_Q5_0:
      return unpack_blocks<FEDLAP_Q5_0>(bytes, count, writer);
    case FEDLAP_Q5_1:
      return unpack_blocks<FEDLAP_Q5_1>(bytes, count, writer);
    case FEDLAP_Q8_0:
      return unpack_blocks<FEDLAP_Q8_0>(bytes, count, writer);
    case FEDLAP_Q4_K:
      return unpack_blocks<FEDLAP_Q4_K>(bytes, count, writer);
    case FEDLAP_Q5_K:
      return unpack_blocks<FEDLAP_Q5_K>(bytes, count, writer);
    case FEDLAP_Q6_K:
      return unpack_blocks<FEDLAP_Q6_K>(bytes, count, writer);
  }
}

void decode_to_floats(int32_t type, const void* input, Index count, float* output) {
  decode_values(type, input, count, FloatWriter{output});
}

// Rounds the values times their segments' `factors`. No magnitude may exceed kMaxCode.
void decode_to_codes(int32_t type, const void* input, Index count, const float* factors, int8_t* output) {
  decode_values(type, input, count, CodeWriter{output, factors});
}

}  // namespace
}  // namespace fedlap
