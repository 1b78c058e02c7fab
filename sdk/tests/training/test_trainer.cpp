#include <thread>

#include "training/job.h"

namespace fedlap::sdk {
namespace {

RoundResult run_round(Trainer& trainer, size_t max_step_count = SIZE_MAX) {
  trainer.start_round(kBlock, 0);
  for (size_t step = 0; step < max_step_count && trainer.train_step(); ++step) {
  }
  return trainer.finish_round();
}

}  // namespace

TEST_CASE("a round gives the result of the Python client") {
  for (const std::string name : kJobNames) {
    CAPTURE(name);
    TestJob job(name);
    const JsonView expected = job.expected["round"];
    const auto trainer = job.load_trainer();
    const size_t sample_tokens = count_sample_tokens(job.descriptor, 1);
    CHECK(sample_tokens == job.expected["sample_tokens"].get_integer());
    const double held_out_loss =
        trainer->compute_mean_loss(trainer->draw_held_out_sample(1, sample_tokens)).value();
    CHECK(std::abs(held_out_loss - expected["held_out_loss"].get_number(0, 100)) < 0.03);
    trainer->start_round(kBlock, 0);
    size_t step_count = 0;
    while (trainer->train_step()) ++step_count;
    const RoundResult result = trainer->finish_round();
    CHECK(std::vector{step_count, result.example_count, result.token_count, result.target_count} ==
          list_integers<size_t>(expected["counts"]));
    CHECK(std::abs(result.loss.value() - expected["loss"].get_number(0, 100)) < 0.03);
    CHECK(compute_relative_error(result.delta, job.read_floats("delta.bin")) < 0.12);
  }
}

TEST_CASE("the thread count and the memory do not change an update") {
  TestJob job("moving_root");
  const RoundResult expected = run_round(*job.load_trainer(), 2);
  job.control.thread_count = 3;
  job.control.memory_bytes = 0;
  CHECK(run_round(*job.load_trainer(), 2).delta == expected.delta);
}

TEST_CASE("a step is cropped to its token limit") {
  TestJob job("static_root");
  const auto trainer = job.load_trainer();
  trainer->start_round(kBlock, 0);
  for (const size_t max_token_count : {0, 8, 20, 50, 100}) {
    const size_t token_count = trainer->train_step(max_token_count);
    CHECK(token_count <= std::max(max_token_count, kMinStepTokens));
    CHECK(token_count + kMinStepTokens > max_token_count);
  }
}

TEST_CASE("a round without examples gives zeros and no loss") {
  for (const std::string name : {"static_root", "adam"}) {
    TestJob job(name);
    job.source.chats = {job.source.chats.back(), "invalid", std::nullopt};
    const auto trainer = job.load_trainer();
    // The only valid chat is held out, which a private job does not reveal.
    CHECK(trainer->has_examples() == job.descriptor.is_private());
    const RoundResult result = run_round(*trainer);
    CHECK((!result.loss && result.token_count == 0 && !result.delta.empty() &&
           compute_norm(result.delta) == 0));
    job.source.chats.clear();
    trainer->refresh_chats(kUnixSeconds);
    CHECK(!trainer->has_examples());
    CHECK(!trainer->compute_mean_loss(trainer->draw_held_out_sample(1, 128)));
  }
}

TEST_CASE("a diverged round gives zeros and an infinite loss") {
  // A negative rate raises the loss, and a huge one overflows.
  for (const double learning_rate : {-0.02, 1e30}) {
    TestJob job("adam");
    job.descriptor.learning_rate = learning_rate;
    job.descriptor.clients_per_round = 100;
    const RoundResult result = run_round(*job.load_trainer());
    CHECK((result.loss == INFINITY && compute_norm(result.delta) == 0));
  }
}

TEST_CASE("the memorisation guard holds across a restart") {
  TestJob job("adam");
  job.source.chats.resize(1);
  auto trainer = job.load_trainer();
  const double initial_norm = compute_norm(run_round(*trainer).delta);
  for (int round = 0; round < 6; ++round) run_round(*trainer);
  const Bytes history = encode_history(trainer->get_history());
  CHECK(compute_norm(run_round(*job.load_trainer(decode_history(history))).delta) < initial_norm / 100);
  fuzz_parser(encode_history({{1, 2}, {{3, 4}, {5, 6}}}), 2000, decode_history);
}

TEST_CASE("a synthetic step reads no chat and changes no later round") {
  TestJob job("moving_root");
  const auto trainer = job.load_trainer();
  job.source.read_count = 0;
  for (const size_t token_count : {kMinStepTokens, size_t(129)}) {
    trainer->start_round(0, 0);
    trainer->run_synthetic_step(token_count);
  }
  CHECK(job.source.read_count == 0);
  CHECK(run_round(*trainer, 1).delta == run_round(*job.load_trainer(), 1).delta);
}

TEST_CASE("another thread cancels a round and the next round is unaffected") {
  TestJob job("moving_root");
  const auto trainer = job.load_trainer();
  std::atomic<bool> has_started{false};
  std::thread canceller([&] {
    while (!has_started) std::this_thread::yield();
    job.control.is_cancelled = true;
  });
  const auto error_code = catch_error_code([&] {
    for (has_started = true;;) {
      trainer->start_round(kBlock, 0);
      trainer->run_synthetic_step(kMaxPassTokens);
    }
  });
  canceller.join();
  CHECK(error_code == ErrorCode::kCancelled);
  CHECK(catch_error_code([&] { trainer->finish_round(); }) == ErrorCode::kInvalidInput);
  CHECK(catch_error_code([&] { trainer->refresh_chats(kUnixSeconds); }) == ErrorCode::kCancelled);
  job.control.is_cancelled = false;
  CHECK(run_round(*trainer, 1).delta == run_round(*job.load_trainer(), 1).delta);
}

}  // namespace fedlap::sdk
