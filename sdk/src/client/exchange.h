// One HTTP request and its response, shared by the state machine and the host's threads.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "common/bytes.h"

namespace fedlap::sdk {

struct Request {
  std::string method, url;
  std::string headers;          // One "Name: value\n" each.
  std::string ca_certificates;  // PEM text.
  bool trusts_system_authorities = false;
  bool is_idle = false;  // An uninvited client's check-in.
  ByteView body;
  std::shared_ptr<const void> body_owner;
  // If it is set, it takes the body of a response with status 200 or 206, on the host's thread.
  std::function<void(int status, ByteView bytes)> write_download;
};

Request create_json_request(const std::string& url, std::string body);

struct Response {
  int status = 0;    // It is 0 after a failure.
  std::string body;  // After a failure, its description.
  std::optional<Error> storage_error;
};

class Exchange {
 public:
  explicit Exchange(Request request) : request_(std::move(request)) {}

  const Request& get_request() const { return request_; }

  // The host's side. After the end, all three have no effect, and the first returns -1.
  int64_t read_request_body(Span<uint8_t> buffer);
  // Returns whether the exchange continues.
  bool write_response_body(int status, ByteView bytes);
  // `status` is 0 for a failure.
  void end_exchange(int status, const std::string& failure);

  // The state machine's side.
  uint64_t count_moved_bytes() const;
  bool is_body_read() const;
  std::optional<Response> get_response() const;

 private:
  const Request request_;
  mutable std::mutex mutex_;
  size_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  bool has_ended_ = false;
  Response response_;
};

}  // namespace fedlap::sdk
