// Field64, the integers modulo 2^64 - 2^32 + 1, and the product of polynomials over it.
#pragma once

#include "common/bytes.h"

namespace fedlap::sdk {

constexpr uint64_t kModulus = 0xFFFFFFFF00000001;

// The empty assembly keeps clang from branching on the condition, which is random and secret.
inline uint64_t select_modulus(bool is_selected) {
  uint64_t mask = -uint64_t(is_selected);
  asm("" : "+r"(mask));
  return kModulus & mask;
}

struct Element {
  static Element convert_integer(int64_t integer) { return {integer + select_modulus(integer < 0)}; }

  Element operator-(Element other) const {
    return {value - other.value + select_modulus(value < other.value)};
  }
  Element operator+(Element other) const { return *this - Element{kModulus - other.value}; }
  Element operator*(Element other) const {
    // 2^64 is congruent to 2^32 - 1, and 2^96 to -1.
    const __uint128_t product = __uint128_t(value) * other.value;
    const uint64_t low = product, high = product >> 64;
    return Element{low} - Element{high >> 32} + Element{(high & 0xFFFFFFFF) * 0xFFFFFFFF};
  }

  uint64_t value;  // Below kModulus.
};

// A polynomial is its values at the powers of a root of unity. Sums the products of pairs of them.
class ProductSum {
 public:
  // Every factor has point_count values, a power of two.
  explicit ProductSum(size_t point_count);

  void add_product(const std::vector<Element>& left, const std::vector<Element>& right);

  // Returns the values at twice as many points, without the last one, which the degree implies.
  Span<const Element> get_values() const { return {sums_.data(), sums_.size() - 1}; }

 private:
  std::vector<Element> evaluate_between_points(std::vector<Element> values) const;

  std::vector<Element> root_powers_;    // Of the root of order 2 * point_count.
  std::vector<Element> shift_factors_;  // The first half of them over point_count, in bit-reversed order.
  std::vector<Element> sums_;
};

}  // namespace fedlap::sdk
