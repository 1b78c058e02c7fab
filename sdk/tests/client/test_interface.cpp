#include "client/engine_learner.h"
#include "client/host_environment.h"
#include "client/simulation.h"
#include "training/job.h"

namespace fedlap::sdk {
namespace {

// Another thread answers its requests, as an HTTP stack would.
struct Host {
  Host() {
    callbacks.context = this;
    callbacks.start_request = [](void* context, const fedlap_request* request) {
      Host& host = *static_cast<Host*>(context);
      host.threads.push_back(
          std::async(std::launch::async, [&host, id = request->id] { host.answer_request(id); }));
    };
    callbacks.cancel_request = [](void* context, int64_t id) {
      static_cast<Host*>(context)->cancelled_ids.push_back(id);
    };
    callbacks.count_chats = [](void*) -> int64_t { return 0; };
    callbacks.read_chat = [](void*, int64_t, char*, int64_t) -> int64_t { return -1; };
    REQUIRE(fedlap_create_client(temporary.path.c_str(), configuration.c_str(), &callbacks, &client) ==
            FEDLAP_CLIENT_OK);
  }
  ~Host() { threads.clear(), fedlap_destroy_client(client); }

  const TemporaryDirectory temporary;
  const std::string configuration = Service(1).create_configuration().dump();
  fedlap_host callbacks{};
  fedlap_client* client = nullptr;
  std::function<void(int64_t)> answer_request;
  std::vector<std::future<void>> threads;
  std::vector<int64_t> cancelled_ids;
  double next_run_seconds = -1;
};

TEST_CASE("an uninvited client returns the time of its next run") {
  Host host;
  std::string body;
  host.answer_request = [&](int64_t id) {
    for (char buffer[7];
         const int64_t size_bytes = fedlap_read_request_body(host.client, id, buffer, sizeof buffer);)
      body.append(buffer, size_bytes);
    const std::string reply = R"({"is_invited": false, "retry_after_seconds": 5000})";
    for (const char character : reply) fedlap_write_response_body(host.client, id, 200, &character, 1);
    fedlap_end_request(host.client, id, 200, nullptr);
  };
  CHECK(fedlap_run_client(host.client, 3600, &host.next_run_seconds) == FEDLAP_CLIENT_OK);
  CHECK(host.next_run_seconds == doctest::Approx(5000).epsilon(0.02));
  CHECK(json::parse(body)["task_end_seconds"] <= 3600);
}

TEST_CASE("a stop or the end of the task cancels the open request") {
  Host host;
  std::atomic<int32_t> nested_status{0};
  host.answer_request = [&](int64_t id) {
    if (id > 1) return;
    double seconds;
    nested_status = fedlap_run_client(host.client, 1, &seconds);
    fedlap_stop_client(host.client);
  };
  CHECK(fedlap_run_client(host.client, INFINITY, &host.next_run_seconds) == FEDLAP_CLIENT_OK);
  CHECK(nested_status == FEDLAP_CLIENT_INVALID_INPUT);
  CHECK(host.cancelled_ids == std::vector<int64_t>{1});
  char byte;
  CHECK(fedlap_read_request_body(host.client, 1, &byte, 1) == -1);
  CHECK(fedlap_write_response_body(host.client, 1, 200, "x", 1) == -1);
  CHECK(fedlap_run_client(host.client, 0.1, &host.next_run_seconds) == FEDLAP_CLIENT_OK);
  CHECK(host.cancelled_ids.size() == host.threads.size());
}

TEST_CASE("an endless reply is cut off") {
  Host host;
  host.answer_request = [&](int64_t id) {
    for (const Bytes bytes(1 << 20);
         fedlap_write_response_body(host.client, id, 200, bytes.data(), bytes.size()) == 0;)
      continue;
  };
  CHECK(fedlap_run_client(host.client, INFINITY, &host.next_run_seconds) == FEDLAP_CLIENT_OK);
  CHECK(host.next_run_seconds >= 1);
}

TEST_CASE("invalid arguments give a status and a message") {
  Host host;
  fedlap_client* other = host.client;
  const char* path = host.temporary.path.c_str();
  CHECK(fedlap_create_client(path, host.configuration.c_str(), &host.callbacks, &other) ==
        FEDLAP_CLIENT_STORAGE_ERROR);
  CHECK(std::string(fedlap_get_client_error()).find("another client") == 0);
  CHECK(other == nullptr);
  const TemporaryDirectory directory;
  for (const char* configuration :
       {"", "[]", "{}", R"({"profile": {}})", R"({"bootstrap": {}})", static_cast<const char*>(nullptr)}) {
    CHECK(fedlap_create_client(directory.path.c_str(), configuration, &host.callbacks, &other) ==
          FEDLAP_CLIENT_INVALID_INPUT);
  }
  CHECK(fedlap_run_client(host.client, NAN, &host.next_run_seconds) == FEDLAP_CLIENT_INVALID_INPUT);
  CHECK(fedlap_run_client(nullptr, 1, nullptr) == FEDLAP_CLIENT_INVALID_INPUT);
  const fedlap_conditions conditions{1, 0, 0};
  CHECK(fedlap_set_conditions(host.client, &conditions) == FEDLAP_CLIENT_INVALID_INPUT);
  CHECK(fedlap_read_request_body(host.client, 1, nullptr, -1) == -1);
  fedlap_end_request(host.client, 99, 0, nullptr), fedlap_stop_client(nullptr),
      fedlap_destroy_client(nullptr);
}

TEST_CASE("the provisional block serves one round and no evaluation") {
  TestJob test("adam");
  const TemporaryDirectory temporary;
  Directory directory(temporary.path);
  HostEnvironment environment({}, directory);
  test.descriptor.schedule = {0, 1, 0, 1};
  const auto job = std::make_shared<const JobDescriptor>(test.descriptor);
  const std::vector<BlockRevision> blocks{{job->base->blocks[0], {}}, {job->base->blocks[1], {}}};
  // The reference differs from the base in every value of one block.
  directory.write_checked_file(format_values_name(*job, 1, "reference"), test.read_file("block.bin"));
  const BlockRevision reference{"reference", BlockStore(directory, *job, {}).open_values(1, "reference")};
  const auto run_rounds = [&](const std::vector<int>& rounds) {
    EngineLearner learner(environment, directory, job,
                          {test.directory + "base.gguf", test.directory + kTemplateAssetName}, test.source,
                          test.control);
    REQUIRE(learner.load_model(blocks, kUnixSeconds).has_examples);
    RoundOutput output;
    for (const int round : rounds)
      output = learner.run_round({round, 12, kUnixSeconds, blocks, {{{1, reference}}}});
    CHECK(learner.run_round({3, 1, kUnixSeconds, blocks, {}, -INFINITY}).token_count >
          kMinStepTokens);  // A late start gives a whole step.
    RoundPlan plan{1, 1, kUnixSeconds, {blocks[0], reference}, {}};
    CHECK(catch_error_code([&] { learner.run_round(plan); }) == ErrorCode::kIntegrity);
    return output;
  };
  // With one chat to train, the loss of a round's only step is that of its model.
  const size_t chat_count = test.source.chats.size();
  for (size_t index = 0, trained_count = 0; index < chat_count; ++index) {
    if (!compute_held_out_key(parse_chat(*test.source.chats[index])).opening && trained_count++)
      test.source.chats[index].reset();
  }
  const RoundOutput fresh = run_rounds({2}), provisional = run_rounds({1, 2}),
                    corrected = run_rounds({1, 2, 4});
  REQUIRE(fresh.step_count == 1);
  CHECK(provisional.loss.value() < fresh.loss.value());
  CHECK(corrected.loss == fresh.loss);
  CHECK(provisional.loss_difference.value() == fresh.loss_difference.value());
  CHECK(fresh.loss_difference != 0);
}

}  // namespace
}  // namespace fedlap::sdk
