// The claims of a token or a credential. The servers verify their signatures.
#pragma once

#include "common/json.h"
#include "crypto/hash.h"

namespace fedlap::sdk {

JsonView parse_claims(std::string_view token);

// Returns the index of the evaluation set in which the client reports its statistics.
int choose_evaluation_set(std::string_view credential, const Digest& descriptor_digest, int set_count);

}  // namespace fedlap::sdk
