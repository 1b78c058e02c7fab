// Loads the golden vectors.
#pragma once

#include "common/hex.h"
#include "common/json.h"
#include "support/support.h"

namespace fedlap::sdk {

inline JsonView load_json_file(const std::string& path) {
  return JsonView::parse_text(view_text(read_test_file(path)), path.substr(path.rfind('/') + 1));
}

inline JsonView load_vectors(const std::string& name) {
  return load_json_file(get_vector_path(name));
}

// Returns the items of an array, and fails the test if it has none.
inline std::vector<JsonView> list_cases(const JsonView& array) {
  REQUIRE_MESSAGE(!array.list_items().empty(), array.get_path());
  return array.list_items();
}

template <class Integer>
std::vector<Integer> list_integers(const JsonView& array) {
  std::vector<Integer> values;
  for (const JsonView& item : array.list_items()) values.push_back(item.get_integer(-kMaxJsonInteger));
  return values;
}

template <class Value>
std::vector<Value> convert_bytes(const Bytes& bytes) {
  std::vector<Value> values(bytes.size() / sizeof(Value));
  std::copy_n(bytes.begin(), view_bytes(values).size(), reinterpret_cast<uint8_t*>(values.data()));
  return values;
}

}  // namespace fedlap::sdk
