#include "client/download.h"

#include <unistd.h>

namespace fedlap::sdk {
namespace {

constexpr int kMaxMismatchCount = 3;
constexpr uint64_t kMinRateSampleBytes = 16384;

}  // namespace

Download::Download(Context& context, std::string path, uint64_t max_size_bytes, bool is_size_exact,
                   std::function<void(const std::string&)> verify)
    : context_(context),
      path_(std::move(path)),
      file_name_(format_download_name(path_)),
      max_size_bytes_(max_size_bytes),
      is_size_exact_(is_size_exact),
      verify_(std::move(verify)) {}

bool Download::advance() {
  if (has_finished(verification_)) {
    context_.environment.request_wake();
    try {
      verification_.get();
      context_.directory.remove_file(file_name_);
      return true;
    } catch (const Error& error) {
      if (error.code != ErrorCode::kIntegrity && error.code != ErrorCode::kInvalidInput) throw;
      context_.directory.remove_file(file_name_);
      if (++mismatch_count_ == kMaxMismatchCount) throw;
      context_.environment.report_warning("the download of " + path_ + " is wrong: " + error.what());
      record_failure();
    }
  }
  if (const std::optional<Response> response = call_ ? call_->poll_response() : std::nullopt)
    handle_response(*response);
  if (!call_ && !verification_.valid() && context_.environment.is_due(retry_time_)) start_request();
  return false;
}

void Download::start_request() {
  const CheckInReply& reply = context_.reply;
  Request request;
  request.method = "GET";
  start_offset_ = count_received_bytes();
  if (start_offset_) request.headers = "Range: bytes=" + std::to_string(start_offset_) + "-\n";
  request.write_download = [&directory = context_.directory, name = file_name_,
                            max_size_bytes = max_size_bytes_, size_bytes = start_offset_,
                            is_first = true](int status, ByteView bytes) mutable {
    if (std::exchange(is_first, false) && status == 200) directory.remove_file(name), size_bytes = 0;
    check_input((size_bytes += bytes.size()) <= max_size_bytes, "the download exceeds ", max_size_bytes,
                " bytes");
    directory.append_file(name, bytes);
  };
  // A cache gets one attempt.
  if (failure_count_ == 0 && !reply.cdn_url.empty()) {
    std::string name = path_.substr(std::string("/v1/").size());
    std::replace(name.begin(), name.end(), '/', '_');
    request.url = reply.cdn_url + "/v1/cdn/" + name + "?" + reply.cdn_query;
    request.ca_certificates = context_.profile.ca_certificates, request.trusts_system_authorities = true;
  } else {
    std::string url = context_.server_url;
    if (failure_count_ == 0 && !reply.download_urls.empty()) {
      url = reply.download_urls[context_.environment.generator() % reply.download_urls.size()];
    } else if (failure_count_ > 0 && !reply.aggregators.empty()) {
      url = reply.aggregators[failure_count_ % reply.aggregators.size()].url;
    }
    request.url = url + path_;
    request = context_.authorise_request(request);
  }
  // A server may have to encode a patch first.
  const double timeout_seconds = reply.stall_timeout_seconds * (1 + std::min(failure_count_, 16) / 2.0);
  call_.emplace(context_.environment, request, timeout_seconds, timeout_seconds);
}

void Download::handle_response(const Response& response) {
  const double duration_seconds = context_.environment.get_time() - call_->start_time;
  call_.reset();
  if (response.storage_error) throw *response.storage_error;
  const uint64_t size_bytes = count_received_bytes();
  if (size_bytes >= start_offset_ + kMinRateSampleBytes)
    context_.download_rate.add_sample(size_bytes - start_offset_, duration_seconds);
  // After status 416 the file may be complete.
  const bool has_ended = response.status == 200 || response.status == 206 || response.status == 416;
  if (has_ended && (!is_size_exact_ || size_bytes == max_size_bytes_ || response.status == 416)) {
    context_.directory.append_file(file_name_, {});
    verification_ = context_.file_worker->start_task([verify = verify_, name = file_name_] { verify(name); });
    return;
  }
  record_failure();
  if (size_bytes > start_offset_) retry_time_ = -INFINITY;
}

void Download::record_failure() {
  const double delay_seconds = compute_backoff(++failure_count_, 0.05, context_.reply.stall_timeout_seconds);
  retry_time_ = context_.environment.get_time() + delay_seconds * context_.environment.draw_jitter();
}

void verify_file_digest(const std::string& path, const Digest& digest) {
  const MappedFile file(path);  // Reading its descriptor keeps a large file out of the resident memory.
  Bytes buffer(1 << 20);
  Sha256 hash;
  for (ssize_t size_bytes; (size_bytes = read(file.get_descriptor(), buffer.data(), buffer.size())) > 0;) {
    hash.add_bytes({buffer.data(), size_t(size_bytes)});
  }
  if (encode_hex(hash.finish_hash()) != digest)
    throw_error(ErrorCode::kIntegrity, "a file differs from its digest ", digest);
}

std::unique_ptr<Download> create_blob_download(Context& context, const Digest& digest,
                                               uint64_t max_size_bytes, bool is_size_exact) {
  return std::make_unique<Download>(context, "/v1/blobs/" + digest, max_size_bytes, is_size_exact,
                                    [&directory = context.directory, digest](const std::string& name) {
                                      verify_file_digest(directory.get_path(name), digest);
                                      directory.commit_file(name, format_blob_name(digest));
                                    });
}

}  // namespace fedlap::sdk
