// Gets and renews the client's profile at the issuers of a bootstrap file. See docs/enrolment.md.
#pragma once

#include "client/context.h"

namespace fedlap::sdk {

// `profile` has the content of an access profile.
Profile parse_profile(const JsonView& profile);

class Enroller {
 public:
  // It loads the stored profile into `context`, if that is from the same bootstrap file.
  Enroller(Context& context, const JsonView& bootstrap);

  // Returns whether it has replaced the profile. An issuer's refusal throws kRefused if there is none.
  bool advance();
  void request_renewal();
  void cancel_request() { call_.reset(), attestation_ = {}, replies_.clear(); }

  bool is_running() const { return call_ || attestation_.valid(); }
  double get_retry_time() const { return retry_time_; }

 private:
  struct Issuer {
    std::string url, ca_certificates;
    std::vector<std::string> scopes;
  };

  void send_request(const char* path, const JsonObject& body);
  void send_attestation(const std::string& attestation_json);
  bool handle_response(const Response& response);
  void adopt_replies(const std::vector<std::string>& replies, double received_unix_time);

  Context& context_;
  Profile limits_{};  // The bootstrap file's servers and policy.
  std::vector<Issuer> issuers_;
  Digest source_digest_;
  std::unique_ptr<Worker> worker_;
  std::optional<Call> call_;
  std::string challenge_;  // It is empty until the current issuer has sent one.
  std::future<std::string> attestation_;
  std::vector<std::string> replies_;  // Of the issuers that have answered.
  // On the wall clock, because they outlast a restart.
  double received_unix_time_ = 0, renewal_unix_time_ = 0;
  double retry_time_ = -INFINITY;
  int failure_count_ = 0;
};

}  // namespace fedlap::sdk
