#include "protocol/credential.h"

#include <openssl/base64.h>

#include <algorithm>

namespace fedlap::sdk {

JsonView parse_claims(std::string_view token) {
  check_input(std::count(token.begin(), token.end(), '.') == 2, "a token or credential is not a JWT");
  std::string text(token.begin() + token.find('.') + 1, token.begin() + token.rfind('.'));
  std::replace(text.begin(), text.end(), '-', '+');
  std::replace(text.begin(), text.end(), '_', '/');
  text.append(-text.size() % 4, '=');
  Bytes claims(text.size());
  size_t size_bytes;
  check_input(
      EVP_DecodeBase64(claims.data(), &size_bytes, claims.size(), view_bytes(text).data(), text.size()),
      "the claims of a token or credential are not base64url");
  return JsonView::parse_text(view_text({claims.data(), size_bytes}), "claims");
}

int choose_evaluation_set(std::string_view credential, const Digest& descriptor_digest, int set_count) {
  const JsonView claims = parse_claims(credential);
  std::string key = claims["set_key"].get_string_or();
  if (key.empty()) key = claims["jti"].get_string();
  const Hash hash = compute_hmac_sha256(view_bytes(key), view_bytes(descriptor_digest));
  return ByteReader(hash).read_value<uint32_t>() % set_count;
}

}  // namespace fedlap::sdk
