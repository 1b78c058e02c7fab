#include "protocol/messages.h"

#include <algorithm>
#include <cfloat>
#include <cmath>

namespace fedlap::sdk {
namespace {

constexpr double kMaxSeconds = 1e7;
constexpr size_t kMaxMessageSize = 500;

double parse_seconds(const JsonView& value, double default_seconds) {
  return value.is_null() ? default_seconds : std::min(value.get_number(0, DBL_MAX), kMaxSeconds);
}

JobAnnouncement parse_announcement(const JsonView& job) {
  JobAnnouncement result{
      job["job_id"].get_identifier(),           job["descriptor_digest"].get_hex(),
      job["latest_digest"].get_hex(),           int(job["latest_version"].get_integer(0, INT32_MAX)),
      job["is_finished"].get_boolean_or(false), {}};
  for (const JsonView& text : job["manifests"].list_items()) result.manifests.push_back(text.get_string());
  return result;
}

Assignment parse_assignment(const JsonView& assignment, double now) {
  return {int(assignment["round"].get_integer(1, INT32_MAX)),
          assignment["base_digest"].get_hex(),
          parse_header_value(assignment["ticket"]),
          now + assignment["deadline_seconds"].get_number_or(INFINITY, -1e12, 1e12),
          assignment["transfer_seconds"].get_number_or(INFINITY, -1e12, 1e12),
          int(assignment["max_stripes"].get_integer_or(INT32_MAX, 0, INT32_MAX)),
          int(assignment["step_count"].get_integer_or(INT32_MAX, 1, INT32_MAX))};
}

}  // namespace

std::string parse_header_value(const JsonView& value) {
  const std::string& text = value.get_string();
  check_input(std::all_of(text.begin(), text.end(),
                          [](char character) { return character > ' ' && character <= '~'; }),
              value.get_path(), " must be ASCII without spaces or control characters");
  return text;
}

std::string parse_url(const JsonView& value) {
  const std::string url = parse_header_value(value);
  check_input(url.rfind("https://", 0) == 0, value.get_path(), " must start with https://");
  return url;
}

Position parse_position(const JsonView& position) {
  return {position["cluster_id"].get_string_or(), position["lineage_id"].get_string_or(),
          position["epoch"].get_integer(), position["sequence"].get_integer()};
}

CheckInReply parse_check_in_reply(std::string_view text, double now) {
  const JsonView root = JsonView::parse_text(text, "reply");
  CheckInReply reply;
  reply.is_invited = root["is_invited"].get_boolean(),
  reply.has_leader = root["has_leader"].get_boolean_or(true);
  if (!root["position"].is_null()) reply.position = parse_position(root["position"]);
  reply.state_tag = root["state_tag"].get_string_or();
  reply.message = root["message"].get_string_or().substr(0, kMaxMessageSize);
  reply.retry_after_seconds = parse_seconds(root["retry_after_seconds"], 0);
  reply.stall_timeout_seconds = std::max(parse_seconds(root["stall_timeout_seconds"], 10), 0.1);
  reply.next_announcement_seconds =
      parse_seconds(root["next_announcement_seconds"], reply.stall_timeout_seconds);
  if (!root["job"].is_null()) reply.job = parse_announcement(root["job"]);
  for (const JsonView& item : root["assignments"].list_items()) {
    const Assignment assignment = parse_assignment(item, now);
    reply.assignments[assignment.round] = assignment;
  }
  for (const JsonView& item : root["aggregators"].list_items()) {
    reply.aggregators.push_back({item["node_id"].get_string(), parse_url(item["url"]),
                                 item["incarnation"].get_string(), item["is_draining"].get_boolean_or(false),
                                 item["weight"].get_number_or(1, DBL_MIN, DBL_MAX)});
  }
  for (const JsonView& url : root["download_urls"].list_items())
    reply.download_urls.push_back(parse_url(url));
  if (!root["cdn"].is_null())
    reply.cdn_url = parse_url(root["cdn"]["url"]), reply.cdn_query = parse_header_value(root["cdn"]["query"]);
  if (!root["fleet_rates"].is_null())
    reply.fleet_upload_rate = root["fleet_rates"]["upload"].get_number(1, 1e12);
  for (const JsonView& job_id : root["open_job_ids"].list_items())
    reply.open_job_ids.insert(job_id.get_string());
  return reply;
}

UploadReply parse_upload_reply(std::string_view text) {
  const JsonView root = JsonView::parse_text(text, "reply");
  return {root["status"].get_identifier(), root["incarnation"].get_string(),
          root["reason"].get_string_or().substr(0, kMaxMessageSize),
          uint64_t(root["offset"].get_integer_or(0)), parse_seconds(root["retry_after_seconds"], 0)};
}

ErrorReply parse_error_reply(std::string_view text) try {
  const JsonView root = JsonView::parse_text(text, "reply");
  ErrorReply reply{root["code"].get_string(), root["message"].get_string().substr(0, kMaxMessageSize), "",
                   std::nullopt};
  if (!root["leader_url"].is_null()) reply.leader_url = parse_url(root["leader_url"]);
  if (!root["retry_after_seconds"].is_null())
    reply.retry_after_seconds = parse_seconds(root["retry_after_seconds"], 0);
  return reply;
} catch (const Error&) {
  return {};
}

}  // namespace fedlap::sdk
