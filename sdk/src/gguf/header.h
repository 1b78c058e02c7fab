// The header of a GGUF file: its metadata and the locations of its tensors.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/bytes.h"

namespace fedlap::sdk {

// A matrix, or a vector as one row, whose bytes lie within the file.
struct GgufEntry {
  int64_t row_count, column_count;
  int32_t type;  // A fedlap_type.
  uint64_t offset, size_bytes;
};

// The header and all strings that it returns are views of leading_bytes.
class GgufHeader {
 public:
  // Throws kInvalidInput for a malformed file, and kUnsupported for an unknown version or tensor type.
  GgufHeader(ByteView leading_bytes, uint64_t file_size_bytes);

  // Value is bool, int64_t, double or std::string_view. Without a default_value the key is required.
  template <class Value>
  Value get_value(const std::string& key, std::optional<Value> default_value = std::nullopt) const;
  // Returns no elements if the key is absent.
  template <class Value>
  std::vector<Value> get_array(const std::string& key) const;

  const std::map<std::string_view, GgufEntry>& get_tensors() const { return tensors_; }
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Field {
    uint32_t type;  // Of the value, or of an array's elements.
    std::optional<uint64_t> element_count;
    ByteView bytes;
  };

  std::map<std::string_view, Field> fields_;
  std::map<std::string_view, GgufEntry> tensors_;
  uint64_t size_bytes_;
};

}  // namespace fedlap::sdk
