// Loads a job of tests/sdk/fixtures/training.py.
#pragma once

#include <cmath>

#include "support/vectors.h"
#include "training/trainer.h"

namespace fedlap::sdk {

constexpr const char* kJobNames[] = {"static_root", "moving_root", "adam"};
constexpr int kBlock = 1, kOverlayStripeCount = 40;
constexpr double kUnixSeconds = 1.8e9;  // 2027-01-15

struct ChatList : ChatSource {
  size_t count_chats() override { return chats.size(); }
  std::optional<std::string> read_chat(size_t index) override {
    ++read_count;
    return chats.at(index);
  }

  std::vector<std::optional<std::string>> chats;
  size_t read_count = 0;
};

inline StoredBlock store_values(int stripe_count, Bytes bytes) {
  const auto owner = std::make_shared<Bytes>(std::move(bytes));
  return {stripe_count, {owner->data(), -1, 0, int64_t(owner->size())}, owner};
}

struct TestJob {
  explicit TestJob(const std::string& name) : directory(get_fixture_path("training/" + name + "/")) {
    for (const JsonView& chat : list_cases(expected["round"]["chats"]))
      source.chats.push_back(chat.get_string());
  }

  Bytes read_file(const char* name) const { return read_test_file(directory + name); }
  std::vector<float> read_floats(const char* name) const { return convert_bytes<float>(read_file(name)); }

  std::unique_ptr<Trainer> load_trainer(TrainingHistory history = {}) {
    auto trainer = std::make_unique<Trainer>(descriptor, file, view_text(read_file(kTemplateAssetName)),
                                             source, control, history);
    trainer->get_model().set_block(0, {});
    trainer->get_model().set_block(kBlock, store_values(kOverlayStripeCount, read_file("overlay.bin")));
    trainer->refresh_chats(kUnixSeconds);
    return trainer;
  }

  const std::string directory;
  const JsonView expected = load_json_file(directory + "expected.json");
  JobDescriptor descriptor = parse_descriptor(view_text(read_file("descriptor.json")));
  std::shared_ptr<const ModelFile> file = std::make_shared<ModelFile>(directory + "base.gguf");
  ChatList source;
  ComputeControl control;
};

inline double compute_norm(const std::vector<float>& values) {
  double sum = 0;
  for (const double value : values) sum += value * value;
  return std::sqrt(sum);
}

// It is 0 if both are zero.
inline double compute_relative_error(std::vector<float> values, const std::vector<float>& expected) {
  REQUIRE(values.size() == expected.size());
  for (size_t index = 0; index < values.size(); ++index) values[index] -= expected[index];
  return compute_norm(values) / (compute_norm(expected) + 1e-30);
}

}  // namespace fedlap::sdk
