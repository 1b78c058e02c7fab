#include "protocol/credential.h"

#include <algorithm>

#include "common/base64.h"

namespace fedlap::sdk {

JsonView parse_claims(std::string_view token) {
  check_input(std::count(token.begin(), token.end(), '.') == 2, "a token or credential is not a JWT");
  const std::string_view claims = token.substr(0, token.rfind('.')).substr(token.find('.') + 1);
  return JsonView::parse_text(view_text(decode_base64(claims, "the claims part of a token or credential")),
                              "claims");
}

int choose_evaluation_set(std::string_view credential, const Digest& descriptor_digest, int set_count) {
  const JsonView claims = parse_claims(credential);
  std::string key = claims["set_key"].get_string_or();
  if (key.empty()) key = claims["jti"].get_string();
  const Hash hash = compute_hmac_sha256(view_bytes(key), view_bytes(descriptor_digest));
  return ByteReader(hash).read_value<uint32_t>() % set_count;
}

}  // namespace fedlap::sdk
