#include "masking/sketch.h"

namespace fedlap::sdk {
namespace {

using Words = uint32_t __attribute__((vector_size(16)));
using SignedWords = int32_t __attribute__((vector_size(16)));
using Signs = uint16_t __attribute__((vector_size(8)));

template <class Vector>
Vector load_vector(const void* address) {
  Vector vector;
  std::memcpy(&vector, address, sizeof vector);
  return vector;
}

}  // namespace

Sketch::Sketch(ByteView prefix)
    : challenge_(truncate_to_seed(Sha256()
                                      .add_bytes(view_bytes(std::string_view("fedlap sketch 1")))
                                      .add_bytes(prefix)
                                      .finish_hash())),
      sums_(kRepetitionCount),
      rows_(kGroupRowCount) {}

void Sketch::add_group(Span<const uint32_t> words) {
  for (auto& row : rows_) {
    const size_t count = std::min(words.size(), kRowSize);
    for (const size_t start : {size_t(0), kBucketCount}) {
      std::fill(std::copy_n(words.data(), count, &row[start]), &row[start + kRowSize], 0);
    }
    words = words.subspan(count);
  }
  const auto shifts =
      challenge_.read_value<std::array<std::array<uint32_t, kGroupRowCount>, kRepetitionCount>>();
  for (size_t repetition = 0; repetition < kRepetitionCount; ++repetition) {
    uint16_t signs[kPaddedBucketCount];
    challenge_.read_bytes(signs, sizeof signs);
    const uint32_t* shifted_rows[kGroupRowCount];
    for (size_t row = 0; row < kGroupRowCount; ++row) {
      shifted_rows[row] = &rows_[row][uint64_t(shifts[repetition][row]) * kBucketCount >> 32];
    }
    for (size_t bucket = 0; bucket < kPaddedBucketCount; bucket += sizeof(Words) / sizeof(uint32_t)) {
      Words sum = load_vector<Words>(&sums_[repetition][bucket]);
      Words sign_bits = __builtin_convertvector(load_vector<Signs>(&signs[bucket]), Words) << 16;
#pragma GCC unroll 16
      for (int row = kGroupRowCount - 1; row >= 0; --row, sign_bits += sign_bits) {
        sum += load_vector<Words>(shifted_rows[row] + bucket) ^ Words(SignedWords(sign_bits) >> 31);
      }
      std::memcpy(&sums_[repetition][bucket], &sum, sizeof sum);
    }
  }
}

std::vector<uint32_t> Sketch::list_sums() const {
  std::vector<uint32_t> result;
  for (const auto& sums : sums_) result.insert(result.end(), sums.begin(), sums.begin() + kBucketCount);
  return result;
}

}  // namespace fedlap::sdk
