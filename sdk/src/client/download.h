// Downloads one immutable file, and resumes it after a failure or a restart. See docs/protocol.md,
// "Downloads".
#pragma once

#include "client/context.h"

namespace fedlap::sdk {

inline std::string format_download_name(const std::string& path) {
  return "download-" + compute_digest(view_bytes(path));
}

class Download {
 public:
  // `verify` gets the name of the complete file, on the file worker. It moves or consumes the file, and
  // throws kIntegrity or kInvalidInput for wrong bytes. max_size_bytes is exact if is_size_exact.
  Download(Context& context, std::string path, uint64_t max_size_bytes, bool is_size_exact,
           std::function<void(const std::string&)> verify);

  // Returns whether the file is verified. It throws after a storage error, and if several servers send wrong
  // bytes.
  bool advance();

  const std::string& get_file_name() const { return file_name_; }
  uint64_t count_received_bytes() const { return context_.directory.get_file_size(file_name_).value_or(0); }

 private:
  void start_request();
  void handle_response(const Response& response);
  void record_failure();

  Context& context_;
  const std::string path_, file_name_;
  const uint64_t max_size_bytes_;
  const bool is_size_exact_;
  const std::function<void(const std::string&)> verify_;
  std::optional<Call> call_;
  std::future<void> verification_;
  uint64_t start_offset_ = 0;
  int failure_count_ = 0, mismatch_count_ = 0;
  double retry_time_ = -INFINITY;
};

// Throws kIntegrity unless the file has this SHA-256.
void verify_file_digest(const std::string& path, const Digest& digest);

// Returns the download of /v1/blobs/DIGEST into the file of format_blob_name.
std::unique_ptr<Download> create_blob_download(Context& context, const Digest& digest,
                                               uint64_t max_size_bytes, bool is_size_exact);

}  // namespace fedlap::sdk
