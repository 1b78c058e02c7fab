#include "client/simulation.h"

#include "codec/stripes.h"
#include "masking/mask.h"

namespace fedlap::sdk {
namespace {

std::string read_fixture(const char* name) {
  return std::string(view_text(read_test_file(get_fixture_path("training/static_root/") + name)));
}

// It has one raw frame.
std::string encode_patch(const std::vector<uint16_t>& block, int stripe_count, bool has_source) {
  std::vector<uint16_t> values;
  gather_values<uint16_t>(block, 0, stripe_count, values);
  std::string patch = {'F', 'L', 'P', 'A', 3, 7, has_source, char(stripe_count)};
  return patch.append(view_text(view_bytes(std::array{uint32_t(block.size()), uint32_t(2 * values.size())})))
      .append(view_text(view_bytes(values)));
}

}  // namespace

Service::Service(int round_count, const json& masking_changes) {
  json descriptor = json::parse(read_fixture("descriptor.json"));
  descriptor["masking"]["envelope_key"] =
      json::parse(read_test_file(get_vector_path("masked.json")))["envelope_key"];
  descriptor["masking"].merge_patch(masking_changes);
  descriptor["spec"]["rounds"] = round_count;
  descriptor["schedule"].erase(descriptor["schedule"].begin() + round_count, descriptor["schedule"].end());
  job = parse_descriptor(descriptor.dump());
  const auto add_blob = [&](const std::string& bytes) {
    const Digest digest = compute_digest(view_bytes(bytes));
    files_["/v1/blobs/" + digest] = bytes;
    return digest;
  };
  for (const std::string& bytes :
       {descriptor.dump(), read_fixture("base.gguf"), read_fixture("fedlap_template.json")})
    add_blob(bytes);
  std::array<std::vector<uint16_t>, 2> blocks;
  for (const int block : {0, 1}) {
    blocks[block].resize(job.blocks[block].parameter_count);
    ModelFile(get_fixture_path("training/static_root/base.gguf"))
        .read_values(job.blocks[block], 0, blocks[block]);
  }
  for (const int block : {0, 1}) {
    files_["/v1/revisions/" + job.base->blocks[block] + "/stripes-" +
           std::to_string(job.masking->max_stripes)] =
        encode_patch(blocks[block], job.masking->max_stripes, false);
  }
  checksums = {{job.base->blocks[0], job.base->blocks[1]}};
  json manifest = {{"job_id", job.job_id}, {"parent", job.digest}, {"version", 0}, {"blocks", checksums[0]}};
  manifests_.push_back(manifest.dump());
  for (int version = 1; version <= round_count; ++version) {
    const int block = job.get_block(version), stripe_count = job.masking->max_stripes;
    ++blocks[block][0];
    checksums.push_back(checksums.back());
    const Digest checksum = checksums.back()[block] = compute_digest(view_bytes(blocks[block]));
    const std::string patch = encode_patch(blocks[block], stripe_count, true);
    for (const auto& others : checksums) files_["/v1/revisions/" + checksum + "/" + others[block]] = patch;
    files_["/v1/revisions/" + checksum + "/stripes-" + std::to_string(stripe_count)] =
        encode_patch(blocks[block], stripe_count, false);
    manifest.update(
        {{"version", version},
         {"parent", compute_digest(view_bytes(manifests_.back()))},
         {"blocks", checksums.back()},
         {"change", {{"block", block}, {"patch", add_blob(patch)}, {"patch_size_bytes", patch.size()}}}});
    manifests_.push_back(manifest.dump());
  }
}

json Service::create_configuration() const {
  static const JsonView vectors = load_vectors("masked.json");
  const std::string token = vectors["sets"].list_items()[0]["credential"].get_string();
  const json privacy = {
      {"min_sum_size", 2}, {"identity_keys", {vectors["identity_key"].get_hex()}}, {"credential", token}};
  return {{"profile",
           {{"coordinator_urls", {"https://coordinator"}},
            {"ca_certificate", "PEM"},
            {"token", token},
            {"privacy", privacy}}}};
}

std::optional<Response> Service::answer_request(const LoggedRequest& request, double now) {
  if (request.host == "coordinator")
    return Response{503, R"({"code": "unavailable", "message": "", "leader_url": "https://a"})", {}};
  if (request.has_path("check-in")) return answer_check_in(request, now);
  if (request.has_path("uploads")) return answer_upload(request, now);
  const auto file = files_.find(request.path);
  if (file == files_.end()) return Response{404, "", {}};
  const size_t range = request.headers.find("bytes=");
  if (range == request.headers.npos) return Response{200, file->second, {}};
  const size_t offset = std::stoul(request.headers.substr(range + 6));
  return offset < file->second.size() ? Response{206, file->second.substr(offset), {}}
                                      : Response{416, "", {}};
}

std::optional<Response> Service::answer_check_in(const LoggedRequest& request, double now) {
  const json check_in = json::parse(request.body);
  if (check_in.contains("pending_bytes")) start_time = std::min(start_time, now);
  const int version = get_version(now);
  const std::string state_tag = std::to_string(version) + incarnation + std::to_string(start_time);
  if (check_in["state_tag"] == state_tag && now < request.time + double(check_in["wait_seconds"]))
    return std::nullopt;
  const bool is_invited = check_in["is_available"] && version < job.rounds;
  json reply = {{"is_invited", is_invited},
                {"position", {{"epoch", 1}, {"sequence", version}, {"cluster_id", "cluster"}}},
                {"state_tag", state_tag},
                {"retry_after_seconds", 30},
                {"stall_timeout_seconds", 2},
                {"next_announcement_seconds", kPeriodSeconds}};
  for (const std::string name : {"a", "b"})
    reply["aggregators"].push_back(
        {{"node_id", name}, {"url", "https://" + name}, {"incarnation", incarnation + name}});
  if (version < job.rounds) reply["open_job_ids"] = {job.job_id};
  if (is_invited || (version == job.rounds && check_in["is_invited"])) {
    const int first_version =
        check_in.value("job_id", "") == job.job_id ? int(check_in["manifest_version"]) + 1 : 0;
    reply["job"] = {{"job_id", job.job_id},
                    {"descriptor_digest", job.digest},
                    {"latest_version", version},
                    {"is_finished", !is_invited},
                    {"latest_digest", compute_digest(view_bytes(manifests_[version]))},
                    {"manifests", std::vector(manifests_.begin() + std::min(first_version, version + 1),
                                              manifests_.begin() + version + 1)}};
  }
  for (int round = version + 1; is_invited && start_time <= now && round <= std::min(version + 2, job.rounds);
       ++round) {
    reply["assignments"].push_back(
        {{"round", round},
         {"base_digest", compute_digest(view_bytes(manifests_[job.get_base_version(round)]))},
         {"ticket", std::to_string(round)},
         {"deadline_seconds", start_time + round * kPeriodSeconds - 1 - now}});
  }
  return Response{200, reply.dump(), {}};
}

Response Service::answer_upload(const LoggedRequest& request, double now) {
  const int round = request.get_round();
  json reply = {{"incarnation", incarnation + request.host}, {"status", "partial"}};
  if (request.method == "PUT") {
    const ByteView bytes = view_bytes(request.body);
    REQUIRE(request.path == "/v1/uploads/" + encode_hex(compute_blake3(hash_leaves(bytes, 0, bytes.size()))));
    const uint32_t norm_factor = ByteReader(bytes.subspan(20)).read_value<uint32_t>();
    REQUIRE(norm_factors.emplace(round, norm_factor).first->second == norm_factor);
    if (round > get_version(now)) counted_updates.emplace(round, request.body.substr(0, kPrefixSizeBytes));
  }
  if (counted_updates.count(round)) {
    reply["status"] = round > get_version(now) ? "received" : "counted";
  } else if (round <= get_version(now)) {
    reply["status"] = "stale", stale_rounds.push_back(round);
  }
  return {200, reply.dump(), {}};
}

class Simulation::VirtualWorker : public Worker {
 public:
  explicit VirtualWorker(Simulation& simulation)
      : simulation_(simulation), queue_(simulation.queues_.emplace_back()) {}
  ~VirtualWorker() override { queue_.tasks.clear(); }

 private:
  void add_task(std::function<void()> task) override {
    if (queue_.tasks.empty()) queue_.start_time = simulation_.now;
    queue_.tasks.push_back(std::move(task));
  }

  Simulation& simulation_;
  Queue& queue_;
};

// Its calls take no time, and run_tasks delays them.
class Simulation::FakeLearner : public Learner {
 public:
  explicit FakeLearner(Simulation& simulation) : simulation_(simulation) {}

  LoadResult load_model(const std::vector<BlockRevision>&, double) override {
    simulation_.learner_queue_ = simulation_.running_queue_;
    return {{0.1, {kStepSeconds, kStepSeconds}, kStepSeconds, kStepSeconds}, true};
  }

  RoundOutput run_round(const RoundPlan& plan) override {
    const Service& source = simulation_.service;
    simulation_.round_start_times[plan.round] = plan.unix_seconds - 1.8e9;
    for (const int block : {0, 1})
      REQUIRE(plan.blocks[block].checksum ==
              source.checksums[source.job.get_base_version(plan.round)][block]);
    if (simulation_.chats == Chats::kFailing) throw std::runtime_error("the template has failed");
    const size_t size = simulation_.chats == Chats::kTiny ? 1 : 1000;
    const float value = simulation_.chats == Chats::kDiverging ? NAN : size;
    const size_t value_count =
        count_values(source.job.blocks[0].parameter_count, source.job.masking->max_stripes);
    return {std::vector<float>(value_count, value), value, value, size, size, size, size == 1};
  }

  void prepare_round(double) override {}
  void cancel_calls() override {}

 private:
  Simulation& simulation_;
};

std::unique_ptr<Worker> Simulation::create_worker() {
  return std::make_unique<VirtualWorker>(*this);
}

std::shared_ptr<Learner> Simulation::create_learner(std::shared_ptr<const JobDescriptor>,
                                                    const LearnerFiles&) {
  return std::make_shared<FakeLearner>(*this);
}

void Simulation::start_exchange(std::shared_ptr<Exchange> exchange) {
  const Request& request = exchange->get_request();
  const size_t path_start = std::min(request.url.find('/', 8), request.url.size());
  Bytes body(request.body.size());
  exchange->read_request_body(body);
  exchanges_.emplace_back(exchange, requests.size());
  requests.push_back({now, request.method, request.url.substr(8, path_start - 8),
                      request.url.substr(path_start), request.headers, std::string(view_text(body))});
}

void Simulation::cancel_exchange(const Exchange& exchange) {
  exchanges_.remove_if([&](const auto& item) { return item.first.get() == &exchange; });
}

// Returns whether an exchange has ended. A response with status 0 and a body is one that breaks after that
// body.
bool Simulation::deliver_responses() {
  for (const auto& [exchange, index] : exchanges_) {
    const LoggedRequest& request = requests[index];
    if (now < request.time + kLatencySeconds) continue;
    const auto forward = [&] { return service.answer_request(request, now); };
    const std::optional<Response> response =
        intercept_request ? intercept_request(request, forward) : forward();
    if (!response) continue;
    if (!response->body.empty())
      exchange->write_response_body(response->status ? response->status : 206, view_bytes(response->body));
    exchange->end_exchange(response->status, "the connection is broken");
    cancel_exchange(*std::shared_ptr(exchange));
    return true;
  }
  return false;
}

// Returns whether a task has run.
bool Simulation::run_tasks() {
  const double delays[] = {0, 3 * kStepSeconds, kPeriodSeconds, INFINITY, 1, 1};
  for (Queue& queue : queues_) {
    if (queue.tasks.empty() || now < queue.start_time + (&queue == learner_queue_ ? delays[int(chats)] : 0))
      continue;
    running_queue_ = &queue;
    queue.tasks.front()(), queue.tasks.pop_front();
    queue.start_time = now;
    return true;
  }
  return false;
}

void Simulation::run_client(Directory& directory, double stop_time) {
  events.clear();
  Session session(*this, directory,
                  JsonView::parse_text(service.create_configuration().dump(), "configuration"));
  session.start_run(INFINITY);
  double suspended_seconds = 0;
  for (int step_count = 0; now < stop_time; ++step_count) {
    REQUIRE(step_count < 100000);
    if (const auto seconds = session.advance(now < unavailable_time, std::exchange(suspended_seconds, 0))) {
      session.stop_run();
      if (count_events("job_ended") || now >= unavailable_time) return;
      now += std::max(*seconds, 0.1);
      session.start_run(INFINITY);
      continue;
    }
    double wake_time = std::min(take_wake_time(), std::floor(now * 4 + 1) / 4);
    if (deliver_responses() || run_tasks()) continue;
    for (const auto& [exchange, index] : exchanges_) {
      if (const double time = requests[index].time + kLatencySeconds; time > now)
        wake_time = std::min(wake_time, time);
    }
    now = std::max(now, wake_time);
    if (now >= suspension.first) now += suspended_seconds = suspension.second, suspension.first = INFINITY;
  }
}

int Simulation::count_events(const char* text) const {
  return std::count_if(events.begin(), events.end(),
                       [&](const std::string& event) { return event.find(text) != event.npos; });
}

}  // namespace fedlap::sdk
