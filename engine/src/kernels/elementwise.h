// Norms, rotations and activation functions, with their derivatives.
#pragma once

#include "scalars.h"

namespace fedlap {
namespace {

void add_scaled(const float* values, float factor, Index count, float* output) {
#pragma omp simd
  for (Index index = 0; index < count; ++index) output[index] += factor * values[index];
}

float compute_inverse_rms(const float* values, Index count, float epsilon) {
  float sum = 0;
#pragma omp simd reduction(+ : sum)
  for (Index index = 0; index < count; ++index) sum += values[index] * values[index];
  return 1 / __builtin_sqrtf(sum / float(count) + epsilon);
}

// RMSNorm. `output` may be `input`.
void apply_norm(const float* input, const float* weights, Index count, float epsilon, float* output) {
  const float factor = compute_inverse_rms(input, count, epsilon);
#pragma omp simd
  for (Index index = 0; index < count; ++index) output[index] = input[index] * factor * weights[index];
}

// Replaces the output's gradient by the input's, and adds to weight_gradient unless that is nullptr.
void backpropagate_norm(const float* input, const float* weights, Index count, float epsilon, float* gradient,
                        float* weight_gradient) {
  const float factor = compute_inverse_rms(input, count, epsilon);
  if (weight_gradient) {
#pragma omp simd
    for (Index index = 0; index < count; ++index)
      weight_gradient[index] += gradient[index] * input[index] * factor;
  }
  float sum = 0;
#pragma omp simd reduction(+ : sum)
  for (Index index = 0; index < count; ++index) sum += gradient[index] * weights[index] * input[index];
  const float projection = sum * factor * factor / float(count);
#pragma omp simd
  for (Index index = 0; index < count; ++index) {
    gradient[index] = (gradient[index] * weights[index] - input[index] * projection) * factor;
  }
}

// RoPE. `rotation` has the cosines and then the sines. A `direction` of -1 backpropagates.
void rotate_head(const float* rotation, float direction, Index head_size, float* values) {
  const Index half = head_size / 2;
#pragma omp simd
  for (Index index = 0; index < half; ++index) {
    const float cosine = rotation[index], sine = direction * rotation[half + index];
    const float first = values[index], second = values[half + index];
    values[index] = first * cosine - second * sine;
    values[half + index] = second * cosine + first * sine;
  }
}

// Writes silu(gate) * up, and replaces `gate` and `up` by the derivatives with respect to them.
void apply_swiglu(float* gate, float* up, Index count, float* output) {
#pragma omp simd
  for (Index index = 0; index < count; ++index) {
    const float sigmoid = 1 / (1 + compute_exponential(-gate[index])), silu = gate[index] * sigmoid;
    output[index] = silu * up[index];
    gate[index] = up[index] * (sigmoid + silu * (1 - sigmoid));
    up[index] = silu;
  }
}

// The element-wise product. `output` may be `input`.
void multiply_by_groups(Matrix input, QuantisedMatrix factors, Matrix output) {
  for (Index token = 0; token < input.row_count; ++token) {
    for (Index start = 0; start < input.column_count; start += kGroupSize) {
      const Group& group = factors[start / kGroupSize][token];
      const float* values = input[token] + start;
      float* products = output[token] + start;
      const float scale = group.scale;
#pragma omp simd
      for (Index index = 0; index < kGroupSize; ++index)
        products[index] = values[index] * (scale * float(group.codes[index]));
    }
  }
}

}  // namespace
}  // namespace fedlap
