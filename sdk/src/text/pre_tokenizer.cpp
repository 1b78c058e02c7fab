#include "text/pre_tokenizer.h"

#include <map>

#include "common/bytes.h"
#include "text/unicode.h"

namespace fedlap::sdk {
namespace {

struct Character {
  char32_t code_point;
  CharacterClass character_class;
  const char* address;
};

using Text = Span<const Character>;
// A pattern returns the length of its match at the start of a text that is not empty, or 0.
using Pattern = size_t (*)(Text);

bool is_letter(const Character& character) {
  return character.character_class == CharacterClass::kLetter;
}
bool is_number(const Character& character) {
  return character.character_class == CharacterClass::kNumber;
}
bool is_space(const Character& character) {
  return character.character_class == CharacterClass::kSpace;
}
bool is_symbol(const Character& character) {
  return !is_letter(character) && !is_number(character) && !is_space(character);
}
bool is_line_break(const Character& character) {
  return character.code_point == '\r' || character.code_point == '\n';
}
bool is_digit(const Character& character) {
  return character.code_point >= '0' && character.code_point <= '9';
}
bool is_punctuation(const Character& character) {
  return character.character_class == CharacterClass::kPunctuation ||
         std::u32string_view(U"$+<=>^~|").find(character.code_point) != std::u32string_view::npos;
}

// Returns the end of a run of 1 to max_count members from `start`, or 0 without one.
template <bool (*is_member)(const Character&)>
size_t match_run(Text text, size_t start = 0, size_t max_count = SIZE_MAX) {
  size_t stop = start;
  while (stop < text.size() && stop - start < max_count && is_member(text[stop])) ++stop;
  return stop > start ? stop : 0;
}

// 's|'t|'re|'ve|'m|'ll|'d
size_t match_contraction(Text text, bool ignores_case) {
  if (text[0].code_point != '\'') return 0;
  std::u32string suffix;
  for (size_t index = 1; index < std::min<size_t>(text.size(), 3); ++index) {
    const char32_t code_point = text[index].code_point;
    const char32_t folded = code_point == U'\u017f'                  ? 's'
                            : code_point >= 'A' && code_point <= 'Z' ? code_point + ('a' - 'A')
                                                                     : code_point;
    suffix += ignores_case ? folded : code_point;
    for (const char32_t* expected : {U"s", U"t", U"re", U"ve", U"m", U"ll", U"d"}) {
      if (suffix == expected) return index + 1;
    }
  }
  return 0;
}

// \s+(?!\S)
size_t match_unattached_spaces(Text text) {
  const size_t stop = match_run<is_space>(text);
  return stop == 0 || stop == text.size() ? stop : stop - 1;
}

// CONTRACTION| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)
size_t match_gpt2_word(Text text) {
  const size_t start = text[0].code_point == ' ';
  if (const size_t stop = match_contraction(text, false)) return stop;
  if (const size_t stop = match_run<is_letter>(text, start)) return stop;
  if (const size_t stop = match_run<is_number>(text, start)) return stop;
  if (const size_t stop = match_run<is_symbol>(text, start)) return stop;
  return match_unattached_spaces(text);
}

// (?i:CONTRACTION)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}{1,kMaxDigitCount}|
// ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+
template <size_t kMaxDigitCount>
size_t match_llama3_word(Text text) {
  const size_t letter_start = !is_line_break(text[0]) && !is_letter(text[0]) && !is_number(text[0]);
  if (const size_t stop = match_contraction(text, true)) return stop;
  if (const size_t stop = match_run<is_letter>(text, letter_start)) return stop;
  if (const size_t stop = match_run<is_number>(text, 0, kMaxDigitCount)) return stop;
  if (const size_t stop = match_run<is_symbol>(text, text[0].code_point == ' '))
    return std::max(stop, match_run<is_line_break>(text, stop));
  for (size_t stop = match_run<is_space>(text); stop > 0; --stop) {
    if (is_line_break(text[stop - 1])) return stop;
  }
  return std::max<size_t>(match_unattached_spaces(text), 1);
}

// Each pattern splits the pieces of the one before.
std::vector<Pattern> list_patterns(PreTokenizer pre_tokenizer) {
  switch (pre_tokenizer) {
    case PreTokenizer::kGpt2:
      return {match_gpt2_word};
    case PreTokenizer::kSmolLm:
      return {[](Text text) { return match_run<is_number>(text, 0, 1); }, match_gpt2_word};
    case PreTokenizer::kLlama3:
      return {match_llama3_word<3>};
    case PreTokenizer::kQwen2:
      return {match_llama3_word<1>};
    default:
      return {[](Text text) { return match_run<is_punctuation>(text); }, match_gpt2_word,
              [](Text text) { return match_run<is_number>(text); },
              [](Text text) { return match_run<is_digit>(text, 0, 3) / 3 * 3; }};
  }
}

// Each match is a piece, and so is the text between two matches.
void split_text(Text text, Span<const Pattern> patterns, std::vector<std::string_view>& words) {
  if (text.empty()) return;
  if (patterns.empty()) {
    words.emplace_back(text.begin()->address, text.end()->address - text.begin()->address);
    return;
  }
  size_t start = 0;
  for (size_t index = 0; index < text.size();) {
    const size_t length = patterns[0](text.subspan(index));
    if (length > 0) {
      split_text(text.subspan(start, index - start), patterns.subspan(1), words);
      split_text(text.subspan(index, length), patterns.subspan(1), words);
      start = index + length;
    }
    index += std::max<size_t>(length, 1);
  }
  split_text(text.subspan(start), patterns.subspan(1), words);
}

}  // namespace

PreTokenizer parse_pre_tokenizer(std::string_view name) {
  const std::map<std::string_view, PreTokenizer> pre_tokenizers{
      {"default", PreTokenizer::kDefault}, {"gpt-2", PreTokenizer::kGpt2},
      {"smollm", PreTokenizer::kSmolLm},   {"llama-bpe", PreTokenizer::kLlama3},
      {"llama3", PreTokenizer::kLlama3},   {"llama-v3", PreTokenizer::kLlama3},
      {"qwen2", PreTokenizer::kQwen2},     {"deepseek-r1-qwen", PreTokenizer::kQwen2}};
  check_support(pre_tokenizers.count(name), "the GGUF file's tokenizer.ggml.pre is not supported");
  return pre_tokenizers.at(name);
}

std::vector<std::string_view> split_into_words(PreTokenizer pre_tokenizer, std::string_view text) {
  std::vector<Character> characters;
  characters.reserve(text.size() + 1);
  for (size_t offset = 0; offset < text.size();) {
    const char* address = text.data() + offset;
    const char32_t code_point = read_code_point(text, offset);
    characters.push_back({code_point, get_character_class(code_point), address});
  }
  characters.push_back(
      {0, CharacterClass::kOther, text.data() + text.size()});  // It marks the last word's end.
  std::vector<std::string_view> words;
  split_text({characters.data(), characters.size() - 1}, list_patterns(pre_tokenizer), words);
  return words;
}

}  // namespace fedlap::sdk
