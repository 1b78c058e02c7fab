#include "client/enroller.h"

#include <cfloat>

#include "protocol/credential.h"

namespace fedlap::sdk {
namespace {

const std::string kFileName = "issued-profile";
constexpr double kTimeoutSeconds = 30, kMinIntervalSeconds = 60;

Profile parse_servers(const JsonView& section) {
  Profile profile{};
  for (const JsonView& url : section["coordinator_urls"].list_items())
    profile.coordinator_urls.push_back(parse_url(url));
  check_input(!profile.coordinator_urls.empty(), section["coordinator_urls"].get_path(), " is empty");
  profile.ca_certificates = section["ca_certificate"].get_string();
  return profile;
}

std::string get_subject(const std::string& token) {
  return parse_claims(token)["sub"].get_string();
}

}  // namespace

Profile parse_profile(const JsonView& section) {
  Profile profile = parse_servers(section);
  profile.token = parse_header_value(section["token"]), profile.policy = parse_policy(section["privacy"]);
  get_subject(profile.token), get_subject(profile.policy.credential);
  return profile;
}

Enroller::Enroller(Context& context, const JsonView& bootstrap)
    : context_(context), limits_(parse_servers(bootstrap["operator"])) {
  limits_.policy = parse_policy(bootstrap["key_holders"]["policy"]);
  std::string source;
  for (const auto& [party, scope] : {std::pair{"key_holders", "credential"}, {"operator", "token"}}) {
    const Issuer issuer{parse_url(bootstrap[party]["issuer"]["url"]),
                        bootstrap[party]["issuer"]["ca_certificate"].get_string(),
                        {}};
    if (issuers_.empty() || issuers_[0].url != issuer.url ||
        issuers_[0].ca_certificates != issuer.ca_certificates)
      issuers_.push_back(issuer);
    issuers_.back().scopes.push_back(scope);
    source += issuer.url + "\n" + issuer.ca_certificates + "\n";
  }
  source_digest_ = compute_digest(view_bytes(source));
  try {
    const JsonView stored = JsonView::parse_text(
        view_text(context.directory.read_checked_file(kFileName).value_or(Bytes())), kFileName);
    check_input(stored["source_digest"].get_hex() == source_digest_,
                "the stored profile is from other issuers");
    adopt_replies({stored["key_holders"].get_string(), stored["operator"].get_string()},
                  stored["received_unix_time"].get_number(0, DBL_MAX));
  } catch (const Error&) {  // The client enrols again.
  }
}

// The first reply is from the key holders' issuer, and the last from the operator's.
void Enroller::adopt_replies(const std::vector<std::string>& replies, double received_unix_time) {
  const JsonView first = JsonView::parse_text(replies.front(), "enrolment"),
                 last = JsonView::parse_text(replies.back(), "enrolment");
  Profile profile = limits_;
  profile.token = parse_header_value(last["token"]),
  profile.policy = restrict_policy(parse_policy(first["privacy"]), limits_.policy);
  check_input(get_subject(profile.token) == get_subject(profile.policy.credential),
              "the issuers give the device different ids");
  const double lifetime_seconds =
      std::min(first["lifetime_seconds"].get_number(1, 1e8), last["lifetime_seconds"].get_number(1, 1e8));
  received_unix_time_ = received_unix_time, renewal_unix_time_ = received_unix_time + lifetime_seconds / 2;
  context_.profile = std::move(profile);
}

void Enroller::request_renewal() {
  renewal_unix_time_ = std::min(renewal_unix_time_, received_unix_time_ + kMinIntervalSeconds);
}

bool Enroller::advance() {
  Environment& environment = context_.environment;
  try {
    if (has_finished(attestation_)) send_attestation(attestation_.get());
    if (const std::optional<Response> response = call_ ? call_->poll_response() : std::nullopt)
      return handle_response(*response);
  } catch (const Error& error) {
    cancel_request();
    retry_time_ =
        environment.get_time() + compute_backoff(++failure_count_, 1, 600) * environment.draw_jitter();
    if (error.code == ErrorCode::kRefused && context_.profile.token.empty()) throw;
    environment.report_warning(std::string("the enrolment has failed: ") + error.what());
  }
  const double unix_time = environment.get_unix_time();
  if (!is_running() && (unix_time >= renewal_unix_time_ || unix_time < received_unix_time_) &&
      environment.is_due(retry_time_)) {
    challenge_.clear();
    send_request("/issuer/v1/challenges", {});
  }
  return false;
}

void Enroller::send_request(const char* path, const JsonObject& body) {
  const Issuer& issuer = issuers_[replies_.size()];
  Request request = create_json_request(issuer.url + path, body.get_text());
  request.ca_certificates = issuer.ca_certificates,
  request.trusts_system_authorities = issuer.ca_certificates.empty();
  call_.emplace(context_.environment, request, kTimeoutSeconds, kTimeoutSeconds);
}

void Enroller::send_attestation(const std::string& attestation_json) {
  const JsonView attestation = JsonView::parse_text(attestation_json, "attestation");
  JsonObject body;
  body.add_member("challenge", challenge_).add_member("scopes", issuers_[replies_.size()].scopes);
  for (const char* key : {"certificate_chain", "signature", "attestation_token"})
    body.add_member(key, attestation[key].get_string_or());
  if (replies_.empty()) body.add_member("previous_credential", context_.profile.policy.credential);
  send_request("/issuer/v1/enrolments", body);
}

bool Enroller::handle_response(const Response& response) {
  Environment& environment = context_.environment;
  call_.reset();
  if (response.status != 200) {
    const ErrorReply error = parse_error_reply(response.body);
    const bool is_refused = !error.code.empty() && response.status >= 400 && response.status <= 403;
    throw_error(is_refused ? ErrorCode::kRefused : ErrorCode::kInvalidInput,
                "the issuer answered with status ", response.status, ": ",
                response.status ? error.message : response.body);
  }
  if (challenge_.empty()) {
    const Issuer& issuer = issuers_[replies_.size()];
    challenge_ = JsonView::parse_text(response.body, "reply")["challenge"].get_hex();
    const std::string scopes = issuer.scopes.size() > 1 ? "credential,token" : issuer.scopes[0];
    worker_ = environment.create_worker();  // An abandoned attestation may still block the previous one.
    attestation_ = worker_->start_task(
        [&environment, statement = "fedlap enrolment 1\n" + scopes + "\n" + issuer.url + "\n" + challenge_] {
          return environment.request_attestation(statement);
        });
    return false;
  }
  replies_.push_back(response.body);
  if (replies_.size() < issuers_.size()) return false;
  const std::vector<std::string> replies = std::exchange(replies_, {});
  adopt_replies(replies, environment.get_unix_time());
  failure_count_ = 0;
  environment.report_event("enrolled",
                           JsonObject().add_member("client_id", get_subject(context_.profile.token)));
  try {
    context_.directory.write_checked_file(
        kFileName, view_bytes(JsonObject()
                                  .add_member("source_digest", source_digest_)
                                  .add_member("key_holders", replies.front())
                                  .add_member("operator", replies.back())
                                  .add_member("received_unix_time", received_unix_time_)
                                  .get_text()));
  } catch (const Error& error) {
    environment.report_warning(std::string("the next start needs the issuer: ") + error.what());
  }
  return true;
}

}  // namespace fedlap::sdk
