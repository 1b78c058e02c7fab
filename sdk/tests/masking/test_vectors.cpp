#include <cmath>

#include "codec/stripes.h"
#include "masking/encoder.h"
#include "masking/envelope.h"
#include "masking/prover.h"
#include "masking/test_job.h"
#include "protocol/credential.h"
#include "protocol/evaluation.h"

namespace fedlap::sdk {
namespace {

std::optional<double> parse_optional_number(const JsonView& value) {
  if (value.is_null()) return std::nullopt;
  return value.is_string() ? std::stod(value.get_string()) : value.get_number(-INFINITY, INFINITY);
}

StatisticsWords encode_vector_statistics(const JobDescriptor& job, const JsonView& vector) {
  std::vector<std::optional<double>> values;
  for (const JsonView& item : vector["statistics"].list_items())
    values.push_back(parse_optional_number(item));
  std::array<double, kStatisticsFieldCount> uniforms{};
  size_t index = 0;
  for (const JsonView& item : vector["uniforms"].list_items()) uniforms.at(index++) = item.get_number(0, 1);
  return encode_statistics(job, {values[0], values[1], *values[2], *values[3], *values[4]}, uniforms);
}

JobDescriptor create_vector_job(const JsonView& vector, const JsonView& sizes) {
  JobDescriptor job = create_job(
      sizes["parameter_count"].get_integer_or(1), sizes["ring_bits"].get_integer_or(16),
      vector["clip_level"].get_number_or(1, 0, 1e9), vector["has_guarantee"].get_boolean_or(false));
  job.masking->max_level = vector["max_level"].get_integer();
  return job;
}

Seed parse_seed(const JsonView& hex) {
  return truncate_to_seed(decode_hex(hex.get_hex(16)));
}

TEST_CASE("each step of the encoder gives the bytes of the golden updates") {
  for (const JsonView& vector : list_cases(load_vectors("masked.json")["updates"])) {
    CAPTURE(vector["name"].get_string());
    const JsonView fields = vector["header"], content = vector["content"];
    const JobDescriptor job = create_vector_job(vector, fields);
    const UpdateHeader header{int(fields["round"].get_integer()), int(fields["stripe_count"].get_integer()),
                              int(fields["time_share"].get_integer()),
                              uint32_t(fields["norm_factor"].get_integer()), fields["base_digest"].get_hex()};
    const int ring_bits = job.masking->ring_bits, set_index = vector["set_index"].get_integer();
    const size_t parameter_count = job.blocks[0].parameter_count;

    std::vector<uint32_t> words(kFirstValueWord);
    for (size_t index = 0; index < kSaltWordCount; ++index)
      words[kFirstSaltWord + kSaltWordCount * set_index + index] = 500 * index - 2000;
    const StatisticsWords statistics = encode_vector_statistics(job, vector);
    std::copy(statistics.begin(), statistics.end(),
              &words[kFirstStatisticsWord + statistics.size() * set_index]);
    const int level_factor = vector["level_factor"].get_integer();
    for (const size_t index : list_upload_indexes(parameter_count, header.stripe_count)) {
      words.push_back(index < parameter_count ? (int(7 * index % 11) - 5) * level_factor : 0);
    }
    const Seed mask_seed = parse_seed(content["mask_seed"]);
    add_mask(mask_seed, ring_bits, words);
    CHECK(encode_hex(compute_set_digest(words, ring_bits, set_index)) == content["set_digest"].get_string());

    Bytes update(compute_update_size(job, header.round, header.stripe_count));
    const size_t proof_offset = update.size() - kProofSizeBytes;
    pack_words(words, ring_bits, Span<uint8_t>(update).subspan(kPrefixSizeBytes));
    const Bytes header_bytes =
        encode_header(job, header, compute_blake3(hash_leaves(update, kPrefixSizeBytes, proof_offset)));
    const Bytes prefix = decode_hex(vector["prefix"].get_string());
    CHECK(encode_hex(header_bytes) == encode_hex({prefix.data(), kHeaderSizeBytes}));

    // The ephemeral key is random, so the envelopes are compared after their decryption.
    Bytes own_prefix = header_bytes;
    const Bytes envelope = seal_envelope(job, header_bytes, mask_seed, content["credential"].get_string(),
                                         parse_seed(content["set_digest"]));
    own_prefix.insert(own_prefix.end(), envelope.begin(), envelope.end());
    CHECK(open_envelope(job, own_prefix) == open_envelope(job, prefix));

    const NormLimits limits =
        compute_limits(*job.masking, parameter_count, header.stripe_count, header.norm_factor);
    const Bytes proof =
        create_proof(limits, ring_bits, prefix, words, mask_seed, parse_seed(vector["proof_seed"])).value();
    REQUIRE(proof.size() == kProofSizeBytes);
    CHECK(compute_digest(proof) == vector["results"]["proof_sha256"].get_hex());
    std::copy(prefix.begin(), prefix.end(), update.begin());
    std::copy(proof.begin(), proof.end(), &update[proof_offset]);
    CHECK(encode_hex(compute_blake3(hash_leaves(update, 0, update.size()))) ==
          vector["results"]["digest"].get_hex());
    if (!vector["payload"].is_null()) CHECK(encode_hex(update) == vector["payload"].get_string());

    for (const size_t index : {kFirstStatisticsWord, kFirstValueWord}) {
      words[index] += 1u << (ring_bits - 1);
      CHECK(!create_proof(limits, ring_bits, prefix, words, mask_seed, {}));
      words[index] -= 1u << (ring_bits - 1);
    }
  }
}

TEST_CASE("the limits are those of the golden vectors") {
  for (const JsonView& vector : list_cases(load_vectors("masked.json")["limits"])) {
    CAPTURE(vector.get_path());
    const Masking masking = *create_vector_job(vector, vector).masking;
    const NormLimits limits =
        compute_limits(masking, vector["parameter_count"].get_integer(), vector["stripe_count"].get_integer(),
                       vector["norm_factor"].get_integer());
    const JsonView results = vector["results"];
    CHECK(limits.norm == results["max_norm"].get_integer());
    CHECK(limits.bucket_deviation == results["bucket_deviation"].get_integer());
    for (const int part : {0, 1}) {
      CHECK(list_circuit_limits(limits, masking.ring_bits)[part] ==
            results["circuit_limits"].list_items()[part].get_integer(0, INT64_MAX));
    }
    if (masking.clip_level <= 1024 && masking.max_level <= 8 * masking.clip_level) {
      CHECK(is_ring_large_enough(masking, limits) == results["is_accepted"].get_boolean());
    }
  }
}

TEST_CASE("the tree hashes are those of the golden vectors") {
  for (const JsonView& vector : list_cases(load_vectors("masked.json")["hashes"])) {
    Bytes update(vector["size_bytes"].get_integer());
    for (size_t index = 0; index < update.size(); ++index) update[index] = index % 251;
    const size_t stop = update.size() - std::min(update.size(), kProofSizeBytes);
    CHECK(encode_hex(compute_blake3(hash_leaves(update, 0, update.size()))) == vector["digest"].get_hex());
    CHECK(encode_hex(compute_blake3(hash_leaves(update, kPrefixSizeBytes, stop))) ==
          vector["commitment"].get_hex());
  }
}

TEST_CASE("the statistics are those of the golden vectors and of the Python client") {
  for (const JsonView& file :
       {load_vectors("masked.json"), load_json_file(get_fixture_path("masking/statistics.json"))}) {
    for (const JsonView& vector : list_cases(file["statistics"])) {
      CAPTURE(vector.get_path());
      JobDescriptor job = create_vector_job(vector, vector);
      if (vector["is_comparison"].get_boolean_or(false)) job.comparison.emplace();
      const StatisticsWords words = encode_vector_statistics(job, vector);
      std::vector<int32_t> expected;
      for (const JsonView& word : vector["words"].list_items())
        expected.push_back(word.get_integer(INT32_MIN));
      CHECK(std::vector(words.begin(), words.end()) == expected);
    }
  }
}

TEST_CASE("evaluations are in the rounds of the Python client") {
  for (const JsonView& vector : list_cases(load_json_file(get_fixture_path("masking/evaluations.json")))) {
    CAPTURE(vector.get_path());
    const JobDescriptor job = parse_descriptor(vector["descriptor"].get_string());
    int round = 0, error_count = 0;
    for (const JsonView& expected : list_cases(vector["reported"])) {
      const auto reported = find_reported_evaluation(job, ++round);
      error_count +=
          find_measured_evaluation(job, round).has_value() != (expected["round"].get_integer_or(0) == round);
      error_count += reported
                         ? reported->round != expected["round"].get_integer() ||
                               reported->reference_version != expected["reference_version"].get_integer() ||
                               reported->clip_nats != doctest::Approx(expected["clip"].get_number(0, 100))
                         : !expected.is_null();
    }
    CHECK(error_count == 0);
  }
}

TEST_CASE("a credential selects the evaluation set of the golden vectors and its parser survives fuzzing") {
  const JsonView vectors = load_vectors("masked.json");
  const Digest digest = vectors["descriptor_digest"].get_hex();
  for (const JsonView& vector : list_cases(vectors["sets"])) {
    const std::string& credential = vector["credential"].get_string();
    CHECK(choose_evaluation_set(credential, digest, 3) == vector["set_index"].get_integer());
    fuzz_parser(view_bytes(credential), 500,
                [&](ByteView input) { choose_evaluation_set(view_text(input), digest, 3); });
  }
}

}  // namespace
}  // namespace fedlap::sdk
