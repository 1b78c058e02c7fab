#include "arena.h"

#include <sys/mman.h>

#include <algorithm>

#include "error.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size_bytes)
#define ASAN_UNPOISON_MEMORY_REGION(address, size_bytes)
#endif

namespace fedlap {

Arena::Arena(Index capacity_bytes) : capacity_bytes_(round_up(capacity_bytes, kCacheLineBytes)) {
  void* mapping = mmap(nullptr, capacity_bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0);
  if (mapping == MAP_FAILED) {
    throw Error(FEDLAP_OUT_OF_RESOURCES, "cannot allocate " + std::to_string(capacity_bytes) + " bytes");
  }
#ifdef MADV_HUGEPAGE
  madvise(mapping, capacity_bytes_, MADV_HUGEPAGE);
#endif
  mapping_ = static_cast<char*>(mapping);
  ASAN_POISON_MEMORY_REGION(mapping_, capacity_bytes_);
}

Arena::~Arena() {
  ASAN_UNPOISON_MEMORY_REGION(mapping_, capacity_bytes_);
  munmap(mapping_, capacity_bytes_);
}

Matrix Arena::allocate_zeros(Index row_count, Index column_count) {
  const Matrix matrix = allocate_matrix(row_count, column_count);
  std::fill_n(matrix.data, row_count * matrix.stride, 0.0f);
  return matrix;
}

QuantisedMatrix Arena::allocate_quantised(Index token_count, Index feature_count) {
  const Index group_count = feature_count / kGroupSize;
  return {allocate_array<Group>(group_count * token_count), group_count, token_count, token_count};
}

void* Arena::allocate_bytes(Index size_bytes) {
  // The gap after an allocation lets the address sanitiser find an overrun.
  const Index end = used_bytes_ + round_up(size_bytes + 1, kCacheLineBytes);
  if (end > capacity_bytes_) {
    throw Error(FEDLAP_OUT_OF_RESOURCES,
                "the pass exceeds its planned " + std::to_string(capacity_bytes_) + " bytes");
  }
  char* address = mapping_ + used_bytes_;
  used_bytes_ = end;
  ASAN_UNPOISON_MEMORY_REGION(address, size_bytes);
  return address;
}

void Arena::free_bytes_from(Index offset) {
  ASAN_POISON_MEMORY_REGION(mapping_ + offset, used_bytes_ - offset);
  used_bytes_ = offset;
}

}  // namespace fedlap
