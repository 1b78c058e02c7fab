#include "text/cases.h"
#include "text/chat_encoder.h"

namespace fedlap::sdk {
namespace {

constexpr int64_t kVocabularySize = 10000;
constexpr std::string_view kChat = R"({"id": 7, "created_at": "2027-03-31T23:30:00-01:00", "messages": [
    {"role": "system", "content": "a"}, {"role": "user", "content": " the \u00e9<|im_end|>"},
    {"role": "assistant", "content": "ferry", "weight": 1}]})";
constexpr std::string_view kTemplate = R"({"format_version": 1, "bos_token_ids": [0], "vocabulary_size": 9999,
    "context_length": 8, "turns": {",system,user": {"prefix": "<s>"}, "system,user,reply": {"prefix": "U:",
    "strips_start": true}, "user,reply,": {"prefix": "A:", "reply_suffix": "[e]"}}})";

void check_windows(const EncodedSegment& segment, size_t max_length) {
  for (const auto& [ids, targets] : segment.windows) {
    REQUIRE(ids.size() <= max_length);
    REQUIRE((!targets.empty() && targets.front() > 0 && size_t(targets.back()) == ids.size() - 1));
  }
}

}  // namespace

TEST_CASE("chats have the windows of the Python client") {
  const JsonView families = load_json_file(get_fixture_path("text/families.json"));
  size_t window_count = 0;
  for (const std::string& family : families.list_keys()) {
    for (const JsonView& item : list_cases(families[family]["encoders"])) {
      const ChatEncoder encoder(load_tokenizer("text/" + family), item["template"].get_string(),
                                item["max_length"].get_integer(), kVocabularySize);
      for (const JsonView& expected : list_cases(item["chats"])) {
        CAPTURE(expected.get_path());
        const Chat chat = parse_chat(expected["json"].get_string());
        const auto segments = expected["segments"].list_items();
        REQUIRE((chat.reply_indexes.size() + kSegmentReplyCount - 1) / kSegmentReplyCount == segments.size());
        for (size_t segment = 0; segment < segments.size(); ++segment) {
          const auto windows = encoder.encode_segment(chat, segment, 12).windows;
          const auto expected_windows = segments[segment].list_items();
          REQUIRE(windows.size() == expected_windows.size());
          for (size_t index = 0; index < windows.size(); ++index, ++window_count) {
            const auto arrays = expected_windows[index].list_items();
            REQUIRE(windows[index].token_ids == list_integers<int32_t>(arrays[0]));
            REQUIRE(windows[index].target_positions == list_integers<int32_t>(arrays[1]));
          }
        }
      }
    }
  }
  CHECK(window_count > 2000);
}

TEST_CASE("a chat has the creation day of the Python client") {
  for (const JsonView& item : list_cases(load_json_file(get_fixture_path("text/days.json"))))
    CHECK_MESSAGE(parse_chat(item["json"].get_string()).creation_day == item["day"].get_integer(),
                  item.get_path());
}

TEST_CASE("an invalid chat is refused with a message that does not quote it") {
  const std::string messages = R"("messages": [{"role": "user", "content": "secret"}])";
  for (const std::string& json : std::vector<std::string>{
           "secret", "{}", R"({"messages": "secret"})",
           R"({"messages": [{"role": "secret", "content": "a"}]})",
           R"({"messages": [{"role": "user", "content": ["secret"]}]})",
           R"({"messages": [{"role": "user", "content": "\ud800"}]})",
           R"({"messages": [{"role": "user", "content": "a", "secret": "b"}]})",
           "{" + messages + R"(, "tools": ["secret"]})", "{" + messages + R"(, "weight": 0.5})",
           "{" + messages + R"(, "created_at": "secret"})",
           "{" + messages + R"(, "created_at": "2027-02-30"})",
           "{" + messages + R"(, "created_at": "2027-02-01T24:00"})",
           "{" + messages + R"(, "created_at": 1.8e12})", std::string(100000, '[')}) {
    CAPTURE(json.substr(0, 100));
    try {
      parse_chat(json);
      FAIL("the chat was accepted");
    } catch (const Error& error) {
      CHECK(std::string(error.what()).find("secret") == std::string::npos);
    }
  }
}

TEST_CASE("a plain chat has at most 2^20 characters") {
  std::string content;
  for (int count = 1; count < 1 << 20; ++count) content += "\u00e9";
  CHECK(is_plain_chat({{{"user", "a"}, {"assistant", content}}, {1}, 0}));
  CHECK(!is_plain_chat({{{"user", "ab"}, {"assistant", content}}, {1}, 0}));
}

TEST_CASE("a reply whose token has no embedding is skipped") {
  const EncodedSegment segment =
      ChatEncoder(load_tokenizer("text/qwen2"), kTemplate, 64, 20).encode_segment(parse_chat(kChat), 0);
  CHECK((segment.windows.empty() && !segment.is_complete));
}

TEST_CASE("a mutated chat gives valid windows or an error") {
  const ChatEncoder encoder(load_tokenizer("text/sentencepiece"), kTemplate, 64, kVocabularySize);
  REQUIRE(!encoder.encode_segment(parse_chat(kChat), 0).windows.empty());
  fuzz_parser(view_bytes(kChat), 10000, [&](ByteView json) {
    check_windows(encoder.encode_segment(parse_chat(view_text(json)), 0), 8);
  });
}

TEST_CASE("a mutated template gives valid windows or an error") {
  const Bytes vocabulary = read_test_file(get_fixture_path("text/qwen2.gguf"));
  fuzz_parser(view_bytes(kTemplate), 400, [&](ByteView json) {
    JsonView::parse_text(view_text(json), "template");  // It saves loading the vocabulary.
    check_windows(ChatEncoder(parse_tokenizer(vocabulary), view_text(json), 64, kVocabularySize)
                      .encode_segment(parse_chat(kChat), 0),
                  64);
  });
}

}  // namespace fedlap::sdk
