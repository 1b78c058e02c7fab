// Reads JSON from untrusted sources, and writes it. In reading, a missing field, a wrong type or a value out
// of range throws kInvalidInput with the field's path.
#pragma once

#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace fedlap::sdk {

constexpr int64_t kMaxJsonInteger = int64_t(1) << 53;

// One value of a parsed document, which it keeps alive.
class JsonView {
 public:
  // `name` starts the paths in error messages, which never quote `text`.
  static JsonView parse_text(std::string_view text, const std::string& name);

  // An absent member, and any member of null, is null.
  JsonView operator[](const std::string& key) const;
  bool is_null() const;
  bool is_string() const;
  const std::string& get_path() const { return path_; }

  // The limits are inclusive.
  int64_t get_integer(int64_t min = 0, int64_t max = kMaxJsonInteger) const;
  double get_number(double min, double max) const;
  bool get_boolean() const;
  const std::string& get_string() const;
  // Returns a string of 2 * size_bytes lowercase hexadecimal digits.
  const std::string& get_hex(size_t size_bytes = 32) const;
  // Returns 1 to max_size letters, digits, '.', '_' and '-', which do not start with '.' or '-'.
  const std::string& get_identifier(size_t max_size = 64) const;

  // These return default_value for null.
  int64_t get_integer_or(int64_t default_value, int64_t min = 0, int64_t max = kMaxJsonInteger) const {
    return is_null() ? default_value : get_integer(min, max);
  }
  double get_number_or(double default_value, double min, double max) const {
    return is_null() ? default_value : get_number(min, max);
  }
  bool get_boolean_or(bool default_value) const { return is_null() ? default_value : get_boolean(); }
  std::string get_string_or(const std::string& default_value = "") const {
    return is_null() ? default_value : get_string();
  }

  // Null has no items and no keys.
  std::vector<JsonView> list_items() const;
  std::vector<std::string> list_keys() const;

 private:
  JsonView(std::shared_ptr<const nlohmann::json> value, std::string path)
      : value_(std::move(value)), path_(std::move(path)) {}

  std::shared_ptr<const nlohmann::json> value_;
  std::string path_;
};

// The text of an object. It leaves out a member whose value is an empty std::optional.
class JsonObject {
 public:
  template <class Value>
  JsonObject& add_member(std::string_view key, const Value& value) {
    members_ += (members_.empty() ? "" : ",") + encode_value(key) + ":" + encode_value(value);
    return *this;
  }
  template <class Value>
  JsonObject& add_member(std::string_view key, const std::optional<Value>& value) {
    return value ? add_member(key, *value) : *this;
  }

  std::string get_text() const { return "{" + members_ + "}"; }

 private:
  static std::string encode_value(std::string_view text);  // It replaces invalid UTF-8.
  static std::string encode_number(double number);         // One that is not finite is null.
  static std::string encode_value(const JsonObject& object) { return object.get_text(); }
  template <class Number, class = std::enable_if_t<std::is_arithmetic_v<Number>>>
  static std::string encode_value(Number number) {
    if constexpr (std::is_same_v<Number, bool>) return number ? "true" : "false";
    return std::is_integral_v<Number> ? std::to_string(number) : encode_number(number);
  }
  template <class Item>
  static std::string encode_value(const std::vector<Item>& items) {
    std::string text;
    for (const Item& item : items) text += (text.empty() ? "" : ",") + encode_value(item);
    return "[" + text + "]";
  }

  std::string members_;
};

}  // namespace fedlap::sdk
