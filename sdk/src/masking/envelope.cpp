#include "masking/envelope.h"

#include <openssl/curve25519.h>
#include <openssl/hpke.h>

namespace fedlap::sdk {

bool is_envelope_key_certified(const JobDescriptor& job, ByteView identity_key) {
  const std::string text =
      "fedlap envelope key 1 " + job.job_id + " " + encode_hex(job.masking->envelope_key);
  return identity_key.size() == ED25519_PUBLIC_KEY_LEN &&
         ED25519_verify(view_bytes(text).data(), text.size(), job.masking->envelope_key_signature.data(),
                        identity_key.data());
}

Bytes seal_envelope(const JobDescriptor& job, ByteView header, const Seed& mask_seed,
                    const std::string& credential, const Seed& set_digest) {
  constexpr size_t kPlaintextSizeBytes = 720;
  const auto needs_no_escape = [](char character) {
    return character > '"' && character <= 'z' && character != '\\';
  };
  std::string plaintext = R"({"mask_seed":")" + encode_hex(mask_seed) + R"(","credential":")" + credential +
                          R"(","set_digest":")" + encode_hex(set_digest) + R"("})";
  check_input(plaintext.size() <= kPlaintextSizeBytes &&
                  std::all_of(credential.begin(), credential.end(), needs_no_escape),
              "the credential is not a JWT that fits into an envelope");
  plaintext.resize(kPlaintextSizeBytes, ' ');
  std::string info = "fedlap envelope 1";
  info.append(view_text(decode_hex(job.digest))).append(view_text(header));

  const Bytes& public_key = job.masking->envelope_key;
  Bytes envelope(kEnvelopeSizeBytes);
  bssl::ScopedEVP_HPKE_CTX context;
  size_t key_size_bytes, ciphertext_size_bytes;
  check_input(
      EVP_HPKE_CTX_setup_sender(context.get(), envelope.data(), &key_size_bytes, envelope.size(),
                                EVP_hpke_x25519_hkdf_sha256(), EVP_hpke_hkdf_sha256(), EVP_hpke_aes_128_gcm(),
                                public_key.data(), public_key.size(), view_bytes(info).data(), info.size()) &&
          EVP_HPKE_CTX_seal(context.get(), &envelope[key_size_bytes], &ciphertext_size_bytes,
                            envelope.size() - key_size_bytes, view_bytes(plaintext).data(), plaintext.size(),
                            nullptr, 0),
      "the job's envelope key is not a valid X25519 key");
  return envelope;
}

}  // namespace fedlap::sdk
