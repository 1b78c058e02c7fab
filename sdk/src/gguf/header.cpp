#include "gguf/header.h"

#include "fedlap_engine.h"

namespace fedlap::sdk {
namespace {

enum ValueType {
  kUint8,
  kInt8,
  kUint16,
  kInt16,
  kUint32,
  kInt32,
  kFloat32,
  kBool,
  kString,
  kArray,
  kUint64,
  kInt64,
  kFloat64
};
constexpr uint64_t kValueSizesBytes[] = {1, 1, 2, 2, 4, 4, 4, 1, 0, 0, 8, 8, 8};
// These limits bound the memory that a header can claim.
constexpr uint64_t kMaxEntryCount = 1 << 16, kMaxElementCount = 1 << 22, kMaxDimension = 1 << 24;

std::string_view read_string(ByteReader& reader) {
  return view_text(reader.read_bytes(reader.read_value<uint64_t>()));
}

uint64_t read_count(ByteReader& reader, const char* name, uint64_t max_count) {
  const auto count = reader.read_value<uint64_t>();
  check_input(count <= max_count, "the GGUF header's ", name, " must be at most ", max_count, "; got ",
              count);
  return count;
}

template <class Value>
Value read_typed_value(ByteReader& reader, uint32_t type, const std::string& key) {
  if constexpr (std::is_same_v<Value, std::string_view>) {
    if (type == kString) return read_string(reader);
  } else if constexpr (std::is_same_v<Value, bool>) {
    if (type == kBool) return reader.read_value<uint8_t>();
  } else {
    if (type == kUint8) return reader.read_value<uint8_t>();
    if (type == kInt8) return reader.read_value<int8_t>();
    if (type == kUint16) return reader.read_value<uint16_t>();
    if (type == kInt16) return reader.read_value<int16_t>();
    if (type == kUint32) return reader.read_value<uint32_t>();
    if (type == kInt32) return reader.read_value<int32_t>();
    if (type == kUint64 || type == kInt64) return reader.read_value<int64_t>();
    if constexpr (std::is_same_v<Value, double>) {
      if (type == kFloat32) return reader.read_value<float>();
      if (type == kFloat64) return reader.read_value<double>();
    }
  }
  throw_error(ErrorCode::kInvalidInput, "the GGUF key ", key, " has the unexpected value type ", type);
}

// The offset is relative to the start of the tensors' data.
GgufEntry read_entry(ByteReader& reader) {
  const auto dimension_count = reader.read_value<uint32_t>();
  check_support(dimension_count == 1 || dimension_count == 2, "a GGUF tensor has ", dimension_count,
                " dimensions; expected 1 or 2");
  GgufEntry entry{};
  entry.column_count = read_count(reader, "column count", kMaxDimension);
  entry.row_count = dimension_count == 2 ? read_count(reader, "row count", kMaxDimension) : 1;
  entry.type = reader.read_value<int32_t>();
  entry.offset = reader.read_value<uint64_t>();
  const int64_t row_bytes = fedlap_count_bytes(entry.type, entry.column_count);
  check_support(row_bytes > 0 && entry.row_count > 0, "a GGUF tensor of type ", entry.type, " with ",
                entry.row_count, " rows and ", entry.column_count, " columns is not supported");
  entry.size_bytes = entry.row_count * row_bytes;
  return entry;
}

}  // namespace

GgufHeader::GgufHeader(ByteView leading_bytes, uint64_t file_size_bytes) {
  ByteReader reader(leading_bytes);
  check_input(leading_bytes.size() >= 4 && view_text(reader.read_bytes(4)) == "GGUF",
              "the file is not a GGUF file");
  const auto version = reader.read_value<uint32_t>();
  check_support(version == 2 || version == 3, "the GGUF version must be 2 or 3, little-endian; got ",
                version);
  const uint64_t tensor_count = read_count(reader, "tensor count", kMaxEntryCount);
  for (uint64_t count = read_count(reader, "key count", kMaxEntryCount); count > 0; --count) {
    const std::string_view key = read_string(reader);
    Field field{reader.read_value<uint32_t>(), std::nullopt, {}};
    if (field.type == kArray) {
      field.type = reader.read_value<uint32_t>();
      field.element_count = read_count(reader, "array length", kMaxElementCount);
    }
    check_support(field.type <= kFloat64 && field.type != kArray, "the GGUF value type ", field.type,
                  " is not supported");
    field.bytes = leading_bytes.subspan(reader.get_offset());
    const uint64_t value_count = field.element_count.value_or(1);
    reader.read_bytes(value_count * kValueSizesBytes[field.type]);
    for (uint64_t index = 0; field.type == kString && index < value_count; ++index) read_string(reader);
    check_input(fields_.emplace(key, field).second, "the GGUF header repeats a key");
  }
  for (uint64_t index = 0; index < tensor_count; ++index) {
    const std::string_view name = read_string(reader);
    check_input(tensors_.emplace(name, read_entry(reader)).second, "the GGUF header repeats a tensor name");
  }
  const auto alignment = get_value<int64_t>("general.alignment", 32);
  check_input(alignment > 0 && !(alignment & (alignment - 1)),
              "general.alignment must be a power of two; got ", alignment);
  size_bytes_ = reader.get_offset();
  const uint64_t data_offset = (size_bytes_ + alignment - 1) / alignment * alignment;
  for (auto& [name, entry] : tensors_) {
    check_input(
        entry.offset <= file_size_bytes && data_offset + entry.offset + entry.size_bytes <= file_size_bytes,
        "a tensor lies past the end of the GGUF file, which has ", file_size_bytes, " bytes");
    entry.offset += data_offset;
  }
}

template <class Value>
Value GgufHeader::get_value(const std::string& key, std::optional<Value> default_value) const {
  const auto found = fields_.find(key);
  if (found == fields_.end() && default_value) return *default_value;
  check_input(found != fields_.end() && !found->second.element_count, "the GGUF key ", key,
              " is absent or an array");
  ByteReader reader(found->second.bytes);
  return read_typed_value<Value>(reader, found->second.type, key);
}

template <class Value>
std::vector<Value> GgufHeader::get_array(const std::string& key) const {
  const auto found = fields_.find(key);
  if (found == fields_.end()) return {};
  check_input(found->second.element_count.has_value(), "the GGUF key ", key, " is not an array");
  ByteReader reader(found->second.bytes);
  std::vector<Value> values(*found->second.element_count);
  for (Value& value : values) value = read_typed_value<Value>(reader, found->second.type, key);
  return values;
}

template bool GgufHeader::get_value(const std::string&, std::optional<bool>) const;
template int64_t GgufHeader::get_value(const std::string&, std::optional<int64_t>) const;
template double GgufHeader::get_value(const std::string&, std::optional<double>) const;
template std::string_view GgufHeader::get_value(const std::string&, std::optional<std::string_view>) const;
template std::vector<int64_t> GgufHeader::get_array(const std::string&) const;
template std::vector<double> GgufHeader::get_array(const std::string&) const;
template std::vector<std::string_view> GgufHeader::get_array(const std::string&) const;

}  // namespace fedlap::sdk
