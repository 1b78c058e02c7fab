#include "masking/encoder.h"

#include <cmath>

#include "codec/stripes.h"
#include "masking/envelope.h"
#include "masking/prover.h"
#include "masking/quantiser.h"
#include "protocol/credential.h"

namespace fedlap::sdk {
namespace {

template <class Value>
void append_value(Bytes& bytes, const Value& value) {
  bytes.resize(bytes.size() + sizeof value);
  std::memcpy(&bytes[bytes.size() - sizeof value], &value, sizeof value);
}

size_t get_parameter_count(const JobDescriptor& job, int round) {
  return job.blocks[job.get_block(round)].parameter_count;
}

bool is_finite(Span<const float> values) {
  uint32_t carries = 0;  // An exponent of all ones carries into the sign bit.
  for (const float value : values) carries |= (cast_bits<uint32_t>(value) & 0x7F800000) + 0x800000;
  return carries >> 31 == 0;
}

StatisticsWords round_statistics(const JobDescriptor& job, const Statistics& statistics) {
  Keystream keystream(draw_seed());
  std::array<double, kStatisticsFieldCount> uniforms;
  for (double& uniform : uniforms) uniform = keystream.read_value<uint32_t>() * 0x1p-32;
  return encode_statistics(job, statistics, uniforms);
}

std::optional<EncodedUpdate> try_encode_update(const JobDescriptor& job, const UpdateHeader& header,
                                               Span<const float> delta, const StatisticsWords& statistics,
                                               const std::string& credential) {
  const Masking& masking = *job.masking;
  const size_t parameter_count = get_parameter_count(job, header.round);
  const NormLimits limits = compute_limits(masking, parameter_count, header.stripe_count, header.norm_factor);
  const int set_index = choose_evaluation_set(credential, job.digest, masking.evaluation_set_count);
  std::vector<uint32_t> words(kFirstValueWord + count_padded_values(parameter_count, header.stripe_count));
  Keystream(draw_seed())
      .read_bytes(&words[kFirstSaltWord + set_index * kSaltWordCount], kSaltWordCount * sizeof words[0]);
  std::copy(statistics.begin(), statistics.end(),
            &words[kFirstStatisticsWord + set_index * kStatisticsWordCount]);
  if (!delta.empty()) {
    quantise_delta(delta, parameter_count, masking.max_stripes, header.stripe_count,
                   {masking.max_level, limits.norm, masking.guarantee ? INFINITY : 1 / masking.scale},
                   Span<uint32_t>(words).subspan(kFirstValueWord));
  }
  const Seed mask_seed = draw_seed();
  add_mask(mask_seed, masking.ring_bits, words);

  Bytes bytes(compute_update_size(job, header.round, header.stripe_count));
  const size_t proof_offset = bytes.size() - kProofSizeBytes;
  pack_words(words, masking.ring_bits, Span<uint8_t>(bytes).subspan(kPrefixSizeBytes));
  const Bytes word_hashes = hash_leaves(bytes, kPrefixSizeBytes, proof_offset);
  Bytes prefix = encode_header(job, header, compute_blake3(word_hashes));
  const Bytes envelope = seal_envelope(job, prefix, mask_seed, credential,
                                       compute_set_digest(words, masking.ring_bits, set_index));
  prefix.insert(prefix.end(), envelope.begin(), envelope.end());
  const std::optional<Bytes> proof =
      create_proof(limits, masking.ring_bits, prefix, words, mask_seed, draw_seed());
  if (!proof) return std::nullopt;
  std::copy(prefix.begin(), prefix.end(), bytes.begin());
  std::copy(proof->begin(), proof->end(), &bytes[proof_offset]);

  Bytes hashes = hash_leaves(bytes, 0, kPrefixSizeBytes);
  for (const Bytes& part : {word_hashes, hash_leaves(bytes, proof_offset, bytes.size())}) {
    hashes.insert(hashes.end(), part.begin(), part.end());
  }
  return EncodedUpdate{std::move(bytes), encode_hex(compute_blake3(hashes))};
}

}  // namespace

size_t compute_update_size(const JobDescriptor& job, int round, int stripe_count) {
  const size_t word_count =
      kFirstValueWord + count_padded_values(get_parameter_count(job, round), stripe_count);
  return kPrefixSizeBytes + word_count / 8 * job.masking->ring_bits + kProofSizeBytes;
}

EncodedUpdate encode_update(const JobDescriptor& job, const UpdateHeader& header, Span<const float> delta,
                            Statistics statistics, const std::string& credential) {
  const Masking& masking = *job.masking;
  check_input(header.stripe_count >= masking.min_stripes && header.stripe_count <= masking.max_stripes &&
                  header.norm_factor <= kFullNormFactor && header.time_share >= 1 && header.time_share <= 16,
              "an update's stripe_count, norm_factor or time_share is out of range");
  const size_t value_count = count_values(get_parameter_count(job, header.round), masking.max_stripes);
  check_input(delta.empty() || delta.size() == value_count, "a delta has ", delta.size(),
              " values, expected ", value_count);
  if (!is_finite(delta)) statistics.training_loss = NAN;
  if (!std::isfinite(statistics.training_loss.value_or(0))) delta = {};
  auto update = try_encode_update(job, header, delta, round_statistics(job, statistics), credential);
  if (!update) update = try_encode_update(job, header, {}, {}, credential);
  check_input(update.has_value(), "the job's limits permit no update");
  return std::move(*update);
}

Bytes encode_header(const JobDescriptor& job, const UpdateHeader& header, const Hash& commitment) {
  Bytes bytes{'F', 'L', 'U', 'P', kJobFormat, uint8_t(job.masking->ring_bits)};
  append_value<uint16_t>(bytes, header.stripe_count);
  append_value<uint32_t>(bytes, get_parameter_count(job, header.round));
  append_value<uint32_t>(bytes, header.time_share);
  append_value<uint32_t>(bytes, header.round);
  append_value<uint32_t>(bytes, header.norm_factor);
  append_value(bytes, ByteReader(decode_hex(header.base_digest)).read_value<Hash>());
  append_value(bytes, commitment);
  return bytes;
}

void add_mask(const Seed& mask_seed, int ring_bits, Span<uint32_t> words) {
  MaskReader reader(mask_seed, ring_bits);
  while (!words.empty()) {
    const Span<const uint32_t> mask = reader.read_words(std::min(words.size(), kRowSize));
    std::transform(mask.begin(), mask.end(), words.begin(), words.begin(), std::plus());
    words = words.subspan(mask.size());
  }
}

Seed compute_set_digest(Span<const uint32_t> masked_words, int ring_bits, int set_index) {
  Bytes bytes;
  for (const auto& [first, count] :
       {std::pair{kFirstSaltWord, kSaltWordCount}, {kFirstStatisticsWord, kStatisticsWordCount}}) {
    for (const uint32_t word : masked_words.subspan(first + set_index * count, count)) {
      append_value(bytes, word & UINT32_MAX >> (32 - ring_bits));
    }
  }
  return truncate_to_seed(compute_sha256(bytes));
}

}  // namespace fedlap::sdk
