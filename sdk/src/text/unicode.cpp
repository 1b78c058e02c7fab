#include "text/unicode.h"

#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>
#include <memory>

#include "common/bytes.h"

namespace fedlap::sdk {
namespace {

// Each entry is 16 times the first code point of a range, plus the range's CharacterClass.
constexpr uint32_t kCharacterRanges[] = {
#include "text/character_ranges.inc"
};

bool is_whitespace(char32_t code_point) {
  return get_character_class(code_point) == CharacterClass::kSpace ||
         (code_point >= 0x1c && code_point <= 0x1f);
}

std::string map_text(std::string_view text, int options) {
  utf8proc_uint8_t* output = nullptr;
  const auto size_bytes =
      utf8proc_map(view_bytes(text).data(), text.size(), &output, utf8proc_option_t(options));
  const std::unique_ptr<void, void (*)(void*)> owner(output, std::free);
  check_input(size_bytes >= 0, "cannot normalise a text: ", utf8proc_errmsg(size_bytes));
  return {output, output + size_bytes};
}

}  // namespace

CharacterClass get_character_class(char32_t code_point) {
  const auto next =
      std::upper_bound(std::begin(kCharacterRanges), std::end(kCharacterRanges), code_point * 16 + 15);
  return CharacterClass(next[-1] % 16);
}

char32_t read_code_point(std::string_view text, size_t& offset) {
  utf8proc_int32_t code_point = -1;
  const auto size_bytes =
      utf8proc_iterate(view_bytes(text).data() + offset, text.size() - offset, &code_point);
  check_input(size_bytes > 0, "a text is not valid UTF-8");
  offset += size_bytes;
  return code_point;
}

std::string encode_utf8(char32_t code_point) {
  utf8proc_uint8_t bytes[4];
  return {bytes, bytes + utf8proc_encode_char(code_point, bytes)};
}

size_t count_characters(std::string_view text) {
  return std::count_if(text.begin(), text.end(), [](char byte) { return (byte & 0xc0) != 0x80; });
}

std::vector<std::string_view> split_at_whitespace(std::string_view text) {
  std::vector<std::string_view> words;
  size_t start = 0;
  for (size_t offset = 0; offset < text.size();) {
    const size_t stop = offset;
    if (!is_whitespace(read_code_point(text, offset))) continue;
    if (stop > start) words.push_back(text.substr(start, stop - start));
    start = offset;
  }
  if (start < text.size()) words.push_back(text.substr(start));
  return words;
}

std::string_view strip_whitespace(std::string_view text, bool strips_start, bool strips_end) {
  size_t offset = 0;
  while (strips_start && !text.empty() && is_whitespace(read_code_point(text, offset = 0)))
    text.remove_prefix(offset);
  while (strips_end && !text.empty()) {
    size_t start = text.size() - 1;
    while (start > 0 && (text[start] & 0xc0) == 0x80) --start;
    if (!is_whitespace(read_code_point(text, offset = start))) break;
    text = text.substr(0, start);
  }
  return text;
}

std::string fold_text(std::string_view text) {
  return map_text(map_text(text, UTF8PROC_STABLE | UTF8PROC_COMPOSE), UTF8PROC_CASEFOLD);
}

}  // namespace fedlap::sdk
