#include "masking/mask.h"

#include <algorithm>

namespace fedlap::sdk {

Span<const uint32_t> MaskReader::read_words(size_t word_count) {
  words_.resize(word_count);
  if (ring_bits_ > 16) {
    keystream_.read_bytes(words_.data(), view_bytes(words_).size());
  } else {
    short_words_.resize(word_count);
    keystream_.read_bytes(short_words_.data(), view_bytes(short_words_).size());
    std::copy(short_words_.begin(), short_words_.end(), words_.begin());
  }
  return words_;
}

void pack_words(Span<const uint32_t> words, int ring_bits, Span<uint8_t> output) {
  const size_t pair_size_bytes = ring_bits / 4;
  const uint64_t ring_mask = (uint64_t(1) << ring_bits) - 1;
  output = output.subspan(0, words.size() / 2 * pair_size_bytes);
  for (size_t index = 0, offset = 0; offset < output.size(); index += 2, offset += pair_size_bytes) {
    const uint64_t pair = (words[index] & ring_mask) | uint64_t(words[index + 1]) << ring_bits;
    if (offset + sizeof pair <= output.size()) {
      std::memcpy(&output[offset], &pair, sizeof pair);  // The next pair overwrites the excess.
    } else {
      std::memcpy(&output[offset], &pair, pair_size_bytes);
    }
  }
}

Bytes hash_leaves(ByteView update, size_t start, size_t stop) {
  constexpr size_t kLeafSizeBytes = 131072;
  Bytes hashes;
  for (size_t end; start < stop; start = end) {
    end = std::min(stop, (start / kLeafSizeBytes + 1) * kLeafSizeBytes);
    // In an update without room for a proof, the second boundary wraps around to a large number.
    for (const size_t boundary : {kPrefixSizeBytes, update.size() - kProofSizeBytes}) {
      if (boundary > start) end = std::min(end, boundary);
    }
    const Hash hash = compute_blake3(update.subspan(start, end - start));
    hashes.insert(hashes.end(), hash.begin(), hash.end());
  }
  return hashes;
}

}  // namespace fedlap::sdk
