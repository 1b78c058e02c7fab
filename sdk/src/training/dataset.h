// The host's chats as examples, which are encoded when they are drawn.
#pragma once

#include <random>

#include "training/held_out.h"
#include "training/model.h"

namespace fedlap::sdk {

// The host's chats. Both methods may block, and may throw an Error.
class ChatSource {
 public:
  virtual ~ChatSource() = default;
  // Takes a snapshot, whose indexes hold until the next call.
  virtual size_t count_chats() = 0;
  // Returns the chat's JSON, unless it has been deleted.
  virtual std::optional<std::string> read_chat(size_t index) = 0;
};

// These counts depend on the chats, so only the host may see them.
struct ChatCounts {
  size_t invalid = 0;                   // parse_chat refuses them.
  size_t replied = 0;                   // Of any date, those with a reply that is a target.
  size_t trained = 0, held_out = 0;     // Of those, the ones in the job's days.
  size_t incomplete_segment_count = 0;  // Of the segments that have been drawn. See EncodedSegment.
};

// Draws the least used examples first, and no example twice in a round.
class Dataset {
 public:
  // All references must outlive it.
  Dataset(const JobDescriptor& job, const ChatEncoder& encoder, ChatSource& source,
          const ComputeControl& control)
      : job_(job), encoder_(encoder), source_(source), control_(control) {}

  // Reads every chat, and parses the new ones. Not during a round.
  void refresh_chats(double unix_seconds, std::set<uint32_t>& frequent_openings);
  ChatCounts count_chats() const;
  // Encodes segments until one has an example.
  bool has_training_example();

  void start_round(uint64_t seed);
  // Returns nothing once the round has drawn every example.
  std::optional<Example> draw_example();

  // Returns one window each of distinct held-out chats, of up to max_token_count tokens, or else one window.
  // The mean of their losses per target is an unbiased estimate of the chats' mean loss per target.
  std::vector<Example> draw_held_out_examples(size_t max_token_count, uint64_t seed) const;

 private:
  // What a chat's JSON alone determines. An invalid chat has no summary.
  struct Summary {
    size_t reply_count;
    int creation_day;
    HeldOutKey held_out_key;
  };
  struct ChatEntry {
    uint64_t key;  // A hash of the JSON.
    size_t source_index;
    ChatUse use;
  };
  struct Segment {
    ChatEntry chat;
    size_t index;
    size_t example_count = 1;  // It is 1 until the segment has been encoded.
    size_t draw_count = 0, round_draw_count = 0;
    bool is_complete = true;
    std::shared_ptr<const std::vector<Example>> cached_examples;
  };

  static std::optional<Summary> summarise_chat(const std::string& json_text);
  std::optional<std::string> read_chat(const ChatEntry& entry) const;
  EncodedSegment encode_segment(const Chat& chat, size_t index) const;
  std::shared_ptr<const std::vector<Example>> load_examples(Segment& segment);

  const JobDescriptor& job_;
  const ChatEncoder& encoder_;
  ChatSource& source_;
  const ComputeControl& control_;
  std::unordered_map<uint64_t, std::optional<Summary>> summaries_;
  ChatCounts counts_;
  std::vector<ChatEntry> held_out_chats_;
  // By the chat's key, its occurrence among identical chats, and the segment's index.
  std::map<std::tuple<uint64_t, size_t, size_t>, Segment> segments_;
  std::vector<Segment*> pending_segments_;
  std::mt19937_64 generator_;
  std::optional<uint64_t> window_offset_;  // It is random, because every load resets the draw counts.
};

}  // namespace fedlap::sdk
