// The state that all parts of the state machine share.
#pragma once

#include "client/environment.h"
#include "store/store.h"

namespace fedlap::sdk {

struct Profile {
  std::vector<std::string> coordinator_urls;
  std::string ca_certificates, token;
  Policy policy;
};

// Bytes per second. A held answer or a stall lowers a sample, so it is the higher of the last two.
class RateEstimator {
 public:
  void add_sample(double size_bytes, double duration_seconds) {
    previous_rate_ =
        std::exchange(rate_, std::clamp(size_bytes / std::max(duration_seconds, 1e-6), 1.0, 1e12));
  }
  std::optional<double> get_rate() const { return std::max(rate_, previous_rate_); }

 private:
  std::optional<double> rate_, previous_rate_;
};

struct Context {
  Context(Environment& own_environment, Directory& own_directory)
      : environment(own_environment),
        directory(own_directory),
        store(directory),
        file_worker(environment.create_worker()) {}

  // Adds the token and the profile's authorities.
  Request authorise_request(Request request) const {
    request.headers += "Authorization: Bearer " + profile.token + "\n";
    request.ca_certificates = profile.ca_certificates;
    request.trusts_system_authorities |= profile.ca_certificates.empty();
    return request;
  }

  Environment& environment;
  Directory& directory;
  Store store;
  const std::unique_ptr<Worker> file_worker;  // It verifies and installs downloads.
  Profile profile{};
  CheckInReply reply;      // The latest accepted one, with the latest list of aggregators that was not empty.
  std::string server_url;  // Of the next check-in.
  bool is_invited = false;  // Or the job has ended, and the client lacks its last version.
  RateEstimator upload_rate, download_rate;
};

}  // namespace fedlap::sdk
