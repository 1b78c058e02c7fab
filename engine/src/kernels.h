// The inner loops. kernels/kernel_set.cpp is compiled once for each instruction set.
#pragma once

#include "common.h"

namespace fedlap {

// The largest magnitude of an int8 code.
constexpr float kMaxCode = 127;
// A logit whose probability is 0.
constexpr float kMaskedLogit = -1e30f;

enum class LeftOperand { kPlain, kTransposed };
enum class OutputMode { kOverwrite, kAccumulate };

struct Kernels {
  const char* name;

  // kernels/checksum.h
  uint64_t (*compute_checksum)(const uint8_t* bytes, Index size_bytes);

  // kernels/decoding.h
  void (*decode_to_floats)(int32_t type, const void* input, Index count, float* output);
  void (*decode_to_codes)(int32_t type, const void* input, Index count, const float* factors, int8_t* output);

  // kernels/encoding.h
  float (*find_max_magnitude)(const float* values, Index count);
  void (*encode_bfloat16)(const float* values, Index count, uint16_t* output);
  void (*quantise_rows)(Matrix input, const float* column_factors, QuantisedMatrix output);
  float (*sum_groups)(QuantisedMatrix token_groups, const float* column_factors);

  // kernels/integer_product.h and kernels/float_product.h
  fedlap_multiply_function multiply_codes;
  void (*multiply_floats)(Matrix left, LeftOperand operand, Matrix right, Matrix output, OutputMode mode);
  void (*transpose_floats)(Matrix input, Matrix output);

  // kernels/elementwise.h
  void (*add_scaled)(const float* values, float factor, Index count, float* output);
  void (*apply_norm)(const float* input, const float* weights, Index count, float epsilon, float* output);
  void (*backpropagate_norm)(const float* input, const float* weights, Index count, float epsilon,
                             float* gradient, float* weight_gradient);
  void (*rotate_head)(const float* rotation, float direction, Index head_size, float* values);
  void (*apply_swiglu)(float* gate, float* up, Index count, float* output);
  void (*multiply_by_groups)(Matrix input, QuantisedMatrix factors, Matrix output);

  // kernels/softmax.h
  float (*find_maximum)(const float* values, Index count);
  float (*exponentiate_values)(float* values, Index count, float offset);
  void (*apply_softmax)(float* scores, Index count, float scale, Index unmasked_count);
  void (*backpropagate_softmax)(const float* probabilities, Index count, float scale, float* gradient);
};

// Returns the kernels that this processor supports, fastest first, or nullptr past the last.
const Kernels* get_supported_kernels(Index index);

}  // namespace fedlap
