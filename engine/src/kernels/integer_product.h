// fedlap_product: packs a panel of weights that fits the L1 cache, and runs all tokens over it.
#pragma once

#include "vectors.h"
#include KERNELS_HEADER

namespace fedlap {
namespace {

constexpr Index kPanelGroups = 8;

// `weights` has one row per output.
ALWAYS_INLINE void pack_rows(const int8_t* weights, Index stride, PackedWeights& packed) {
  for (Index vector = 0; vector < kTileVectors; ++vector) {
    for (Index first_word = 0; first_word < kGroupWords; first_word += kLaneCount) {
      Words words[kLaneCount];
      UNROLL for (Index lane = 0; lane < kLaneCount; ++lane) {
        words[lane] = load_unaligned<Words>(weights + (vector * kLaneCount + lane) * stride + 4 * first_word);
      }
      interleave_vectors(words);
      UNROLL for (Index word = 0; word < kLaneCount; word += 2) prepare_weights(words[word], words[word + 1]);
      UNROLL for (Index word = 0; word < kLaneCount; ++word) packed[first_word + word][vector] = words[word];
    }
  }
}

// Exchanges the high kBitCount bits of each field of `first` with the low ones, at kMask, of `second`.
template <int kBitCount, uint32_t kMask>
ALWAYS_INLINE void exchange_fields(Words& first, Words& second) {
  const Words low = (first & kMask) | (second << kBitCount & ~kMask);
  second = (first >> kBitCount & kMask) | (second & ~kMask);
  first = low;
}

// Reads kTileColumns codes of four rows, and writes the four codes of each column as one word.
ALWAYS_INLINE void interleave_rows(const int8_t* weights, Index stride, Words (&words)[4]) {
  UNROLL for (Index row = 0; row < 4; ++row) words[row] = load_unaligned<Words>(weights + row * stride);
  exchange_fields<8, 0x00ff00ff>(words[0], words[1]);
  exchange_fields<8, 0x00ff00ff>(words[2], words[3]);
  exchange_fields<16, 0x0000ffff>(words[0], words[2]);
  exchange_fields<16, 0x0000ffff>(words[1], words[3]);
  interleave_vectors(words);
}

// `weights` has one column per output.
ALWAYS_INLINE void pack_columns(const int8_t* weights, Index stride, PackedWeights& packed) {
  for (Index word = 0; word < kGroupWords; word += 2) {
    Words first[kTileVectors], second[kTileVectors];
    interleave_rows(weights + 4 * word * stride, stride, first);
    interleave_rows(weights + 4 * (word + 1) * stride, stride, second);
    UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
      prepare_weights(first[vector], second[vector]);
      packed[word][vector] = first[vector];
      packed[word + 1][vector] = second[vector];
    }
  }
}

struct Panel {
  Index first_output;
  Index first_group;
  Index group_count;
  PackedWeights groups[kPanelGroups];
};

void pack_panel(const fedlap_product& product, Panel& panel) {
  const Index stride = product.weight_stride;
  for (Index group = 0; group < panel.group_count; ++group) {
    const Index first_input = (panel.first_group + group) * kGroupSize;
    if (product.is_transposed) {
      pack_columns(product.weights + first_input * stride + panel.first_output, stride, panel.groups[group]);
    } else {
      pack_rows(product.weights + panel.first_output * stride + first_input, stride, panel.groups[group]);
    }
  }
}

ALWAYS_INLINE void multiply_tile(const fedlap_product& product, const Panel& panel, Index first_token) {
  float* const output = product.output + first_token * product.output_stride + panel.first_output;
  UNROLL for (Index token = 0; token < kTileRows; ++token) {
    UNROLL for (Index column = 0; column < kTileColumns; column += kCacheLineBytes / sizeof(float)) {
      __builtin_prefetch(output + token * product.output_stride + column, 1);
    }
  }
  Floats totals[kTileRows][kTileVectors] = {};
  for (Index group = 0; group < panel.group_count; ++group) {
    const Group* inputs = product.input + (panel.first_group + group) * product.token_count + first_token;
    TileSums sums = {};
    compute_dot_products(panel.groups[group], inputs, sums);
    UNROLL for (Index token = 0; token < kTileRows; ++token) {
      UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
        totals[token][vector] += __builtin_convertvector(sums[token][vector], Floats) * inputs[token].scale;
      }
    }
  }
  const bool is_accumulating = product.is_accumulating || panel.first_group > 0;
  UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
    const Index column = vector * kLaneCount;
    Floats scales = Floats{} + 1;
    if (product.output_scales)
      scales = load_unaligned<Floats>(product.output_scales + panel.first_output + column);
    UNROLL for (Index token = 0; token < kTileRows; ++token) {
      float* address = output + token * product.output_stride + column;
      const Floats previous = is_accumulating ? load_unaligned<Floats>(address) : Floats{};
      store_unaligned(address, previous + totals[token][vector] * scales);
    }
  }
}

void multiply_codes(const fedlap_product* arguments) {
  const fedlap_product product = *arguments;  // No store to the output can alias a copy.
  const Index group_count = product.depth / kGroupSize;
  Panel panel;
  for (panel.first_group = 0; panel.first_group < group_count; panel.first_group += kPanelGroups) {
    panel.group_count = select_minimum(kPanelGroups, group_count - panel.first_group);
    for (panel.first_output = 0; panel.first_output < product.output_count;
         panel.first_output += kTileColumns) {
      pack_panel(product, panel);
      for (Index token = 0; token < product.token_count; token += kTileRows)
        multiply_tile(product, panel, token);
    }
  }
}

}  // namespace
}  // namespace fedlap
