// The storage sizes of the GGUF types.
#pragma once

#include "common.h"

namespace fedlap {

// The unit of a type's encoding, which ggml calls a block.
struct BlockSize {
  Index value_count;
  Index size_bytes;
};

// An unknown type has blocks of 0 values.
constexpr BlockSize get_block_size(int32_t type) {
  switch (type) {
    case FEDLAP_F32:
      return {1, 4};
    case FEDLAP_F16:
    case FEDLAP_BF16:
      return {1, 2};
    case FEDLAP_Q4_0:
      return {32, 18};
    case FEDLAP_Q4_1:
      return {32, 20};
    case FEDLAP_Q5_0:
      return {32, 22};
    case FEDLAP_Q5_1:
      return {32, 24};
    case FEDLAP_Q8_0:
      return {32, 34};
    case FEDLAP_Q4_K:
      return {256, 144};
    case FEDLAP_Q5_K:
      return {256, 176};
    case FEDLAP_Q6_K:
      return {256, 210};
    default:
      return {0, 0};
  }
}

}  // namespace fedlap
