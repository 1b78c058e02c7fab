#include "common/json.h"

#include <nlohmann/json.hpp>

#include "common/error.h"

namespace fedlap::sdk {

JsonView JsonView::parse_text(std::string_view text, const std::string& name) {
  // The library parses and destroys without recursion, but copies and prints with it. A view does neither.
  auto value = std::make_shared<nlohmann::json>(nlohmann::json::parse(text, nullptr, false));
  check_input(!value->is_discarded(), name, " is not valid JSON");
  return {value, name};
}

JsonView JsonView::operator[](const std::string& key) const {
  static const nlohmann::json kNull;
  check_input(is_null() || value_->is_object(), path_, " must be an object");
  const auto member = value_->find(key);
  return {{value_, member == value_->end() ? &kNull : &*member}, path_ + "." + key};
}

bool JsonView::is_null() const {
  return value_->is_null();
}

bool JsonView::is_string() const {
  return value_->is_string();
}

int64_t JsonView::get_integer(int64_t min, int64_t max) const {
  const bool is_integer = value_->is_number_integer() && std::abs(value_->get<double>()) < 0x1p63;
  const int64_t value = is_integer ? value_->get<int64_t>() : 0;
  check_input(is_integer && min <= value && value <= max, path_, " must be an integer from ", min, " to ",
              max);
  return value;
}

double JsonView::get_number(double min, double max) const {
  const double value = value_->is_number() ? value_->get<double>() : NAN;
  check_input(min <= value && value <= max, path_, " must be a number from ", min, " to ", max);
  return value;
}

bool JsonView::get_boolean() const {
  check_input(value_->is_boolean(), path_, " must be true or false");
  return value_->get<bool>();
}

const std::string& JsonView::get_string() const {
  check_input(is_string(), path_, " must be a string");
  return value_->get_ref<const std::string&>();
}

const std::string& JsonView::get_hex(size_t size_bytes) const {
  const std::string& text = get_string();
  check_input(text.size() == 2 * size_bytes && text.find_first_not_of("0123456789abcdef") == text.npos, path_,
              " must have ", 2 * size_bytes, " lowercase hexadecimal digits");
  return text;
}

const std::string& JsonView::get_identifier(size_t max_size) const {
  constexpr char kCharacters[] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._-";
  const std::string& text = get_string();
  check_input(!text.empty() && text.size() <= max_size && text.find_first_not_of(kCharacters) == text.npos &&
                  text[0] != '.' && text[0] != '-',
              path_, " must be an identifier of at most ", max_size, " characters");
  return text;
}

std::vector<JsonView> JsonView::list_items() const {
  check_input(is_null() || value_->is_array(), path_, " must be an array");
  std::vector<JsonView> items;
  for (const auto& item : *value_) {
    items.push_back({{value_, &item}, path_ + "[" + std::to_string(items.size()) + "]"});
  }
  return items;
}

std::vector<std::string> JsonView::list_keys() const {
  check_input(is_null() || value_->is_object(), path_, " must be an object");
  std::vector<std::string> keys;
  for (const auto& member : value_->items()) keys.push_back(member.key());
  return keys;
}

std::string JsonObject::encode_value(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string JsonObject::encode_number(double number) {
  return nlohmann::json(number).dump();
}

}  // namespace fedlap::sdk
