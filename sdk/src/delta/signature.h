// The signature of an exported file. See src/fedlap/model/README.md.
#pragma once

#include "crypto/hash.h"

namespace fedlap::sdk {

// Throws unless a coordinator of one of authorities_pem has rebuilt the file, and has signed both digests
// with a certificate that had not expired at received_unix_seconds.
void verify_file_signature(std::string_view signature, const Digest& manifest_digest,
                           const Digest& file_digest, std::string_view authorities_pem,
                           int64_t received_unix_seconds);

}  // namespace fedlap::sdk
