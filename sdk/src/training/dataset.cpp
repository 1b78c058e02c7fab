#include "training/dataset.h"

#include <algorithm>
#include <utility>

namespace fedlap::sdk {
namespace {

constexpr size_t kMaxPrivateWindowCount = 512, kMaxHeldOutLength = 256;
// Encoding a long segment again for each of its windows would take as long as training them.
constexpr size_t kMinCachedWindowCount = 8, kMaxCachedTokens = 1 << 21;

uint64_t compute_chat_key(const std::string& json_text) {
  const Hash hash = compute_sha256(view_bytes(json_text));
  return ByteReader(hash).read_value<uint64_t>();
}

// A private job without periods does not pay for the chats of future days. A local time without an offset
// can be in the next UTC day.
bool is_day_selected(const JobDescriptor& job, int day, double unix_seconds) {
  if (job.periods.empty()) return !job.is_private() || day < convert_unix_time_to_day(unix_seconds) + 2;
  return std::any_of(job.periods.begin(), job.periods.end(),
                     [&](const Period& period) { return day >= period.first_day && day < period.stop_day; });
}

}  // namespace

std::optional<Dataset::Summary> Dataset::summarise_chat(const std::string& json_text) try {
  const Chat chat = parse_chat(json_text);
  return Summary{chat.reply_indexes.size(), chat.creation_day, compute_held_out_key(chat)};
} catch (const Error&) {
  return std::nullopt;
}

void Dataset::refresh_chats(double unix_seconds, std::set<uint32_t>& frequent_openings) {
  pending_segments_.clear();
  ChatCounts counts;
  decltype(summaries_) current_summaries;
  std::vector<ChatEntry> entries;
  std::vector<HeldOutKey> held_out_keys;
  for (size_t index = 0, chat_count = source_.count_chats(); index < chat_count; ++index) {
    control_.check_cancellation();
    const std::optional<std::string> json_text = source_.read_chat(index);
    if (!json_text) continue;
    const uint64_t key = compute_chat_key(*json_text);
    // summaries_ also keeps the work of a call that is cancelled.
    if (!summaries_.count(key)) summaries_.emplace(key, summarise_chat(*json_text));
    const std::optional<Summary>& summary = current_summaries[key] = summaries_[key];
    counts.invalid += !summary;
    counts.replied += summary && summary->reply_count;
    if (!summary || !is_day_selected(job_, summary->creation_day, unix_seconds)) continue;
    entries.push_back({key, index, ChatUse::kUnused});
    held_out_keys.push_back(summary->held_out_key);
  }
  summaries_ = std::move(current_summaries);
  auto old_segments = std::exchange(segments_, {});
  held_out_chats_.clear();
  const std::vector<ChatUse> uses = select_chat_uses(held_out_keys, frequent_openings);
  std::unordered_map<uint64_t, size_t> occurrence_counts;
  for (size_t row = 0; row < entries.size(); ++row) {
    ChatEntry& entry = entries[row];
    entry.use = uses[row];
    if (entry.use > ChatUse::kTrained) held_out_chats_.push_back(entry);
    const size_t reply_count = entry.use == ChatUse::kTrained ? summaries_[entry.key]->reply_count : 0;
    const size_t occurrence = occurrence_counts[entry.key]++;
    counts.trained += reply_count > 0;
    for (size_t index = 0; index * kSegmentReplyCount < reply_count; ++index) {
      Segment& segment = segments_[{entry.key, occurrence, index}] =
          old_segments[{entry.key, occurrence, index}];
      segment.chat = entry;
      segment.index = index;
    }
  }
  counts.held_out = held_out_chats_.size();
  counts_ = counts;
}

ChatCounts Dataset::count_chats() const {
  ChatCounts counts = counts_;
  for (const auto& [key, segment] : segments_) counts.incomplete_segment_count += !segment.is_complete;
  return counts;
}

// A chat that has changed since the snapshot may now be held out, or have another date.
std::optional<std::string> Dataset::read_chat(const ChatEntry& entry) const {
  control_.check_cancellation();
  std::optional<std::string> json_text = source_.read_chat(entry.source_index);
  return json_text && compute_chat_key(*json_text) == entry.key ? json_text : std::nullopt;
}

EncodedSegment Dataset::encode_segment(const Chat& chat, size_t index) const {
  return encoder_.encode_segment(chat, index, job_.is_private() ? kMaxPrivateWindowCount : SIZE_MAX);
}

// Returns nullptr if the segment has no example now.
std::shared_ptr<const std::vector<Example>> Dataset::load_examples(Segment& segment) {
  const std::optional<std::string> json_text = read_chat(segment.chat);
  if (!json_text) return nullptr;
  if (segment.cached_examples) return segment.cached_examples;
  EncodedSegment encoded = encode_segment(parse_chat(*json_text), segment.index);
  segment.example_count = encoded.windows.size();
  segment.is_complete = encoded.is_complete;
  const auto examples = std::make_shared<const std::vector<Example>>(std::move(encoded.windows));
  if (examples->size() >= kMinCachedWindowCount) {
    size_t window_count = examples->size();
    for (const auto& [key, other] : segments_)
      window_count += other.cached_examples ? other.example_count : 0;
    if (window_count * encoder_.get_max_length() <= kMaxCachedTokens) segment.cached_examples = examples;
  }
  return examples->empty() ? nullptr : examples;
}

bool Dataset::has_training_example() {
  for (auto& [key, segment] : segments_) {
    if (segment.example_count && load_examples(segment)) return true;
  }
  return false;
}

void Dataset::start_round(uint64_t seed) {
  generator_.seed(seed);
  if (!window_offset_) window_offset_ = generator_();
  pending_segments_.clear();
  for (auto& [key, segment] : segments_) segment.round_draw_count = 0;
}

// It takes one example from each segment in turn, so that a long chat does not fill a round.
std::optional<Example> Dataset::draw_example() {
  while (true) {
    if (pending_segments_.empty()) {
      size_t min_pass_count = SIZE_MAX;
      for (auto& [key, segment] : segments_) {
        if (segment.round_draw_count >= segment.example_count) continue;
        const size_t pass_count = segment.draw_count / segment.example_count;
        if (pass_count < min_pass_count) pending_segments_.clear();
        min_pass_count = std::min(min_pass_count, pass_count);
        if (pass_count == min_pass_count) pending_segments_.push_back(&segment);
      }
      if (pending_segments_.empty()) return std::nullopt;
      std::shuffle(pending_segments_.begin(), pending_segments_.end(), generator_);
    }
    Segment& segment = *pending_segments_.back();
    pending_segments_.pop_back();
    const auto examples = load_examples(segment);
    segment.round_draw_count = examples ? segment.round_draw_count + 1 : SIZE_MAX;
    if (!examples) continue;
    return (*examples)[((segment.chat.key ^ window_offset_.value_or(0)) / 2 + segment.draw_count++) %
                       examples->size()];
  }
}

// A window is drawn in proportion to its targets. The first that does not fit ends the sample and is omitted,
// because including it would favour long chats.
std::vector<Example> Dataset::draw_held_out_examples(size_t max_token_count, uint64_t seed) const {
  std::vector<ChatEntry> entries = held_out_chats_;
  // All clients have the same seed, and their samples must be independent.
  std::mt19937_64 generator(seed ^ (entries.empty() ? 0 : entries[0].key));
  std::shuffle(entries.begin(), entries.end(), generator);
  std::vector<Example> examples;
  size_t token_count = 0;
  for (const ChatEntry& entry : entries) {
    const std::optional<std::string> json_text = read_chat(entry);
    if (!json_text) continue;
    Chat chat = parse_chat(*json_text);
    chat.reply_indexes = list_held_out_replies(chat, entry.use);
    if (chat.reply_indexes.empty()) continue;
    const size_t segment = generator() % chat.reply_indexes.size() / kSegmentReplyCount;
    std::optional<Example> selected;
    size_t target_count = 0;
    for (const Example& window : encode_segment(chat, segment).windows) {
      for (const Example& part : split_example(window, kMaxHeldOutLength)) {
        target_count += part.target_positions.size();
        if (generator() % target_count < part.target_positions.size()) selected = part;
      }
    }
    if (!selected) continue;
    token_count += selected->token_ids.size();
    if (token_count <= max_token_count || examples.empty()) examples.push_back(*selected);
    if (token_count > max_token_count) break;
  }
  return examples;
}

}  // namespace fedlap::sdk
