// UTF-8, and the character properties that the tokenizer and the held-out split use.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace fedlap::sdk {

// The classes \p{L}, \p{N}, \p{P} and \s of the regular expressions of the `tokenizers` library.
enum class CharacterClass : uint8_t { kOther, kLetter, kNumber, kPunctuation, kSpace };

CharacterClass get_character_class(char32_t code_point);

// Decodes the character at `offset`, and advances `offset` past it. Throws kInvalidInput unless it is UTF-8.
char32_t read_code_point(std::string_view text, size_t& offset);
std::string encode_utf8(char32_t code_point);
size_t count_characters(std::string_view text);

// Whitespace is \s and U+001C to U+001F.
std::vector<std::string_view> split_at_whitespace(std::string_view text);
std::string_view strip_whitespace(std::string_view text, bool strips_start = true, bool strips_end = true);

// Applies NFC, and then full case folding.
std::string fold_text(std::string_view text);

}  // namespace fedlap::sdk
