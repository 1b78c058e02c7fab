// Delivers the pending updates, and learns the outcome of each. See docs/protocol.md, "Uploads".
#pragma once

#include "client/context.h"

namespace fedlap::sdk {

class Uploads {
 public:
  explicit Uploads(Context& context) : context_(context) {}

  // The rounds up to committed_round take no more updates.
  void advance(int committed_round);
  void cancel_requests();

  // Whether every update has a receipt.
  bool is_idle() const;
  // No round may start while the outcome of a committed round is unknown, nor soon after a refused
  // credential.
  bool permits_round(int committed_round) const;
  bool is_credential_refused() const;

  // The caller acts on these, and resets them.
  bool is_budget_refused = false;
  bool should_verify_model = false;
  bool should_renew_credential = false;
  std::set<int> repeatable_rounds;  // Their updates had an earlier credential.

 private:
  enum class Step {
    kQuery,      // A GET learns the offset, or the verdict after a receipt.
    kSend,       // A PUT sends the rest, up to max_body_bytes_.
    kKeep,       // The receipt is final while its incarnation is listed.
    kQueryOnce,  // The round is committed, and the running GET decides.
  };
  struct Transfer {
    Step step;
    std::shared_ptr<MappedFile> file;
    std::optional<Call> call;
    std::optional<std::string> incarnation;  // Of the receipt.
    uint64_t offset = 0;
    int server_index = 0, failure_count = 0;
    double retry_time = -INFINITY;
  };

  std::optional<UpdateOutcome> advance_transfer(const PendingUpdate& update, Transfer& transfer,
                                                bool is_committed, bool may_send);
  void start_request(const PendingUpdate& update, Transfer& transfer);
  std::optional<UpdateOutcome> handle_response(const PendingUpdate& update, Transfer& transfer,
                                               const Response& response);
  std::optional<UpdateOutcome> handle_refusal(const PendingUpdate& update, Transfer& transfer,
                                              const std::string& reason);
  Digest hash_credential() const { return compute_digest(view_bytes(context_.profile.policy.credential)); }

  Context& context_;
  std::map<Digest, Transfer> transfers_;
  size_t max_body_bytes_ = SIZE_MAX;  // A proxy's status 413 lowers it.
  Digest refused_credential_digest_;
  int refused_round_ = 0, refused_round_count_ = 0;
  double next_round_time_ = -INFINITY;
};

}  // namespace fedlap::sdk
