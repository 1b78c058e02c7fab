#include "delta/signature.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "common/base64.h"
#include "protocol/credential.h"

namespace fedlap::sdk {
namespace {

constexpr const char* kDocumentSigningUsage = "1.3.6.1.5.5.7.3.36";

void check_signature(bool is_valid, const char* cause) {
  if (!is_valid) throw_error(ErrorCode::kIntegrity, "the delta's signature ", cause);
}

bssl::UniquePtr<X509> parse_certificate(const JsonView& text) {
  const Bytes bytes = decode_base64(text.get_string(), "a certificate of the signature");
  const uint8_t* position = bytes.data();
  bssl::UniquePtr<X509> certificate(d2i_X509(nullptr, &position, bytes.size()));
  check_signature(certificate != nullptr, "has an invalid certificate");
  return certificate;
}

bool is_issued_by_authority(X509* certificate, std::string_view authorities_pem) {
  const bssl::UniquePtr<BIO> input(BIO_new_mem_buf(authorities_pem.data(), authorities_pem.size()));
  bool has_authority = false;
  while (const bssl::UniquePtr<X509> authority{
      input ? PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr) : nullptr}) {
    has_authority = true;
    const bssl::UniquePtr<EVP_PKEY> key(X509_get_pubkey(authority.get()));
    if (key && X509_verify(certificate, key.get()) == 1) return true;
  }
  check_input(has_authority, "authorities has no certificate in PEM format");
  return false;
}

bool may_sign_documents(X509* certificate) {
  const bssl::UniquePtr<EXTENDED_KEY_USAGE> usages(
      static_cast<EXTENDED_KEY_USAGE*>(X509_get_ext_d2i(certificate, NID_ext_key_usage, nullptr, nullptr)));
  const bssl::UniquePtr<ASN1_OBJECT> expected(OBJ_txt2obj(kDocumentSigningUsage, 1));
  for (size_t index = 0; usages && expected && index < sk_ASN1_OBJECT_num(usages.get()); ++index) {
    if (OBJ_cmp(sk_ASN1_OBJECT_value(usages.get(), index), expected.get()) == 0) return true;
  }
  return false;
}

// X509_cmp_time returns 1 if the certificate's time is later, -1 if it is not, and 0 if it is invalid.
bool is_later(const ASN1_TIME* certificate_time, time_t unix_seconds) {
  const int order = X509_cmp_time(certificate_time, &unix_seconds);
  check_signature(order != 0, "has a date that cannot be compared");
  return order > 0;
}

}  // namespace

void verify_file_signature(std::string_view signature, const Digest& manifest_digest,
                           const Digest& file_digest, std::string_view authorities_pem,
                           int64_t received_unix_seconds) {
  const JsonView claims = parse_claims(signature);
  const JsonView header = JsonView::parse_text(
      view_text(decode_base64(signature.substr(0, signature.find('.')), "the signature's header")),
      "signature");
  const std::vector<JsonView> chain = header["x5c"].list_items();
  check_signature(header["alg"].get_string() == "EdDSA" && chain.size() == 2,
                  "is not EdDSA with two certificates");
  const bssl::UniquePtr<X509> certificate = parse_certificate(chain[0]);
  check_signature(is_issued_by_authority(certificate.get(), authorities_pem),
                  "is not from a trusted authority");
  check_signature(may_sign_documents(certificate.get()), "has a certificate that may not sign documents");

  const bssl::UniquePtr<EVP_PKEY> key(X509_get_pubkey(certificate.get()));
  const ByteView message = view_bytes(signature.substr(0, signature.rfind('.')));
  const Bytes value = decode_base64(signature.substr(message.size() + 1), "the signature");
  bssl::ScopedEVP_MD_CTX context;
  check_signature(
      key && EVP_PKEY_id(key.get()) == EVP_PKEY_ED25519 &&
          EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
          EVP_DigestVerify(context.get(), value.data(), value.size(), message.data(), message.size()) == 1,
      "is invalid");

  const Digest expected = compute_digest(view_bytes("file " + manifest_digest + " " + file_digest));
  check_signature(
      claims["aud"].get_string() == "fedlap-manifest" && claims["manifest_digest"].get_string() == expected,
      "is for other content");
  check_signature(claims["is_file_rebuilt"].get_boolean_or(false),
                  "is from a coordinator that did not rebuild the file");
  const int64_t signed_unix_seconds = claims["iat"].get_integer();
  const ASN1_TIME *start = X509_get0_notBefore(certificate.get()),
                  *end = X509_get0_notAfter(certificate.get());
  check_signature(!is_later(start, signed_unix_seconds) && is_later(end, signed_unix_seconds - 1),
                  "is dated outside the validity of its certificate");
  check_signature(is_later(end, received_unix_seconds - 1),
                  "has a certificate that had expired when the delta was received");
}

}  // namespace fedlap::sdk
