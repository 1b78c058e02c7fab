// Stack allocation from one mapping, so that a pass reuses its pages and returns all of them at its end.
#pragma once

#include "common.h"

namespace fedlap {

class Arena {
 public:
  // Frees what is allocated during its lifetime.
  class Scope {
   public:
    explicit Scope(Arena& arena) : arena_(arena), used_bytes_(arena.used_bytes_) {}
    Scope(const Scope&) = delete;
    ~Scope() { arena_.free_bytes_from(used_bytes_); }

   private:
    Arena& arena_;
    Index used_bytes_;
  };

  // Only the pages that are used become resident.
  explicit Arena(Index capacity_bytes);
  Arena(const Arena&) = delete;
  ~Arena();

  // The elements are not initialised.
  template <class Element>
  Element* allocate_array(Index count) {
    return static_cast<Element*>(allocate_bytes(count * Index(sizeof(Element))));
  }

  // A stride of an odd number of cache lines spreads a column over all cache sets.
  template <class Element = float>
  MatrixView<Element> allocate_matrix(Index row_count, Index column_count) {
    constexpr Index kLineElements = kCacheLineBytes / sizeof(Element);
    const Index stride = (divide_rounding_up(column_count, kLineElements) | 1) * kLineElements;
    return {allocate_array<Element>(row_count * stride), row_count, column_count, stride};
  }

  Matrix allocate_zeros(Index row_count, Index column_count);
  QuantisedMatrix allocate_quantised(Index token_count, Index feature_count);

 private:
  void* allocate_bytes(Index size_bytes);
  void free_bytes_from(Index offset);

  char* mapping_;
  Index capacity_bytes_;
  Index used_bytes_ = 0;
};

}  // namespace fedlap
