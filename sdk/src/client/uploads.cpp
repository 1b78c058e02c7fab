#include "client/uploads.h"

#include "masking/mask.h"
#include "protocol/credential.h"

namespace fedlap::sdk {
namespace {

constexpr size_t kMaxUnannouncedBytes = 1 << 20, kMinLimitedBodyBytes = 16 << 10;
// The host reports what it has written, of which this much may still be in the socket's buffer.
constexpr double kMaxBufferedBytes = 4 << 20, kMinExpectedRate = 32768;
constexpr double kMaxHoldSeconds = 25;

std::vector<Aggregator> rank_aggregators(std::vector<Aggregator> aggregators, const std::string& client_id) {
  const auto compute_rank = [&](const Aggregator& aggregator) {
    const Hash hash = compute_sha256(view_bytes(client_id + "/" + aggregator.node_id));
    const double uniform = __builtin_bswap32(ByteReader(hash).read_value<uint32_t>()) * 0x1p-32;
    return std::pair(aggregator.is_draining, -std::log1p(-uniform) / aggregator.weight);
  };
  std::sort(aggregators.begin(), aggregators.end(),
            [&](const auto& left, const auto& right) { return compute_rank(left) < compute_rank(right); });
  return aggregators;
}

std::shared_ptr<MappedFile> open_update(const Directory& directory, const Digest& digest) {
  if (!directory.get_file_size(format_update_name(digest))) return nullptr;
  const auto file = std::make_shared<MappedFile>(directory.get_path(format_update_name(digest)));
  return encode_hex(compute_blake3(hash_leaves(file->get_bytes(), 0, file->get_bytes().size()))) == digest
             ? file
             : nullptr;
}

}  // namespace

void Uploads::advance(int committed_round) {
  bool may_send = true;  // The oldest update has the link to itself.
  for (const PendingUpdate& update : std::vector(context_.store.get_record().updates)) {
    Transfer& transfer = transfers_[update.digest];
    if (!transfer.file) {
      transfer.file = open_update(context_.directory, update.digest);
      const bool is_small = transfer.file && transfer.file->get_bytes().size() <= kMaxUnannouncedBytes;
      transfer.step = is_small && !update.is_sent ? Step::kSend : Step::kQuery;
    }
    const std::optional<UpdateOutcome> outcome =
        transfer.file    ? advance_transfer(update, transfer, update.round <= committed_round, may_send)
        : update.is_sent ? UpdateOutcome::kStale
                         : UpdateOutcome::kDiscarded;
    may_send &= outcome || transfer.incarnation || !transfer.call;
    if (!outcome) continue;
    transfers_.erase(update.digest);
    context_.store.drop_update(update.digest, *outcome);
    const char* const names[] = {"delivered", "discarded", "stale"};
    context_.environment.report_event(
        "update_ended",
        JsonObject().add_member("round", update.round).add_member("outcome", names[int(*outcome)]));
    context_.environment.request_wake();
  }
}

std::optional<UpdateOutcome> Uploads::advance_transfer(const PendingUpdate& update, Transfer& transfer,
                                                       bool is_committed, bool may_send) {
  if (transfer.call) {
    const std::optional<Response> response = transfer.call->poll_response();
    return response ? handle_response(update, transfer, *response) : std::nullopt;
  }
  const std::vector<Aggregator>& aggregators = context_.reply.aggregators;
  if (transfer.incarnation &&
      std::none_of(aggregators.begin(), aggregators.end(),
                   [&](const Aggregator& item) { return item.incarnation == transfer.incarnation; })) {
    transfer.incarnation.reset(), transfer.step = Step::kQuery, transfer.retry_time = -INFINITY;
  }
  if (is_committed) {
    if (!update.is_sent) return UpdateOutcome::kDiscarded;
    if (transfer.step == Step::kKeep) return UpdateOutcome::kDelivered;
    transfer.step = Step::kQueryOnce;
  } else if (transfer.step == Step::kKeep || !context_.environment.is_due(transfer.retry_time) ||
             !(may_send || transfer.incarnation)) {
    return std::nullopt;
  }
  start_request(update, transfer);
  return std::nullopt;
}

void Uploads::start_request(const PendingUpdate& update, Transfer& transfer) {
  const auto aggregators =
      rank_aggregators(context_.reply.aggregators, parse_claims(context_.profile.token)["sub"].get_string());
  std::string url =
      aggregators.empty() ? context_.server_url : aggregators[transfer.server_index % aggregators.size()].url;
  for (const Aggregator& aggregator : aggregators) {
    if (aggregator.incarnation == transfer.incarnation) url = aggregator.url;
  }
  Request request;
  request.method = transfer.step == Step::kSend ? "PUT" : "GET",
  request.url = url + "/v1/uploads/" + update.digest;
  request.headers = "Fedlap-Ticket: " + update.ticket + "\n";
  if (transfer.step == Step::kSend) {
    const ByteView bytes = transfer.file->get_bytes();
    request.headers += "Upload-Length: " + std::to_string(bytes.size()) +
                       "\nUpload-Offset: " + std::to_string(transfer.offset) + "\n";
    const size_t body_bytes = std::min<size_t>(bytes.size() - transfer.offset, max_body_bytes_);
    request.body = bytes.subspan(transfer.offset, body_bytes), request.body_owner = transfer.file;
  }
  const double stall_seconds = context_.reply.stall_timeout_seconds;
  const double drain_seconds = std::min<double>(request.body.size(), kMaxBufferedBytes) /
                               std::max(context_.upload_rate.get_rate().value_or(0) / 2, kMinExpectedRate);
  context_.store.mark_update_sent(update.digest);
  transfer.call.emplace(context_.environment, context_.authorise_request(request),
                        stall_seconds + drain_seconds / 2,
                        std::min(3 * stall_seconds, kMaxHoldSeconds + stall_seconds) + drain_seconds);
}

std::optional<UpdateOutcome> Uploads::handle_response(const PendingUpdate& update, Transfer& transfer,
                                                      const Response& response) {
  Environment& environment = context_.environment;
  const double now = environment.get_time(), duration_seconds = now - transfer.call->start_time;
  const size_t sent_bytes = transfer.call->get_request().body.size();
  transfer.call.reset();
  UploadReply reply{};
  try {
    if (response.status == 200) reply = parse_upload_reply(response.body);
  } catch (const Error&) {  // Such as a proxy's page, which counts as a failure.
  }
  if (reply.status == "counted" || reply.status == "received") {
    if (sent_bytes) context_.upload_rate.add_sample(sent_bytes, duration_seconds);
    if (reply.retry_after_seconds == 0) refused_credential_digest_.clear(), refused_round_count_ = 0;
  }
  if (reply.status == "counted") return UpdateOutcome::kDelivered;
  // After round_closed, an earlier request without an answer may still have been stale.
  if (transfer.step == Step::kQueryOnce || reply.status == "stale" || reply.status == "round_closed")
    return UpdateOutcome::kStale;
  if (reply.status == "invalid") return handle_refusal(update, transfer, reply.reason);
  transfer.retry_time = now + reply.retry_after_seconds;
  transfer.incarnation.reset();
  if (reply.status == "received") {
    transfer.incarnation = reply.incarnation;
    transfer.step = reply.retry_after_seconds > 0 ? Step::kQuery : Step::kKeep;
    return std::nullopt;
  }
  if (reply.status == "partial" && reply.retry_after_seconds > 0) {
    transfer.step = Step::kQuery;
    return std::nullopt;
  }
  if (response.status == 413 && sent_bytes > kMinLimitedBodyBytes) {
    max_body_bytes_ = (sent_bytes + 1) / 2;
    return std::nullopt;
  }
  const bool is_body_stored = sent_bytes == max_body_bytes_ && reply.offset >= transfer.offset + sent_bytes;
  if (reply.status == "partial" && reply.offset < transfer.file->get_bytes().size() &&
      (transfer.step == Step::kQuery || is_body_stored)) {
    if (reply.offset > transfer.offset) transfer.failure_count = 0;
    transfer.offset = reply.offset, transfer.step = Step::kSend;
    return std::nullopt;
  }
  // A broken connection gets a second attempt at the same aggregator, which holds a part.
  const bool is_broken = response.status == 0 && duration_seconds < context_.reply.stall_timeout_seconds;
  if (++transfer.failure_count > 1 || !is_broken) ++transfer.server_index;
  const double delay_seconds =
      compute_backoff(transfer.failure_count, 0.05, context_.reply.stall_timeout_seconds / 2);
  transfer.step = Step::kQuery, transfer.retry_time = now + delay_seconds * environment.draw_jitter();
  return std::nullopt;
}

std::optional<UpdateOutcome> Uploads::handle_refusal(const PendingUpdate& update, Transfer& transfer,
                                                     const std::string& reason) {
  context_.environment.report_warning("the update of round " + std::to_string(update.round) +
                                      " is refused: " + reason);
  if (reason != "envelope") {
    is_budget_refused |= reason == "budget";
    should_verify_model |= reason != "budget" && reason != "repeated";
    return UpdateOutcome::kDiscarded;
  }
  if (update.credential_digest != hash_credential()) {
    repeatable_rounds.insert(update.round);
    return UpdateOutcome::kDiscarded;
  }
  // The key holders' clock may be wrong, so the update is sent again. Each new round would cost budget.
  const double now = context_.environment.get_time(), stall_seconds = context_.reply.stall_timeout_seconds;
  if (std::exchange(refused_round_, update.round) != update.round) {
    next_round_time_ = now + compute_backoff(++refused_round_count_, 6 * stall_seconds, 3600);
    should_renew_credential = true;
  }
  refused_credential_digest_ = update.credential_digest;
  transfer.incarnation.reset(), transfer.offset = 0, transfer.step = Step::kSend,
                                transfer.retry_time = now + 3 * stall_seconds;
  return std::nullopt;
}

void Uploads::cancel_requests() {
  transfers_.clear();
}

bool Uploads::is_idle() const {
  const std::vector<PendingUpdate>& updates = context_.store.get_record().updates;
  return std::all_of(updates.begin(), updates.end(), [&](const PendingUpdate& update) {
    const auto transfer = transfers_.find(update.digest);
    return transfer != transfers_.end() && transfer->second.step == Step::kKeep;
  });
}

bool Uploads::permits_round(int committed_round) const {
  const std::vector<PendingUpdate>& updates = context_.store.get_record().updates;
  return (updates.empty() || updates[0].round > committed_round) &&
         (!is_credential_refused() || context_.environment.is_due(next_round_time_));
}

bool Uploads::is_credential_refused() const {
  return !refused_credential_digest_.empty() && refused_credential_digest_ == hash_credential();
}

}  // namespace fedlap::sdk
