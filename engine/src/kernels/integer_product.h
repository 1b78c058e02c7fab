// fedlap_product: packs a panel of weights that fits the L1 cache, and runs all tokens over it.
#pragma once

#include "vectors.h"
#include KERNELS_HEADER

namespace fedlap {
namespace {

// A panel has one scale for each output.
constexpr Index kPanelGroups = kSegmentSize / kGroupSize;
constexpr Index kPrefetchTokens = 2 * kTileRows;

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
  float scales[kTileColumns];
  PackedWeights groups[kPanelGroups];
};

__attribute__((noinline)) void pack_panel(const fedlap_product& product, Panel& panel) {
  const Index stride = product.weight_stride;
  const Index first_scale = panel.first_group / kPanelGroups * product.scale_stride + panel.first_output;
  for (Index column = 0; column < kTileColumns; ++column)
    panel.scales[column] = product.scales ? product.scales[first_scale + column] : 1;
  for (Index group = 0; group < panel.group_count; ++group) {
    const Index first_input = (panel.first_group + group) * kGroupSize;
    if (product.is_transposed) {
      pack_columns(product.weights + first_input * stride + panel.first_output, stride, panel.groups[group]);
    } else {
      pack_rows(product.weights + panel.first_output * stride + first_input, stride, panel.groups[group]);
    }
  }
}

// The address may lie past its array, so it is computed as an integer.
ALWAYS_INLINE void prefetch_bytes(const void* base, Index offset, Index size_bytes) {
  UNROLL for (Index index = 0; index < size_bytes; index += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(base) + offset + index));
  }
}

ALWAYS_INLINE void multiply_tile(const fedlap_product& product, const Panel& panel, Index first_token) {
  float* const output = product.output + first_token * product.output_stride + panel.first_output;
  UNROLL for (Index token = 0; token < kTileRows; ++token) {
    prefetch_bytes(output, (kTileRows + token) * product.output_stride * sizeof(float),
                   kTileColumns * sizeof(float));
  }
  const Group* const first_inputs = product.input + panel.first_group * product.token_count + first_token;
  // The integer sums start as the bits of kIntegerShift, so they are floats without a conversion instruction.
  // The totals start with the negated share of that shift.
  Floats scale_sums[kTileRows] = {}, totals[kTileRows][kTileVectors];
  UNROLL for (Index group = 0; group < kPanelGroups; ++group) {
    if (group == panel.group_count) break;
    UNROLL for (Index token = 0; token < kTileRows; ++token) {
      scale_sums[token] += first_inputs[group * product.token_count + token].scale;
    }
  }
  UNROLL for (Index token = 0; token < kTileRows; ++token) {
    UNROLL for (Floats& total : totals[token]) total = scale_sums[token] * -kIntegerShift;
  }
  UNROLL for (Index group = 0; group < kPanelGroups; ++group) {
    if (group == panel.group_count) break;
    const Group* inputs = first_inputs + group * product.token_count;
    prefetch_bytes(inputs, kPrefetchTokens * sizeof(Group), kTileRows * sizeof(Group));
    TileSums sums;
    UNROLL for (Index token = 0; token < kTileRows; ++token) {
      UNROLL for (Integers& sum : sums[token]) sum = Integers(Floats{} + kIntegerShift);
    }
    add_dot_products(panel.groups[group], inputs, sums);
    UNROLL for (Index token = 0; token < kTileRows; ++token) {
      UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
        totals[token][vector] += Floats(sums[token][vector]) * inputs[token].scale;
      }
    }
  }
  const bool is_accumulating = product.is_accumulating || panel.first_group > 0;
  UNROLL for (Index vector = 0; vector < kTileVectors; ++vector) {
    const Index column = vector * kLaneCount;
    const auto scales = load_unaligned<Floats>(panel.scales + column);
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
