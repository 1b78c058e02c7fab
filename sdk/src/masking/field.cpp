#include "masking/field.h"

namespace fedlap::sdk {
namespace {

Element compute_power(Element base, uint64_t exponent) {
  Element result{1};
  for (; exponent; exponent >>= 1, base = base * base) {
    if (exponent & 1) result = result * base;
  }
  return result;
}

}  // namespace

ProductSum::ProductSum(size_t point_count) : root_powers_{{1}}, sums_(2 * point_count) {
  const Element root = compute_power({7}, (kModulus - 1) / sums_.size());
  while (root_powers_.size() < sums_.size()) root_powers_.push_back(root_powers_.back() * root);
  shift_factors_ = {compute_power({point_count}, kModulus - 2)};
  for (size_t exponent = point_count / 2; exponent; exponent /= 2) {
    for (const Element factor : std::vector(shift_factors_))
      shift_factors_.push_back(factor * root_powers_[exponent]);
  }
}

// An inverse number-theoretic transform leaves the coefficients in bit-reversed order, which the forward one
// takes.
std::vector<Element> ProductSum::evaluate_between_points(std::vector<Element> values) const {
  const size_t count = values.size();
  for (size_t half = count / 2, stride = 2; half; half /= 2, stride *= 2) {
    for (size_t index = 0; index < half; ++index) {
      const Element factor = root_powers_[-(index * stride) & (2 * count - 1)];
      for (size_t low = index; low < count; low += 2 * half) {
        const Element difference = values[low] - values[low + half];
        values[low] = values[low] + values[low + half];
        values[low + half] = index ? difference * factor : difference;
      }
    }
  }
  for (size_t index = 0; index < count; ++index) values[index] = values[index] * shift_factors_[index];
  for (size_t half = 1, stride = count; half < count; half *= 2, stride /= 2) {
    for (size_t index = 0; index < half; ++index) {
      const Element factor = root_powers_[index * stride];
      for (size_t low = index; low < count; low += 2 * half) {
        const Element product = index ? values[low + half] * factor : values[low + half];
        values[low + half] = values[low] - product;
        values[low] = values[low] + product;
      }
    }
  }
  return values;
}

void ProductSum::add_product(const std::vector<Element>& left, const std::vector<Element>& right) {
  const std::vector<Element> odd_left = evaluate_between_points(left),
                             odd_right = evaluate_between_points(right);
  for (size_t index = 0; index < left.size(); ++index) {
    sums_[2 * index] = sums_[2 * index] + left[index] * right[index];
    sums_[2 * index + 1] = sums_[2 * index + 1] + odd_left[index] * odd_right[index];
  }
}

}  // namespace fedlap::sdk
