#include "training/job.h"

namespace fedlap::sdk {
namespace {

std::string create_chat(int number, size_t reply_length = 5, const std::string& fields = "") {
  std::string reply;
  while (reply.size() < reply_length) reply += std::to_string(number + reply.size());
  return "{" + fields + R"("messages": [{"role": "user", "content": ")" + std::to_string(number) +
         R"("}, {"role": "assistant", "content": ")" + reply + R"("}]})";
}

// Returns the next chat that is, or is not, held out.
std::string find_chat(bool is_held_out, size_t reply_length = 5, const std::string& fields = "") {
  for (static int number = 0;;) {
    const std::string chat = create_chat(++number, reply_length, fields);
    if ((compute_held_out_key(parse_chat(chat)).opening != 0) == is_held_out) return chat;
  }
}

struct TestDataset : TestJob {
  TestDataset() : TestJob("static_root") { source.chats.clear(); }

  void refresh_chats() { dataset.refresh_chats(kUnixSeconds, frequent_openings); }

  std::multiset<TokenIds> draw_round(uint64_t seed, size_t max_count = SIZE_MAX) {
    std::multiset<TokenIds> sequences;
    dataset.start_round(seed);
    while (sequences.size() < max_count) {
      const std::optional<Example> example = dataset.draw_example();
      if (!example) break;
      sequences.insert(example->token_ids);
    }
    return sequences;
  }

  const ChatEncoder encoder{file->load_tokenizer(), view_text(read_file(kTemplateAssetName)), 64, 1000};
  Dataset dataset{descriptor, encoder, source, control};
  std::set<uint32_t> frequent_openings;
};

}  // namespace

TEST_CASE("the held-out split is that of the Python client") {
  std::set<ChatUse> seen_uses;
  for (const JsonView& client : list_cases(load_json_file(get_fixture_path("text/held_out.json")))) {
    std::set<uint32_t> frequent_openings;
    for (const JsonView& snapshot : list_cases(client)) {
      const auto items = list_cases(snapshot);
      std::vector<HeldOutKey> keys;
      for (const JsonView& item : items)
        keys.push_back(compute_held_out_key(parse_chat(item["json"].get_string())));
      const auto uses = select_chat_uses(keys, frequent_openings);
      for (size_t index = 0; index < items.size(); ++index) {
        CAPTURE(items[index].get_path());
        CHECK(std::vector{keys[index].opening, keys[index].continuation} ==
              list_integers<uint32_t>(items[index]["key"]));
        CHECK(int(uses[index]) == items[index]["use"].get_integer(-1));
        seen_uses.insert(uses[index]);
        if (uses[index] <= ChatUse::kTrained) continue;
        CHECK(list_held_out_replies(parse_chat(items[index]["json"].get_string()), uses[index]) ==
              list_integers<size_t>(items[index]["replies"]));
      }
    }
  }
  CHECK(seen_uses.size() == 4);
}

TEST_CASE_FIXTURE(TestDataset, "a round draws each window of the trained chats once and none of the others") {
  source.chats = {find_chat(true),
                  find_chat(false),
                  find_chat(false, 500),
                  find_chat(true),
                  "{}",
                  create_chat(1, 5, R"("weight": 0,)")};
  std::multiset<TokenIds> windows;
  for (const size_t index : {1, 2}) {
    for (const Example& window : encoder.encode_segment(parse_chat(*source.chats[index]), 0).windows)
      windows.insert(window.token_ids);
  }
  refresh_chats();
  CHECK(draw_round(1) == windows);
  CHECK(draw_round(2) == windows);
  const ChatCounts counts = dataset.count_chats();
  CHECK(std::vector{counts.invalid, counts.replied, counts.trained, counts.held_out} ==
        std::vector<size_t>{1, 4, 2, 2});
  const auto sample = dataset.draw_held_out_examples(1000, 1);
  REQUIRE(sample.size() == 2);
  for (const Example& example : sample) CHECK(!windows.count(example.token_ids));
}

TEST_CASE_FIXTURE(TestDataset, "a chat that is not plain is counted once it is drawn") {
  source.chats = {
      R"({"messages": [{"role": "assistant", "content": "a"}, {"role": "assistant", "content": "/think"}]})"};
  refresh_chats();
  CHECK(draw_round(0).empty());
  CHECK(dataset.count_chats().incomplete_segment_count == 1);
  CHECK(!dataset.has_training_example());
}

TEST_CASE_FIXTURE(TestDataset, "short rounds draw the least used chats first across snapshots") {
  for (int count = 0; count < 12; ++count) source.chats.push_back(find_chat(false));
  std::set<TokenIds> sequences;
  for (int round = 0; round < 4; ++round) {
    std::rotate(source.chats.begin(), source.chats.begin() + 5, source.chats.end());
    refresh_chats();
    sequences.merge(draw_round(0, 3));
  }
  CHECK(sequences.size() == 12);
}

TEST_CASE_FIXTURE(TestDataset, "a chat that is deleted or edited after the snapshot is not used") {
  source.chats = {find_chat(false, 500), find_chat(false), find_chat(false), find_chat(true)};
  refresh_chats();
  REQUIRE(draw_round(0).size() > 10);  // The first chat's windows are now cached.
  source.chats = {std::nullopt, find_chat(true), source.chats[2], find_chat(false)};
  CHECK(draw_round(0).size() == 1);
  CHECK(dataset.draw_held_out_examples(1000, 0).empty());
}

TEST_CASE_FIXTURE(TestDataset, "a private job reads only the days for which it pays") {
  for (const char* date : {"null", R"("2026-12-31")", R"("2027-01-16")", R"("2027-01-17")"})
    source.chats.push_back(find_chat(false, 5, R"("created_at": )" + std::string(date) + ","));
  const auto count_drawn_chats = [&](std::vector<Period> periods) {
    descriptor.periods = periods;
    refresh_chats();
    CHECK(dataset.count_chats().replied == 4);
    return draw_round(0).size();
  };
  CHECK(count_drawn_chats({}) == 3);
  CHECK(count_drawn_chats({parse_period("2027-01")}) == 2);
  CHECK(count_drawn_chats({parse_period("2026"), parse_period("undated")}) == 2);
  CHECK(count_drawn_chats({parse_period("2025")}) == 0);
}

TEST_CASE_FIXTURE(TestDataset, "a held-out sample follows from its seed and keeps its token limit") {
  for (int count = 0; count < 30; ++count) source.chats.push_back(find_chat(true, 10 * count + 1));
  refresh_chats();
  std::set<TokenIds> first_sequences;
  for (int seed = 0; seed < 10; ++seed) {
    const auto sample = dataset.draw_held_out_examples(256, seed);
    size_t token_count = 0;
    for (const Example& example : sample) token_count += example.token_ids.size();
    REQUIRE((token_count > 256 - 64 && token_count <= 256));
    CHECK(dataset.draw_held_out_examples(1, seed).at(0).token_ids == sample[0].token_ids);
    first_sequences.insert(sample[0].token_ids);
  }
  CHECK(first_sequences.size() > 5);
}

}  // namespace fedlap::sdk
