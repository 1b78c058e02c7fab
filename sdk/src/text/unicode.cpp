#include "text/unicode.h"

#include <utf8proc.h>

#include <algorithm>
#include <map>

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

// Returns the full case folding or the canonical decomposition, by `options`, of one character.
std::u32string map_character(char32_t code_point, utf8proc_option_t options) {
  utf8proc_int32_t output[8];
  const auto count = utf8proc_decompose_char(code_point, output, std::size(output), options, nullptr);
  check_input(count >= 0 && size_t(count) <= std::size(output), "cannot normalise a character");
  return {output, output + count};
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

// utf8proc_map would order the combining marks in quadratic time: 28 s for a pasted text with 80,000.
std::string fold_text(std::string_view text) {
  std::vector<utf8proc_int32_t> code_points;
  std::map<int, std::u32string> marks;  // By combining class, since the last character of class 0.
  const auto append_marks = [&] {
    for (const auto& [combining_class, run] : marks)
      code_points.insert(code_points.end(), run.begin(), run.end());
    marks.clear();
  };
  for (size_t offset = 0; offset < text.size();) {
    for (const char32_t part : map_character(read_code_point(text, offset), UTF8PROC_DECOMPOSE)) {
      if (const int combining_class = utf8proc_get_property(part)->combining_class) {
        marks[combining_class] += part;
      } else {
        append_marks();
        code_points.push_back(part);
      }
    }
  }
  append_marks();
  code_points.resize(utf8proc_normalize_utf32(code_points.data(), code_points.size(),
                                              utf8proc_option_t(UTF8PROC_STABLE | UTF8PROC_COMPOSE)));
  std::string folded;
  for (const char32_t code_point : code_points) {
    for (const char32_t part : map_character(code_point, UTF8PROC_CASEFOLD)) folded += encode_utf8(part);
  }
  return folded;
}

}  // namespace fedlap::sdk
