// The part of an update that only the key holders can read. See docs/formats.md, "Envelope".
#pragma once

#include "crypto/keystream.h"
#include "protocol/descriptor.h"

namespace fedlap::sdk {

constexpr size_t kEnvelopeSizeBytes = 768;

// Returns whether the Ed25519 key identity_key has signed the envelope key of `job`.
bool is_envelope_key_certified(const JobDescriptor& job, ByteView identity_key);

Bytes seal_envelope(const JobDescriptor& job, ByteView header, const Seed& mask_seed,
                    const std::string& credential, const Seed& set_digest);

}  // namespace fedlap::sdk
