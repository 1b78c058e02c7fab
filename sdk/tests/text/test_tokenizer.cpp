#include "crypto/hash.h"
#include "text/cases.h"
#include "text/unicode.h"

namespace fedlap::sdk {
namespace {

void check_code_points(const std::string& family) {
  const JsonView expected = load_json_file(get_fixture_path("code_points/expected.json"));
  const auto tokenizer = load_tokenizer("code_points/" + family);
  const std::string probe = expected["probe"].get_string();
  const char32_t range_size = expected["range_size"].get_integer();
  size_t code_point_count = 0;
  for (const std::string& start : expected[family].list_keys()) {
    CAPTURE(start);
    std::string text;
    for (char32_t first = std::stoi(start), code_point = first; code_point < first + range_size;
         ++code_point, ++code_point_count) {
      const std::string character = encode_utf8(code_point);
      for (const char item : probe) item == 'X' ? text += character : text += item;
    }
    REQUIRE(compute_digest(view_bytes(tokenizer->encode_text(text))) == expected[family][start].get_string());
  }
  CHECK(code_point_count == 0x110000 - 0x800);
}

}  // namespace

TEST_CASE("every code point has the tokens of tokenizers: default") {
  check_code_points("default");
}
TEST_CASE("every code point has the tokens of tokenizers: gpt-2") {
  check_code_points("gpt-2");
}
TEST_CASE("every code point has the tokens of tokenizers: smollm") {
  check_code_points("smollm");
}
TEST_CASE("every code point has the tokens of tokenizers: llama-bpe") {
  check_code_points("llama-bpe");
}
TEST_CASE("every code point has the tokens of tokenizers: qwen2") {
  check_code_points("qwen2");
}
TEST_CASE("every code point has the tokens of tokenizers: sentencepiece") {
  check_code_points("sentencepiece");
}

TEST_CASE("random texts have the tokens of tokenizers") {
  const JsonView families = load_json_file(get_fixture_path("text/families.json"));
  REQUIRE(families.list_keys().size() == 7);
  for (const std::string& family : families.list_keys()) {
    const auto tokenizer = load_tokenizer("text/" + family);
    for (const JsonView& item : list_cases(families[family]["texts"])) {
      CAPTURE(item.get_path());
      REQUIRE(tokenizer->encode_text(item["text"].get_string()) == list_integers<int32_t>(item["ids"]));
    }
  }
}

TEST_CASE("a text is folded and split as in Python") {
  for (const JsonView& item : list_cases(load_json_file(get_fixture_path("text/folding.json")))) {
    CHECK((fold_text(item["text"].get_string()) == item["folded"].get_string()));
    CHECK(split_at_whitespace(item["text"].get_string()).size() == item["word_count"].get_integer());
  }
  CHECK(fold_text("").empty());
}

TEST_CASE("a million combining marks are ordered") {
  std::string above, below;
  for (int count = 0; count < 500000; ++count) above += "\u0305", below += "\u0316";
  CHECK((fold_text("A" + above + below) == "a" + below + above));
}

TEST_CASE("an escaped special token is encoded as text") {
  const auto tokenizer = load_tokenizer("text/gpt-2");
  CHECK(tokenizer->encode_text("<|im_end|>").size() == 1);
  CHECK(tokenizer->encode_text(tokenizer->escape_text("<|im_end|>")).size() > 3);
  CHECK(catch_error_code([&] { tokenizer->escape_text("\u00a7"); }) == ErrorCode::kUnsupported);
}

TEST_CASE("a text that is not UTF-8 is refused") {
  for (const char* family : {"text/gpt-2", "text/sentencepiece"}) {
    const auto tokenizer = load_tokenizer(family);
    for (const char* text : {"a\xc3", "\xc0\x80", "\xed\xa0\x80", "\xf4\x90\x80\x80", "\x80"})
      CHECK(catch_error_code([&] { tokenizer->encode_text(text); }) == ErrorCode::kInvalidInput);
    CHECK(catch_error_code([&] { tokenizer->escape_text("a\xff"); }) == ErrorCode::kInvalidInput);
    fuzz_parser(view_bytes(std::string(" it's 日本語 <|im_end|>\r\n 12345 🙂")), 2000,
                [&](ByteView text) { tokenizer->encode_text(tokenizer->escape_text(view_text(text))); });
  }
}

TEST_CASE("a mutated vocabulary gives tokens or an error") {
  for (const char* family : {"text/llama-bpe.gguf", "text/sentencepiece.gguf"}) {
    fuzz_parser(read_test_file(get_fixture_path(family)), 300, [](ByteView bytes) {
      const auto tokenizer = parse_tokenizer(bytes);
      tokenizer->encode_text(tokenizer->escape_text("the ferry's 日本語 <|im_end|> 🙂") + "<s>[e]");
    });
  }
}

}  // namespace fedlap::sdk
