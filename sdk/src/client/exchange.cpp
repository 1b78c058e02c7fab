#include "client/exchange.h"

#include <algorithm>

namespace fedlap::sdk {

Request create_json_request(const std::string& url, std::string body) {
  const auto text = std::make_shared<std::string>(std::move(body));
  Request request;
  request.method = "POST", request.url = url, request.headers = "Content-Type: application/json\n";
  request.body = view_bytes(*text), request.body_owner = text;
  return request;
}

int64_t Exchange::read_request_body(Span<uint8_t> buffer) {
  const std::lock_guard lock(mutex_);
  if (has_ended_) return -1;
  const size_t size_bytes = std::min(buffer.size(), request_.body.size() - sent_bytes_);
  std::copy_n(request_.body.data() + sent_bytes_, size_bytes, buffer.data());
  sent_bytes_ += size_bytes;
  return size_bytes;
}

bool Exchange::write_response_body(int status, ByteView bytes) {
  constexpr size_t kMaxReplySizeBytes = 16 << 20;  // 128 manifests of 1,024 blocks take 9 MB.
  const std::lock_guard lock(mutex_);
  if (has_ended_) return false;
  try {
    received_bytes_ += bytes.size();
    if (request_.write_download && (status == 200 || status == 206)) {
      request_.write_download(status, bytes);
    } else {
      check_input(received_bytes_ <= kMaxReplySizeBytes, "the reply exceeds ", kMaxReplySizeBytes, " bytes");
      response_.body += view_text(bytes);
    }
  } catch (const Error& error) {
    has_ended_ = true, response_.body = error.what();
    if (error.code == ErrorCode::kStorage) response_.storage_error = error;
  }
  return !has_ended_;
}

void Exchange::end_exchange(int status, const std::string& failure) {
  const std::lock_guard lock(mutex_);
  if (has_ended_) return;
  has_ended_ = true, response_.status = status;
  if (status == 0) response_.body = failure;
}

uint64_t Exchange::count_moved_bytes() const {
  const std::lock_guard lock(mutex_);
  return sent_bytes_ + received_bytes_;
}

bool Exchange::is_body_read() const {
  const std::lock_guard lock(mutex_);
  return sent_bytes_ == request_.body.size();
}

std::optional<Response> Exchange::get_response() const {
  const std::lock_guard lock(mutex_);
  return has_ended_ ? std::optional(response_) : std::nullopt;
}

}  // namespace fedlap::sdk
