// The softmax of attention, and the parts of that of the output layer.
#pragma once

#include "vectors.h"

namespace fedlap {
namespace {

// Clang vectorises a loop over scalars only if it may assume that no value is a NaN.
float find_maximum(const float* values, Index count) {
  Floats maxima = Floats{} + kMaskedLogit;
  Index index = 0;
  for (; index + kLaneCount <= count; index += kLaneCount)
    maxima = select_maximum(load_unaligned<Floats>(values + index), maxima);
  float maximum = kMaskedLogit;
  UNROLL for (Index lane = 0; lane < kLaneCount; ++lane) maximum = select_maximum(maxima[lane], maximum);
  for (; index < count; ++index) maximum = select_maximum(values[index], maximum);
  return maximum;
}

// Replaces each value by exp(value - offset), and returns their sum.
float exponentiate_values(float* values, Index count, float offset) {
  float sum = 0;
#pragma omp simd reduction(+ : sum)
  for (Index index = 0; index < count; ++index) {
    values[index] = compute_exponential(values[index] - offset);
    sum += values[index];
  }
  return sum;
}

// The softmax of scale * scores over the first unmasked_count. The others become 0.
void apply_softmax(float* scores, Index count, float scale, Index unmasked_count) {
#pragma omp simd
  for (int32_t key = 0; key < int32_t(count); ++key) {
    const float score = scores[key] * scale;
    scores[key] = key < int32_t(unmasked_count) ? score : kMaskedLogit;
  }
  const float factor = 1 / exponentiate_values(scores, count, find_maximum(scores, count));
#pragma omp simd
  for (Index key = 0; key < count; ++key) scores[key] *= factor;
}

// Replaces the gradient of the probabilities by that of the scores.
void backpropagate_softmax(const float* probabilities, Index count, float scale, float* gradient) {
  float mean = 0;
#pragma omp simd reduction(+ : mean)
  for (Index key = 0; key < count; ++key) mean += probabilities[key] * gradient[key];
#pragma omp simd
  for (Index key = 0; key < count; ++key) gradient[key] = probabilities[key] * (gradient[key] - mean) * scale;
}

}  // namespace
}  // namespace fedlap
