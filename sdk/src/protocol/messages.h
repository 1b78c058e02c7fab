// The servers' replies. docs/openapi.yaml defines them. Times are converted to the client's clock.
#pragma once

#include <map>
#include <set>

#include "common/json.h"
#include "crypto/hash.h"

namespace fedlap::sdk {

struct Position {
  std::string cluster_id, lineage_id;
  int64_t epoch = 0, sequence = 0;
};

struct JobAnnouncement {
  std::string job_id;
  Digest descriptor_digest, latest_digest;
  int latest_version;
  bool is_finished;
  std::vector<std::string> manifests;
};

struct Assignment {
  int round;
  Digest base_digest;
  std::string ticket;
  double deadline, transfer_seconds;  // Both are infinite if absent.
  int max_stripes, step_count;        // Both are large if absent.
};

struct Aggregator {
  std::string node_id, url, incarnation;
  bool is_draining;
  double weight;
};

struct CheckInReply {
  bool is_invited = false, has_leader = true;
  std::optional<Position> position;
  std::string state_tag, message;
  double retry_after_seconds = 0, next_announcement_seconds = 0, stall_timeout_seconds = 10;
  std::optional<JobAnnouncement> job;
  std::map<int, Assignment> assignments;  // By round.
  std::vector<Aggregator> aggregators;
  std::vector<std::string> download_urls;
  std::string cdn_url, cdn_query;
  std::optional<double> fleet_upload_rate;
  std::set<std::string> open_job_ids;
};

struct UploadReply {
  std::string status, incarnation, reason;
  uint64_t offset;
  double retry_after_seconds;
};

struct ErrorReply {
  std::string code, message, leader_url;  // `code` is empty unless the reply is a fedlap server's.
  std::optional<double> retry_after_seconds;
};

// Both return text that is safe in a header or a URL.
std::string parse_header_value(const JsonView& value);
std::string parse_url(const JsonView& value);

Position parse_position(const JsonView& position);
CheckInReply parse_check_in_reply(std::string_view text, double now);
UploadReply parse_upload_reply(std::string_view text);
// It accepts any text.
ErrorReply parse_error_reply(std::string_view text);

}  // namespace fedlap::sdk
