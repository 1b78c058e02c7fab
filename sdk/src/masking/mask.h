// The words of an update, their mask and their packing. See docs/formats.md, "Masked update".
#pragma once

#include "crypto/hash.h"
#include "crypto/keystream.h"

namespace fedlap::sdk {

constexpr size_t kHeaderSizeBytes = 88, kPrefixSizeBytes = 856, kProofSizeBytes = 6912;
constexpr size_t kFirstSaltWord = 14, kSaltWordCount = 8, kFirstStatisticsWord = 38, kFirstValueWord = 128;

// Only the low ring_bits bits of any word have a meaning.
class MaskReader {
 public:
  MaskReader(const Seed& mask_seed, int ring_bits) : keystream_(mask_seed), ring_bits_(ring_bits) {}

  // Returns the next word_count words, which the next call overwrites.
  Span<const uint32_t> read_words(size_t word_count);

 private:
  Keystream keystream_;
  int ring_bits_;
  std::vector<uint16_t> short_words_;
  std::vector<uint32_t> words_;
};

// `words` has an even size, and `output` has ring_bits for each.
void pack_words(Span<const uint32_t> words, int ring_bits, Span<uint8_t> output);

// Returns the concatenated hashes of the leaves of update[start, stop), which begin and end leaves.
// The BLAKE3 of those of the masked words is the commitment, and that of all is the update's digest.
Bytes hash_leaves(ByteView update, size_t start, size_t stop);

}  // namespace fedlap::sdk
