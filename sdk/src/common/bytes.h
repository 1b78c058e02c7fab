// Views of memory, and a reader that checks every bound.
#pragma once

#include <cstdint>
#include <cstring>
#include <iterator>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/error.h"

static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "the core copies little-endian values unchanged");

namespace fedlap::sdk {

// The part of C++20's std::span that the core needs.
template <class Element>
class Span {
 public:
  constexpr Span() = default;
  constexpr Span(Element* data, size_t size) : data_(data), size_(size) {}
  template <class Container, class = std::enable_if_t<std::is_convertible_v<
                                 decltype(std::data(std::declval<Container&>())), Element*>>>
  constexpr Span(Container&& container) : Span(std::data(container), std::size(container)) {}

  Element* data() const { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Element* begin() const { return data_; }
  Element* end() const { return data_ + size_; }
  Element& operator[](size_t index) const { return data_[index]; }

  // Throws kInvalidInput unless the range lies within the span.
  Span subspan(uint64_t offset, uint64_t count) const {
    check_input(offset <= size_ && count <= size_ - offset, "a range of ", count, " elements at offset ",
                offset, " exceeds the size ", size_);
    return {data_ + offset, size_t(count)};
  }
  Span subspan(uint64_t offset) const { return subspan(offset, offset <= size_ ? size_ - offset : 0); }

 private:
  Element* data_ = nullptr;
  size_t size_ = 0;
};

using Bytes = std::vector<uint8_t>;
using ByteView = Span<const uint8_t>;

// Returns the memory of a string, vector, array or span.
template <class Container>
ByteView view_bytes(const Container& container) {
  return {reinterpret_cast<const uint8_t*>(container.data()), container.size() * sizeof *container.data()};
}

inline std::string_view view_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Reads consecutive little-endian fields. Reading past the end throws kInvalidInput.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : bytes_(bytes) {}

  ByteView read_bytes(uint64_t size_bytes) {
    const ByteView result = bytes_.subspan(offset_, size_bytes);
    offset_ += result.size();
    return result;
  }

  template <class Value>
  Value read_value() {
    Value value;
    std::memcpy(&value, read_bytes(sizeof value).data(), sizeof value);
    return value;
  }

  size_t get_offset() const { return offset_; }
  size_t count_remaining_bytes() const { return bytes_.size() - offset_; }

 private:
  ByteView bytes_;
  size_t offset_ = 0;
};

}  // namespace fedlap::sdk
