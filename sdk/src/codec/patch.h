// Decodes patches. See src/fedlap/codec/README.md.
#pragma once

#include "codec/floats.h"
#include "common/bytes.h"

namespace fedlap::sdk {

constexpr size_t kChunkSize = 262144;

inline uint64_t compute_max_patch_size(uint64_t parameter_count) {
  return 12 + 4 * ((parameter_count + kChunkSize - 1) / kChunkSize) + 2 * parameter_count;
}

// A malformed patch throws kInvalidInput. The caller verifies the checksum of the result.
class PatchDecoder {
 public:
  // `patch` must outlive the decoder.
  PatchDecoder(ByteView patch, size_t parameter_count, BlockType type);

  bool has_source() const { return has_source_; }
  // The values outside these leading stripes keep their bits.
  int get_stripe_count() const { return stripe_count_; }

  // Turns the next chunk of the old revision into that of the new one. The last chunk may be short.
  void apply_frame(Span<uint16_t> chunk);

 private:
  void decode_body(ByteView body, Span<uint16_t> values);
  void decode_floats(ByteView stream, Span<uint16_t> values);
  void decode_grid(ByteView stream, int grid_exponent, Span<uint16_t> values);

  ByteReader reader_;
  const size_t parameter_count_;
  const int mantissa_bits_;
  int format_version_, stripe_count_;
  bool has_source_;
  size_t first_value_ = 0;
  std::vector<uint16_t> trained_values_, masks_, residuals_;
};

}  // namespace fedlap::sdk
