#include "client/simulation.h"

namespace fedlap::sdk {
namespace {

using Forward = std::function<std::optional<Response>()>;
const Response kBroken{0, "", {}};

struct Fixture {
  explicit Fixture(int round_count = 5, const json& masking_changes = json::object())
      : service(round_count, masking_changes) {}

  std::vector<int> list_counted_rounds() const {
    std::vector<int> rounds;
    for (const auto& [round, prefix] : service.counted_updates) rounds.push_back(round);
    return rounds;
  }

  // Returns the time of the first request from start_time on whose path or body has `text`.
  double find_request_time(const char* text, double start_time = 0) const {
    for (const LoggedRequest& request : simulation.requests) {
      if (request.time >= start_time &&
          (request.has_path(text) || request.body.find(text) != request.body.npos))
        return request.time;
    }
    return INFINITY;
  }

  // No round starts between stale_time and a download without a source.
  void check_resync(double stale_time) const {
    const double resync_time = find_request_time("stripes-", stale_time);
    REQUIRE(resync_time < INFINITY);
    for (const auto& [round, time] : simulation.round_start_times)
      REQUIRE((time <= stale_time || time > resync_time));
  }

  Service service;
  Simulation simulation{service};
  TemporaryDirectory temporary;
  std::optional<FaultyDirectory> directory{std::in_place, temporary.path, INT32_MAX};
};

TEST_CASE("a client trains every round with overlap and keeps only the files that it needs") {
  Fixture fixture(8);
  fixture.simulation.run_client(*fixture.directory);
  CHECK(fixture.list_counted_rounds() == std::vector{1, 2, 3, 4, 5, 6, 7, 8});
  CHECK(fixture.simulation.count_events(R"("version":8,"is_installed":true)") == 1);
  CHECK(fixture.simulation.count_events("warning") == 0);
  CHECK(fixture.simulation.round_start_times[2] < fixture.find_request_time("uploads"));
  CHECK(fixture.find_request_time("revisions") == INFINITY);
  CHECK(fixture.directory->list_files("values-").size() == 2);
  CHECK(fixture.directory->list_files("update-").size() + fixture.directory->list_files("download-").size() ==
        0);
}

TEST_CASE("the times and sizes and cleartext of requests do not depend on the chats") {
  std::vector<std::string> expected;
  for (const Chats chats :
       {Chats::kTiny, Chats::kHuge, Chats::kTooSlow, Chats::kHanging, Chats::kFailing, Chats::kDiverging}) {
    CAPTURE(int(chats));
    Fixture fixture;
    fixture.simulation.chats = chats;
    fixture.simulation.run_client(*fixture.directory);
    std::vector<std::string> observed;
    for (const LoggedRequest& request : fixture.simulation.requests) {
      // An update's digest, commitment, envelope, words and proof are random.
      const bool is_upload = request.has_path("uploads");
      observed.push_back(json{request.time, request.method, request.host, is_upload ? "" : request.path,
                              request.headers, request.body.size(),
                              is_upload ? encode_hex(view_bytes(request.body.substr(0, 56))) : request.body}
                             .dump());
    }
    if (expected.empty()) expected = observed;
    CHECK(observed == expected);
    CHECK(fixture.service.counted_updates.size() == 5);
    const bool has_results = chats == Chats::kTiny || chats == Chats::kHuge || chats == Chats::kDiverging;
    CHECK(fixture.simulation.count_events("sends zeros") == (has_results ? 0 : 5));
  }
}

TEST_CASE("a stale update is followed by a resync also if its answer is lost") {
  for (const bool is_answer_lost : {false, true}) {
    Fixture fixture;
    double stale_time = INFINITY;
    fixture.simulation.intercept_request = [&](const LoggedRequest& request,
                                               const Forward& forward) -> std::optional<Response> {
      if (!request.has_path("uploads") || request.get_round() != 2) return forward();
      if (fixture.service.get_version(fixture.simulation.now) < 2) return std::nullopt;
      stale_time = std::min(stale_time, fixture.simulation.now);
      const std::optional<Response> response = forward();
      return is_answer_lost ? kBroken : response;
    };
    fixture.simulation.run_client(*fixture.directory);
    CHECK(fixture.list_counted_rounds() == std::vector{1, 3, 4, 5});
    fixture.check_resync(stale_time);
  }
}

TEST_CASE("after a power loss at any operation the ledger covers what was sent and no resync is lost") {
#if defined(__aarch64__) || defined(_GLIBCXX_ASSERTIONS)
  constexpr int kStride = 7;  // Emulation and the sanitisers are slow.
#else
  constexpr int kStride = 1;
#endif
  int kill_index = 0;
  for (bool is_killed = true; is_killed; kill_index += kStride) {
    CAPTURE(kill_index);
    Fixture fixture(4);
    double stale_time = INFINITY;
    fixture.simulation.intercept_request = [&](const LoggedRequest& request,
                                               const Forward& forward) -> std::optional<Response> {
      if (!request.has_path("uploads") || request.get_round() != 1) return forward();
      if (fixture.service.get_version(fixture.simulation.now) < 1) return std::nullopt;
      stale_time = std::min(stale_time, fixture.simulation.now);
      return forward();
    };
    fixture.directory.emplace(fixture.temporary.path, kill_index);
    try {
      fixture.simulation.run_client(*fixture.directory);
      is_killed = false;
    } catch (const Killed&) {
      fixture.directory->lose_power(kill_index);
      fixture.directory.emplace(fixture.temporary.path, INT32_MAX);
      Store store(*fixture.directory);
      for (const LoggedRequest& request : fixture.simulation.requests) {
        if (request.has_path("uploads"))
          REQUIRE(store.get_ledger().jobs[fixture.service.job.digest].round_costs.count(request.get_round()));
      }
      if (fixture.simulation.count_events("job_ended")) continue;
      fixture.simulation.run_client(*fixture.directory);
    }
    REQUIRE(fixture.simulation.count_events(R"("version":4,"is_installed":true)") == 1);
    if (stale_time < INFINITY) fixture.check_resync(stale_time);
  }
  CHECK(kill_index > 150);
}

TEST_CASE("a disk that is full for a while costs rounds but sends nothing unpaid") {
  struct FullDirectory : FaultyDirectory {
    using FaultyDirectory::FaultyDirectory;
    void append_file(const std::string& name, ByteView bytes) override {
      const bool is_full = is_disk_full();
      FaultyDirectory::append_file(name, bytes.subspan(0, bytes.size() / (1 + is_full)));
      if (is_full) throw_error(ErrorCode::kStorage, "no space is left");
    }
    std::function<bool()> is_disk_full;
  };
  for (const double full_time : {0.0, 0.07, 12.0, 20.0, 26.0, 39.0}) {
    CAPTURE(full_time);
    Fixture fixture(6);
    fixture.directory.reset();
    FullDirectory directory(fixture.temporary.path, INT32_MAX);
    double& now = fixture.simulation.now;
    directory.is_disk_full = [&] { return now >= full_time && now < full_time + 10; };
    int failure_count = 0;
    for (; catch_error_code([&] { fixture.simulation.run_client(directory); }) == ErrorCode::kStorage;
         now += 5)
      ++failure_count;
    CHECK(failure_count + fixture.simulation.count_events("no space") > 0);
    CHECK(fixture.simulation.count_events(R"("version":6,"is_installed":true)") == 1);
    CHECK(fixture.service.counted_updates.count(6));
    Store store(directory);
    for (const auto& [round, factor] : fixture.service.norm_factors)
      CHECK(store.get_ledger().jobs[fixture.service.job.digest].round_costs.count(round));
  }
}

TEST_CASE("an update goes to another aggregator after a failure and again after a lost receipt") {
  Fixture fixture;
  std::string failed_host;
  fixture.simulation.intercept_request = [&](const LoggedRequest& request,
                                             const Forward& forward) -> std::optional<Response> {
    if (request.has_path("uploads") && failed_host.empty()) failed_host = request.host;
    if (request.host == failed_host) return request.time < 30 ? kBroken : Response{502, "<html>", {}};
    if (fixture.service.counted_updates.count(3) &&
        std::exchange(fixture.service.incarnation, "second") == "first")
      fixture.service.counted_updates.erase(3);
    return forward();
  };
  fixture.simulation.run_client(*fixture.directory);
  CHECK(fixture.service.incarnation == "second");
  CHECK(fixture.list_counted_rounds() == std::vector{1, 2, 3, 4, 5});
  CHECK(fixture.find_request_time("stripes-") == INFINITY);
}

TEST_CASE("an invited client moves to another job with its base and its spent budget") {
  Fixture fixture(5);
  Service next(3);
  fixture.simulation.intercept_request = [&](const LoggedRequest& request, const Forward& forward) {
    if (fixture.simulation.now < 45) return forward();
    std::optional<Response> response = next.answer_request(request, fixture.simulation.now);
    if (response && request.has_path("check-in"))
      response->body.replace(response->body.find("epoch") + 7, 1, "2");
    return response;
  };
  fixture.simulation.run_client(*fixture.directory);
  CHECK(fixture.list_counted_rounds() == std::vector{1, 2, 3});
  CHECK(next.counted_updates.size() == 3);
  CHECK(fixture.simulation.count_events(R"("version":3,"is_installed":true)") == 1);
  CHECK(fixture.find_request_time(next.job.base->file->digest.c_str(), 45) == INFINITY);
  CHECK(fixture.find_request_time("stripes-", 45) < 46);  // The outcome of round 3 is unknown.
  CHECK(fixture.find_request_time(R"("spent_cost":0.0})") < 1);
  CHECK(fixture.find_request_time(R"("spent_cost":0.0})", 45) == INFINITY);
  CHECK(fixture.directory->list_files("manifests-").size() == 1);
}

TEST_CASE("a broken download continues and a wrong one is repeated") {
  Fixture fixture(3);
  std::set<std::string> corrupted_paths;
  fixture.simulation.intercept_request = [&](const LoggedRequest& request, const Forward& forward) {
    std::optional<Response> response = forward();
    if (!request.has_path("blobs") || response->status == 416) return response;
    if (response->body.size() > 20000) return std::optional(Response{0, response->body.substr(0, 20000), {}});
    if (corrupted_paths.insert(request.path).second) response->body.back() ^= 1;
    return response;
  };
  fixture.simulation.run_client(*fixture.directory);
  CHECK(fixture.list_counted_rounds() == std::vector{1, 2, 3});
  CHECK(fixture.simulation.count_events("is wrong") == 6);
  CHECK(fixture.simulation.count_events(R"("is_installed":true)") == 1);
}

TEST_CASE("a reply that is behind the stored position is ignored also after a restart") {
  Fixture fixture;
  fixture.simulation.run_client(*fixture.directory, 50);
  fixture.simulation.requests.clear();
  fixture.simulation.intercept_request = [&](const LoggedRequest& request, const Forward& forward) {
    const json job = {{"job_id", "old"},
                      {"descriptor_digest", Digest(64, 'e')},
                      {"latest_version", 0},
                      {"latest_digest", Digest(64, 'e')}};
    const json reply = {{"is_invited", true},
                        {"position", {{"epoch", 1}, {"sequence", 1}, {"cluster_id", "cluster"}}},
                        {"job", job}};
    return request.time < 53 ? Response{200, reply.dump(), {}} : forward();
  };
  fixture.simulation.run_client(*fixture.directory);
  CHECK(fixture.simulation.count_events("behind") > 0);
  CHECK(fixture.find_request_time("eeeeeeee") == INFINITY);
  CHECK(fixture.service.counted_updates.count(5));
}

TEST_CASE("a client refuses a job that its policy forbids") {
  Fixture fixture(3, {{"guarantee", {{"epsilon", 9}}}});
  fixture.simulation.run_client(*fixture.directory, 100);
  CHECK(fixture.find_request_time("epsilon exceeds") < 1);
  CHECK(fixture.directory->list_files("blob-").size() == 1);
  CHECK(fixture.simulation.requests.size() < 12);
}

TEST_CASE("a client stops at its budget and says so") {
  Fixture fixture(6, {{"guarantee", {{"budget_per_round", 0.7}}}});
  fixture.simulation.run_client(*fixture.directory, 200);
  CHECK(fixture.list_counted_rounds() == std::vector{1, 2, 3});
  CHECK(fixture.find_request_time("privacy budget") == doctest::Approx(3 * kPeriodSeconds).epsilon(0.02));
}

TEST_CASE("a refusal by the key holders stops the spending") {
  for (const std::string reason : {"budget", "envelope"}) {
    Fixture fixture(12);
    std::set<int> sent_rounds;
    fixture.simulation.intercept_request = [&](const LoggedRequest& request, const Forward& forward) {
      if (!request.has_path("uploads")) return forward();
      sent_rounds.insert(request.get_round());
      return std::optional(Response{
          200, json{{"status", "invalid"}, {"incarnation", "first"}, {"reason", reason}}.dump(), {}});
    };
    fixture.simulation.run_client(*fixture.directory, 300);
    CHECK(sent_rounds.size() <= (reason == "budget" ? 1 : 6));
    CHECK(fixture.find_request_time(reason == "budget"
                                        ? "key holders' count"
                                        : R"("is_credential_refused":true)") < 2 * kPeriodSeconds);
  }
}

TEST_CASE("a round that the job waits for is trained although no deadline seems to fit") {
  Fixture fixture;
  fixture.simulation.intercept_request = [&](const LoggedRequest& request, const Forward& forward) {
    // No version is committed, and the first deadline always moves to half a second from now.
    if (fixture.service.start_time < INFINITY) fixture.service.start_time = fixture.simulation.now;
    std::optional<Response> response = forward();
    if (!response || !request.has_path("check-in") || response->status != 200) return response;
    json reply = json::parse(response->body);
    for (json& assignment : reply["assignments"]) assignment["deadline_seconds"] = 0.5;
    response->body = reply.dump();
    return response;
  };
  fixture.simulation.run_client(*fixture.directory, 60);
  CHECK(fixture.list_counted_rounds() == std::vector{1});
  CHECK(fixture.simulation.round_start_times[1] > 30);
}

TEST_CASE("a round that passes in deep sleep costs no budget") {
  Fixture fixture;
  fixture.simulation.suspension = {1, 30};
  fixture.simulation.run_client(*fixture.directory);
  CHECK(fixture.list_counted_rounds() == std::vector{2, 3, 4, 5});
  CHECK(Store(*fixture.directory).get_ledger().jobs[fixture.service.job.digest].round_costs.size() == 4);
}

TEST_CASE("an unavailable client gives up its invitation at once") {
  Fixture fixture;
  fixture.simulation.unavailable_time = 25;
  fixture.simulation.run_client(*fixture.directory);
  CHECK(fixture.find_request_time(R"("is_available":false)") == 25);
  CHECK(fixture.simulation.now < 25.1);
}

TEST_CASE("a token that two servers refuse ends the run") {
  Fixture fixture;
  fixture.simulation.intercept_request = [&](const LoggedRequest& request, const Forward& forward) {
    const bool is_refused = request.time > 45 || (request.time > 5 && request.host == "a");
    return is_refused ? Response{401, R"({"code": "unauthenticated", "message": "expired"})", {}} : forward();
  };
  CHECK(catch_error_code([&] { fixture.simulation.run_client(*fixture.directory); }) == ErrorCode::kRefused);
  CHECK(fixture.simulation.now > 45);
}

TEST_CASE("the state machine survives servers that mutate their replies") {
  int mutation_count = 0;
  for (int seed = 0; seed < 12; ++seed) {
    CAPTURE(seed);
    Fixture fixture(3);
    std::mt19937_64 generator(seed);
    fixture.simulation.intercept_request = [&](const LoggedRequest& request, const Forward& forward) {
      std::optional<Response> response = forward();
      if (!response || generator() % 2 || !(request.has_path("check-in") || request.has_path("uploads")))
        return response;
      // Valid JSON with one wrong value reaches further than broken JSON.
      const json values[] = {nullptr, 0,     -1, 1,       3,           1e300,         INT64_MAX,
                             true,    false, "", "stale", "https://c", json::array(), Digest(64, '1')};
      json members = json::parse(response->body).flatten();
      const auto member = std::next(members.begin(), generator() % members.size());
      const json::json_pointer pointer(member.key());
      json reply = json::parse(response->body);
      reply[pointer] = values[generator() % std::size(values)], response->body = reply.dump(),
      ++mutation_count;
      return response;
    };
    catch_error_code([&] { fixture.simulation.run_client(*fixture.directory, 100); });
  }
  CHECK(mutation_count > 50);
}

TEST_CASE("the parsers of replies and configurations survive fuzzing") {
  Fixture fixture;
  fixture.service.start_time = 0;
  const LoggedRequest request{
      0, "POST", "a", "/v1/check-in", "", R"({"is_available": true, "state_tag": ""})"};
  fuzz_parser(view_bytes(fixture.service.answer_request(request, 1)->body), 3000,
              [](ByteView input) { parse_check_in_reply(view_text(input), 0); });
  const std::string reply =
      R"({"status": "partial", "incarnation": "a", "offset": 7, "retry_after_seconds": 1.5, "code": "x", "message": "y", "leader_url": "https://a"})";
  fuzz_parser(view_bytes(reply), 3000, [](ByteView input) {
    parse_error_reply(view_text(input)), parse_upload_reply(view_text(input));
  });
  const json profile = fixture.service.create_configuration(),
             issuer = {{"url", "https://issuer"}, {"ca_certificate", ""}};
  const json bootstrap = {
      {"key_holders", {{"issuer", issuer}, {"policy", {{"max_epsilon", 4}}}}},
      {"operator", {{"issuer", issuer}, {"coordinator_urls", {"https://c"}}, {"ca_certificate", ""}}}};
  for (const json& configuration :
       {profile, json{{"bootstrap", bootstrap}, {"attributes", {{"locale", "de"}}}}}) {
    fuzz_parser(view_bytes(configuration.dump()), 1000, [&](ByteView input) {
      Session(fixture.simulation, *fixture.directory,
              JsonView::parse_text(view_text(input), "configuration"));
    });
  }
}

}  // namespace
}  // namespace fedlap::sdk
