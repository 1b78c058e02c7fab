#include "client/host_environment.h"
#include "client/session.h"
#include "common/status.h"

using namespace fedlap::sdk;

struct fedlap_client {
  fedlap_client(const char* path, const JsonView& configuration, const fedlap_host& host)
      : directory(path), environment(host, directory), session(environment, directory, configuration) {}

  Directory directory;
  HostEnvironment environment;
  Session session;
  std::atomic<bool> is_available{true}, is_stopped{false}, is_running{false};
};

namespace {

// A timer stops during deep sleep, so no wait is long. A late end of one shows a suspension.
constexpr double kMaxWaitSeconds = 0.25, kMinSuspensionSeconds = 1;
constexpr double kFailureRetrySeconds = 600;

double run_session(fedlap_client& client, double task_seconds) {
  HostEnvironment& environment = client.environment;
  client.session.start_run(task_seconds);
  for (double suspended_seconds = 0; !client.is_stopped.exchange(false);) {
    if (const std::optional<double> seconds = client.session.advance(client.is_available, suspended_seconds))
      return *seconds;
    const double now = environment.get_time(),
                 wake_time = std::clamp(environment.take_wake_time(), now, now + kMaxWaitSeconds);
    environment.wait_until(wake_time);
    const double delay_seconds = environment.get_time() - wake_time;
    suspended_seconds = delay_seconds > kMinSuspensionSeconds ? delay_seconds : 0;
  }
  return 0;
}

}  // namespace

int32_t fedlap_create_client(const char* directory, const char* configuration_json, const fedlap_host* host,
                             fedlap_client** client) {
  return run_guarded([&] {
    check_input(directory && configuration_json && host && client, "an argument is NULL");
    *client = nullptr;
    const JsonView configuration = JsonView::parse_text(configuration_json, "configuration");
    check_input(host->start_request && host->cancel_request && host->count_chats && host->read_chat &&
                    (host->attest_device || configuration["bootstrap"].is_null()),
                "a required callback is NULL");
    *client = new fedlap_client(directory, configuration, *host);
  });
}

void fedlap_destroy_client(fedlap_client* client) {
  delete client;
}

int32_t fedlap_run_client(fedlap_client* client, double task_seconds, double* next_run_seconds) {
  bool has_started = false;
  const int32_t status = run_guarded([&] {
    check_input(client && next_run_seconds && task_seconds > 0,
                "an argument is NULL, or task_seconds is not positive");
    *next_run_seconds = kFailureRetrySeconds;
    check_input(has_started = !client->is_running.exchange(true), "the client is already running");
    *next_run_seconds = run_session(*client, task_seconds);
  });
  if (has_started) client->session.stop_run(), client->is_running = false;
  return status;
}

void fedlap_stop_client(fedlap_client* client) {
  if (client) client->is_stopped = true, client->environment.wake_caller();
}

int32_t fedlap_set_conditions(fedlap_client* client, const fedlap_conditions* conditions) {
  return run_guarded([&] {
    check_input(client && conditions && conditions->thread_count >= 1 && conditions->thread_count <= 256 &&
                    conditions->memory_bytes >= 0,
                "an argument is NULL, thread_count is not from 1 to 256, or memory_bytes is negative");
    client->is_available = conditions->is_available;
    client->environment.resources.thread_count = conditions->thread_count;
    client->environment.resources.memory_bytes = conditions->memory_bytes;
    client->environment.wake_caller();
  });
}

int64_t fedlap_read_request_body(fedlap_client* client, int64_t request_id, void* buffer,
                                 int64_t capacity_bytes) {
  const std::shared_ptr<Exchange> exchange =
      client && buffer && capacity_bytes > 0 ? client->environment.find_exchange(request_id) : nullptr;
  return exchange ? exchange->read_request_body({static_cast<uint8_t*>(buffer), size_t(capacity_bytes)}) : -1;
}

int32_t fedlap_write_response_body(fedlap_client* client, int64_t request_id, int32_t http_status,
                                   const void* data, int64_t size_bytes) {
  const std::shared_ptr<Exchange> exchange = client && (size_bytes == 0 || (data && size_bytes > 0))
                                                 ? client->environment.find_exchange(request_id)
                                                 : nullptr;
  bool is_written = false;
  if (exchange)
    run_guarded([&] {
      is_written =
          exchange->write_response_body(http_status, {static_cast<const uint8_t*>(data), size_t(size_bytes)});
    });
  if (!is_written) fedlap_end_request(client, request_id, 0, "the response was not written");
  return is_written ? 0 : -1;
}

void fedlap_end_request(fedlap_client* client, int64_t request_id, int32_t http_status, const char* failure) {
  const std::shared_ptr<Exchange> exchange =
      client ? client->environment.find_exchange(request_id, true) : nullptr;
  if (!exchange) return;
  run_guarded([&] { exchange->end_exchange(http_status, failure ? failure : "the request has failed"); });
  client->environment.wake_caller();
}
