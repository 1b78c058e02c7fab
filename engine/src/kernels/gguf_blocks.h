// The bit layouts of the quantised GGUF types.
//
// Each function passes the consecutive parts of one block to `write(codes, zero_code, scale, offset)`.
// A value is scale * (code - zero_code) + offset.
#pragma once

#if defined(__F16C__)
#include <immintrin.h>
#endif

#include "scalars.h"
#include "tensor_types.h"

namespace fedlap {
namespace {

// Two one-byte codes per lane. No instruction set lacks 16-bit shifts and multiplications.
using Codes16 = uint16_t __attribute__((vector_size(16)));
using Codes32 = uint16_t __attribute__((vector_size(32)));
constexpr uint16_t kBothBytes = 0x0101;

ALWAYS_INLINE float read_scale(const uint8_t* bytes) {
#if defined(__F16C__)
  return _cvtsh_ss(load_unaligned<uint16_t>(bytes));
#elif defined(__aarch64__)
  __fp16 scale;
  std::memcpy(&scale, bytes, sizeof scale);
  return scale;
#else
  return widen_float16(load_unaligned<uint16_t>(bytes));
#endif
}

// Returns the bits of each byte from `first_bit` on.
template <class Codes>
ALWAYS_INLINE Codes read_bits(const uint8_t* bytes, int first_bit, int bit_count) {
  const auto mask = uint16_t(((1 << bit_count) - 1) * kBothBytes);
  return load_unaligned<Codes>(bytes) >> first_bit & mask;
}

// Returns the low halves of 16 bytes, and then their high halves.
ALWAYS_INLINE Codes32 read_nibbles(const uint8_t* bytes) {
  const auto pairs = load_unaligned<Codes16>(bytes);
  return __builtin_shufflevector(pairs, pairs >> 4, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15) &
         0x0f0f;
}

// Returns 16 for each set bit of four bytes.
ALWAYS_INLINE Codes32 read_fifth_bits(const uint8_t* bytes) {
  // The multiplication moves each lane's two bits to the top.
  constexpr Codes32 kFactors = {16384, 4096, 1024, 256, 64, 16, 4, 1, 16384, 4096, 1024, 256, 64, 16, 4, 1};
  const Codes16 low = Codes16{} + load_unaligned<uint16_t>(bytes),
                high = Codes16{} + load_unaligned<uint16_t>(bytes + 2);
  const Codes32 bits =
      __builtin_shufflevector(low, high, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15) * kFactors;
  return (bits >> 10 & 0x0010) | (bits >> 3 & 0x1000);
}

template <int32_t kType, class Writer>
ALWAYS_INLINE void unpack_q4_k_or_q5_k(const uint8_t* block, Writer& write) {
  const float scale = read_scale(block), minimum = read_scale(block + 2);
  const uint8_t* nibbles = block + (kType == FEDLAP_Q5_K ? 48 : 16);
  UNROLL for (int part = 0; part < 8; ++part) {
    // Twelve bytes hold a 6-bit scale and a 6-bit minimum for each part.
    const int first = block[4 + part % 4], second = block[8 + part % 4], third = block[12 + part % 4];
    const int scale_code = part < 4 ? first & 63 : (third & 15) | first >> 6 << 4;
    const int minimum_code = part < 4 ? second & 63 : third >> 4 | second >> 6 << 4;
    Codes32 codes = read_bits<Codes32>(nibbles + part / 2 * 32, part % 2 * 4, 4);
    if (kType == FEDLAP_Q5_K) codes |= read_bits<Codes32>(block + 16, part, 1) << 4;
    write(codes, 0, scale * float(scale_code), -minimum * float(minimum_code));
  }
}

template <class Writer>
ALWAYS_INLINE void unpack_q6_k(const uint8_t* block, Writer& write) {
  const float scale = read_scale(block + 208);
  UNROLL for (int part = 0; part < 16; ++part) {
    const auto low = read_bits<Codes16>(block + part / 8 * 64 + part % 4 * 16, part & 4, 4);
    const auto high = read_bits<Codes16>(block + 128 + part / 8 * 32 + part % 2 * 16, part & 6, 2);
    write(low | high << 4, 32, scale * float(int8_t(block[192 + part])));
  }
}

template <int32_t kType, class Writer>
void unpack_blocks(const uint8_t* block, Index value_count, Writer write) {
  constexpr BlockSize kSize = get_block_size(kType);
  for (Index start = 0; start < value_count; start += kSize.value_count, block += kSize.size_bytes) {
    if (start % kSegmentSize == 0) write.start_segment();
    if constexpr (kType == FEDLAP_Q4_0) {
      write(read_nibbles(block + 2), 8, read_scale(block));
    } else if constexpr (kType == FEDLAP_Q4_1) {
      write(read_nibbles(block + 4), 0, read_scale(block), read_scale(block + 2));
    } else if constexpr (kType == FEDLAP_Q5_0) {
      write(read_nibbles(block + 6) | read_fifth_bits(block + 2), 16, read_scale(block));
    } else if constexpr (kType == FEDLAP_Q5_1) {
      write(read_nibbles(block + 8) | read_fifth_bits(block + 4), 0, read_scale(block),
            read_scale(block + 2));
    } else if constexpr (kType == FEDLAP_Q8_0) {
      write(load_unaligned<Codes32>(block + 2) ^ 0x8080, 128, read_scale(block));
    } else if constexpr (kType == FEDLAP_Q6_K) {
      unpack_q6_k(block, write);
    } else {
      unpack_q4_k_or_q5_k<kType>(block, write);
    }
  }
}

}  // namespace
}  // namespace fedlap
