// A client's state machine on a virtual clock, with a service that commits a version every kPeriodSeconds.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "client/session.h"
#include "support/faulty_directory.h"
#include "support/vectors.h"

namespace fedlap::sdk {

using nlohmann::json;

constexpr double kPeriodSeconds = 20, kLatencySeconds = 0.02, kStepSeconds = 1;

struct LoggedRequest {
  double time;
  std::string method, host, path, headers, body;

  bool has_path(const char* text) const { return path.find(text) != path.npos; }
  int get_round() const { return std::stoi(headers.substr(headers.find("Ticket: ") + 8)); }
};

// It serves one private job on the model of the trainer's tests.
class Service {
 public:
  explicit Service(int round_count, const json& masking_changes = json::object());

  // Returns nothing while it holds the request.
  std::optional<Response> answer_request(const LoggedRequest& request, double now);
  int get_version(double now) const {
    return std::clamp((now - start_time) / kPeriodSeconds, 0.0, double(job.rounds));
  }
  json create_configuration() const;

  JobDescriptor job;
  std::vector<std::array<Digest, 2>> checksums;  // By version.
  std::string incarnation = "first";
  double start_time = INFINITY;                // When the client was first ready.
  std::map<int, uint32_t> norm_factors;        // Of every update that has arrived.
  std::map<int, std::string> counted_updates;  // Their headers and envelopes.
  std::vector<int> stale_rounds;

 private:
  std::optional<Response> answer_check_in(const LoggedRequest& request, double now);
  Response answer_upload(const LoggedRequest& request, double now);

  std::map<std::string, std::string> files_;  // By path.
  std::vector<std::string> manifests_;
};

enum class Chats { kTiny, kHuge, kTooSlow, kHanging, kFailing, kDiverging };

class Simulation : public Environment {
 public:
  explicit Simulation(Service& own_service) : service(own_service) {}

  // Runs a new process of the client until its job has ended, or until stop_time. Killed passes through.
  void run_client(Directory& directory, double stop_time = 600);
  int count_events(const char* text) const;

  Service& service;
  Chats chats = Chats::kTiny;
  // It may replace the service. `forward` asks that.
  std::function<std::optional<Response>(const LoggedRequest&,
                                        const std::function<std::optional<Response>()>& forward)>
      intercept_request;
  std::pair<double, double> suspension{INFINITY, 0};  // Its start and duration.
  double unavailable_time = INFINITY;
  std::vector<LoggedRequest> requests;
  std::vector<std::string> events;
  std::map<int, double> round_start_times;
  double now = 0;

 private:
  class VirtualWorker;
  class FakeLearner;
  struct Queue {
    std::deque<std::function<void()>> tasks;
    double start_time = 0;  // Of the first task, if no delay applies.
  };

  double get_time() override { return now; }
  double get_unix_time() override { return 1.8e9 + now; }
  std::string request_attestation(const std::string&) override { return "{}"; }
  void start_exchange(std::shared_ptr<Exchange> exchange) override;
  void cancel_exchange(const Exchange& exchange) override;
  std::unique_ptr<Worker> create_worker() override;
  std::shared_ptr<Learner> create_learner(std::shared_ptr<const JobDescriptor>, const LearnerFiles&) override;
  void send_event(const std::string& text) override { events.push_back(text); }

  bool deliver_responses();
  bool run_tasks();

  std::list<std::pair<std::shared_ptr<Exchange>, size_t>> exchanges_;  // With their indexes in `requests`.
  std::list<Queue> queues_;
  const Queue *running_queue_ = nullptr, *learner_queue_ = nullptr;
};

}  // namespace fedlap::sdk
