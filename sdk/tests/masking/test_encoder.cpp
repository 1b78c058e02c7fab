#include <cmath>
#include <random>
#include <utility>

#include "masking/encoder.h"
#include "masking/prover.h"
#include "masking/test_job.h"

namespace fedlap::sdk {
namespace {

constexpr size_t kParameterCount = 301002;  // Its last run is short, and is in stripe 19.
static_assert(get_stripe(kParameterCount / kRunSize) < 30);

const std::string& get_credential() {
  static const std::string credential =
      load_vectors("masked.json")["sets"].list_items()[0]["credential"].get_string();
  return credential;
}

// Returns the unmasked words, after checking the digests and the proof against the update's other parts.
std::vector<int> decode_update(const JobDescriptor& job, const UpdateHeader& header,
                               const EncodedUpdate& update) {
  const ByteView bytes = update.bytes;
  const int ring_bits = job.masking->ring_bits;
  REQUIRE(bytes.size() == compute_update_size(job, header.round, header.stripe_count));
  const size_t proof_offset = bytes.size() - kProofSizeBytes;
  CHECK(update.digest == encode_hex(compute_blake3(hash_leaves(bytes, 0, bytes.size()))));
  CHECK(encode_hex(bytes.subspan(0, kHeaderSizeBytes)) ==
        encode_hex(
            encode_header(job, header, compute_blake3(hash_leaves(bytes, kPrefixSizeBytes, proof_offset)))));
  std::vector<uint32_t> masked_words((proof_offset - kPrefixSizeBytes) * 8 / ring_bits);
  for (size_t index = 0; index < masked_words.size(); ++index) {
    masked_words[index] =
        ByteReader(bytes.subspan(kPrefixSizeBytes + index * ring_bits / 8)).read_value<uint64_t>() >>
        index * ring_bits % 8;
  }
  const JsonView content = JsonView::parse_text(open_envelope(job, bytes), "envelope");
  CHECK(content["set_digest"].get_string() == encode_hex(compute_set_digest(masked_words, ring_bits, 0)));
  const Seed mask_seed = truncate_to_seed(decode_hex(content["mask_seed"].get_string()));
  const Seed proof_seed = truncate_to_seed(bytes.subspan(proof_offset));
  CHECK(proof_seed != mask_seed);
  const NormLimits limits =
      compute_limits(*job.masking, kParameterCount, header.stripe_count, header.norm_factor);
  CHECK(view_text(create_proof(limits, ring_bits, bytes.subspan(0, kPrefixSizeBytes), masked_words, mask_seed,
                               proof_seed)
                      .value()) == view_text(bytes.subspan(proof_offset)));
  MaskReader reader(mask_seed, ring_bits);
  const Span<const uint32_t> mask = reader.read_words(masked_words.size());
  std::vector<int> words;
  for (size_t index = 0; index < mask.size(); ++index) {
    words.push_back(int32_t((masked_words[index] - mask[index]) << (32 - ring_bits)) >> (32 - ring_bits));
  }
  return words;
}

struct LevelSums {
  double level_square = 0, delta_square = 0, product = 0;
  int max_level = 0;
};

LevelSums encode_and_sum(const JobDescriptor& job, uint32_t norm_factor,
                         const std::function<float(size_t)>& get_value) {
  std::vector<float> block(kParameterCount + kRunSize), delta;
  for (size_t index = 0; index < kParameterCount; ++index) block[index] = get_value(index);
  gather_values<float>({block.data(), kParameterCount}, 0, job.masking->max_stripes, delta);
  const UpdateHeader header{2, 30, 16, norm_factor, job.digest};
  const std::vector<int> words =
      decode_update(job, header, encode_update(job, header, delta, {2.0, {}, 1, 1, 1}, get_credential()));
  LevelSums result;
  const int* level = &words[kFirstValueWord];
  for (const size_t index : list_upload_indexes(kParameterCount, header.stripe_count)) {
    result.level_square += double(*level) * *level,
        result.delta_square += double(block[index]) * block[index];
    result.product += double(block[index]) * *level,
        result.max_level = std::max(result.max_level, std::abs(*level++));
  }
  CHECK(result.max_level <= job.masking->max_level);
  CHECK(std::sqrt(result.level_square) <=
        compute_limits(*job.masking, kParameterCount, header.stripe_count, norm_factor).norm);
  return result;
}

TEST_CASE("a private update uses its whole norm and no more at any magnitude") {
  std::mt19937 generator(1);
  std::normal_distribution<float> normal;
  for (const auto& [ring_bits, clip_level] : {std::pair{12, 1.5}, {16, 8.0}, {20, 100.0}, {32, 1024.0}}) {
    const JobDescriptor job = create_job(kParameterCount, ring_bits, clip_level, true);
    for (const auto& [magnitude, norm_factor] : {std::pair{1e-30f, 65536}, {1e37f, 9000}}) {
      const float deviation = magnitude;
      const LevelSums result =
          encode_and_sum(job, norm_factor, [&](size_t) { return deviation * normal(generator); });
      const double max_norm = compute_limits(*job.masking, kParameterCount, 30, norm_factor).norm;
      CHECK(std::sqrt(result.level_square) >= 0.99 * max_norm);
      CHECK(result.product / std::sqrt(result.level_square * result.delta_square) >
            (clip_level < 2 ? 0.2 : 0.9));
    }
  }
}

TEST_CASE("degenerate deltas stay within the limits") {
  const JobDescriptor job = create_job(kParameterCount, 16, 8, true);
  CHECK(encode_and_sum(job, 65536, [](size_t) { return 0; }).max_level == 0);
  CHECK(encode_and_sum(job, 0, [](size_t) { return 1; }).max_level == 0);
  CHECK(encode_and_sum(job, 65536, [](size_t index) { return index == 3; }).max_level ==
        job.masking->max_level);
  CHECK(encode_and_sum(job, 65536, [](size_t index) { return index == 3 ? 3e38f : 1e-3f; }).level_square >
        2e6);
  CHECK(encode_and_sum(job, 65536, [](size_t) { return 1e-45f; }).max_level <= 1);
  CHECK(encode_and_sum(job, 100, [](size_t) { return -3e38f; }).max_level == 1);
}

TEST_CASE("without a guarantee a small delta is rounded without bias at the job's scale") {
  const JobDescriptor job = create_job(kParameterCount, 16, 8, false);
  const LevelSums result =
      encode_and_sum(job, 65536, [](size_t index) { return index % 2 ? 0.25e-4f : -0.5e-4f; });
  // The standard deviation is 0.007.
  CHECK(result.product / result.delta_square * job.masking->scale == doctest::Approx(1).epsilon(0.025));
}

TEST_CASE("a delta that is not finite sends zeros and reports a divergence under new secrets") {
  const JobDescriptor job = create_job(kParameterCount, 20, 8, true);
  std::vector<float> delta(count_values(kParameterCount, job.masking->max_stripes), 1);
  const UpdateHeader header{1, 3, 1, 65536, job.digest};
  std::vector<std::vector<int>> salts;
  for (const float value : {NAN, -INFINITY}) {
    delta.back() = value;
    std::vector<int> words = decode_update(
        job, header, encode_update(job, header, delta, {2.0, 0.5, 0.5, 0.5, 0.5}, get_credential()));
    salts.emplace_back(&words[kFirstSaltWord], &words[kFirstSaltWord + kSaltWordCount]);
    std::fill_n(&words[kFirstSaltWord], kSaltWordCount, 0);
    CHECK(std::exchange(words[kFirstStatisticsWord + 19], 0) == job.masking->max_level);
    CHECK(words == std::vector(words.size(), 0));
  }
  CHECK(salts[0] != salts[1]);
}

TEST_CASE("an update without a proof is replaced by zeros") {
  // No policy accepts this job: its levels exceed a quarter of the ring, so the circuit overestimates them.
  const JobDescriptor job = create_job(kParameterCount, 12, 1500, true);
  const std::vector<float> delta(count_values(kParameterCount, job.masking->max_stripes), 1);
  const UpdateHeader header{1, 1, 16, 65536, job.digest};
  std::vector<int> words = decode_update(
      job, header, encode_update(job, header, delta, {2.0, 0.5, 0.5, 0.5, 0.5}, get_credential()));
  std::fill_n(&words[kFirstSaltWord], kSaltWordCount, 0);
  CHECK(words == std::vector(words.size(), 0));
}

TEST_CASE("the encoder refuses invalid arguments") {
  JobDescriptor job = create_job(kParameterCount, 20, 8, true);
  const auto encode = [&](int stripe_count, size_t value_count, const std::string& credential) {
    return catch_error_code([&] {
      encode_update(job, {1, stripe_count, 16, 65536, job.digest}, std::vector<float>(value_count), {},
                    credential);
    });
  };
  CHECK(encode(1, 0, get_credential()) == std::nullopt);
  CHECK(encode(41, 0, get_credential()) == ErrorCode::kInvalidInput);
  CHECK(encode(1, 64, get_credential()) == ErrorCode::kInvalidInput);
  CHECK(encode(1, 0, get_credential() + "\"") == ErrorCode::kInvalidInput);
  CHECK(encode(1, 0, get_credential() + std::string(500, 'a')) == ErrorCode::kInvalidInput);
  job.masking->envelope_key = Bytes(32);  // A point of low order, which would give a known shared secret.
  CHECK(encode(1, 0, get_credential()) == ErrorCode::kInvalidInput);
}

}  // namespace
}  // namespace fedlap::sdk
