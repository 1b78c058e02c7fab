#include "client/check_ins.h"

namespace fedlap::sdk {
namespace {

constexpr double kMaxWaitSeconds = 25, kMinIntervalSeconds = 0.05;
constexpr size_t kMaxAttemptCount = 64;  // Redirections could name new servers for ever.

bool is_behind(const CheckInReply& reply, const std::optional<Position>& stored) {
  if (!reply.position || !stored || reply.position->cluster_id != stored->cluster_id) return false;
  if (reply.position->lineage_id != stored->lineage_id) return !reply.has_leader;
  return std::tie(reply.position->epoch, reply.position->sequence) <
         std::tie(stored->epoch, stored->sequence);
}

}  // namespace

void CheckIns::start_check_in(std::string body, double wait_seconds, bool is_idle) {
  const std::vector<std::string>& urls = context_.profile.coordinator_urls;
  if (context_.server_url.empty()) context_.server_url = urls[context_.environment.generator() % urls.size()];
  Request request =
      context_.authorise_request(create_json_request(context_.server_url + "/v1/check-in", std::move(body)));
  request.is_idle = is_idle;
  const double stall_seconds = context_.reply.stall_timeout_seconds;
  call_.emplace(context_.environment, request, stall_seconds,
                std::min(wait_seconds, kMaxWaitSeconds) + stall_seconds);
  retry_time_ = call_->start_time + kMinIntervalSeconds;
}

std::optional<CheckInReply> CheckIns::poll_reply() {
  const std::optional<Response> response = call_ ? call_->poll_response() : std::nullopt;
  if (!response) return std::nullopt;
  call_.reset();
  if (response->status != 200) {
    const ErrorReply error = parse_error_reply(response->body);
    if (!error.code.empty() && response->status >= 400 && response->status <= 403) refusals_.push_back(error);
    try_next_server(response->status ? "status " + std::to_string(response->status) + ": " + error.message
                                     : response->body,
                    error);
    return std::nullopt;
  }
  try {
    CheckInReply reply = parse_check_in_reply(response->body, context_.environment.get_time());
    check_input(!is_behind(reply, context_.store.get_record().position),
                "the reply is behind an earlier one");
    return reply;
  } catch (const Error& error) {
    reject_reply(error.what());
    return std::nullopt;
  }
}

void CheckIns::accept_reply(CheckInReply reply) {
  failed_urls_.clear(), refusals_.clear(), outage_count_ = 0;
  const std::vector<Aggregator>& listed = reply.aggregators;
  if (listed.empty()) {
    reply.aggregators = context_.reply.aggregators;
  } else if (std::none_of(listed.begin(), listed.end(),
                          [&](const Aggregator& item) { return item.url == context_.server_url; })) {
    context_.server_url = listed[context_.environment.generator() % listed.size()].url;
  }
  context_.reply = std::move(reply);
}

void CheckIns::reject_reply(const std::string& cause) {
  try_next_server(cause, {});
}

void CheckIns::try_next_server(const std::string& cause, const ErrorReply& error) {
  Environment& environment = context_.environment;
  failed_urls_.insert(context_.server_url);
  std::vector<std::string> urls;
  for (const Aggregator& aggregator : context_.reply.aggregators) urls.push_back(aggregator.url);
  std::shuffle(urls.begin(), urls.end(), environment.generator);
  if (!error.leader_url.empty()) urls.insert(urls.begin(), error.leader_url);
  urls.insert(urls.end(), context_.profile.coordinator_urls.begin(), context_.profile.coordinator_urls.end());
  const auto url = std::find_if(urls.begin(), urls.end(),
                                [&](const std::string& item) { return !failed_urls_.count(item); });
  if (url != urls.end() && failed_urls_.size() < kMaxAttemptCount) {
    context_.server_url = *url, retry_time_ = -INFINITY;
    return;
  }
  // One server may have a wrong clock.
  if (refusals_.size() >= std::min<size_t>(2, failed_urls_.size())) {
    refusal_ =
        Error(refusals_.back().code == "unauthenticated" ? ErrorCode::kRefused : ErrorCode::kInvalidInput,
              "the servers refuse the check-in: " + refusals_.back().message);
  }
  environment.report_warning("no server has answered the check-in. The last one: " + cause);
  failed_urls_.clear(), refusals_.clear();
  const double delay_seconds =
      compute_backoff(++outage_count_, 0.1, context_.reply.stall_timeout_seconds / 2);
  context_.server_url = urls[0];
  retry_time_ =
      environment.get_time() + error.retry_after_seconds.value_or(delay_seconds) * environment.draw_jitter();
}

}  // namespace fedlap::sdk
