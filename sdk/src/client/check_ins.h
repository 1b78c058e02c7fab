// Sends check-ins, and finds a server that answers. See docs/protocol.md, "Choosing a server".
#pragma once

#include "client/context.h"

namespace fedlap::sdk {

class CheckIns {
 public:
  explicit CheckIns(Context& context) : context_(context) {}

  bool is_running() const { return call_.has_value(); }
  bool can_start() { return !call_ && context_.environment.is_due(retry_time_); }
  // It replaces a running one.
  void start_check_in(std::string body, double wait_seconds, bool is_idle);
  void cancel_check_in() { call_.reset(); }
  void stop_check_ins() { call_.reset(), failed_urls_.clear(), refusals_.clear(), outage_count_ = 0; }

  // Returns a reply that is not behind the stored position. Its caller then accepts or rejects it.
  std::optional<CheckInReply> poll_reply();
  void accept_reply(CheckInReply reply);
  void reject_reply(const std::string& cause);

  double get_retry_time() const { return retry_time_; }
  // The number of times in a row that every server has failed.
  int count_outages() const { return outage_count_; }
  // Returns an error, once, if servers have refused the client throughout an outage.
  std::optional<Error> take_refusal() { return std::exchange(refusal_, std::nullopt); }

 private:
  void try_next_server(const std::string& cause, const ErrorReply& error);

  Context& context_;
  std::optional<Call> call_;
  double retry_time_ = -INFINITY;
  std::set<std::string> failed_urls_;  // Since the last reply or outage.
  std::vector<ErrorReply> refusals_;   // Of those.
  int outage_count_ = 0;
  std::optional<Error> refusal_;
};

}  // namespace fedlap::sdk
