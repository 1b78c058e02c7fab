#include "codec/patch.h"
#include "crypto/hash.h"
#include "support/vectors.h"

namespace fedlap::sdk {
namespace {

// Returns the checksum of the result.
Digest apply_patch(const JsonView& vector, ByteView patch) {
  const auto pattern = convert_bytes<uint16_t>(decode_hex(vector["old"].get_string_or("adde")));
  std::vector<uint16_t> block(vector["parameter_count"].get_integer());
  for (size_t index = 0; index < block.size(); ++index) block[index] = pattern[index % pattern.size()];
  PatchDecoder decoder(
      patch, block.size(),
      vector["dtype"].get_string() == "float16" ? BlockType::kFloat16 : BlockType::kBfloat16);
  for (size_t start = 0; start < block.size(); start += kChunkSize) {
    decoder.apply_frame({&block[start], std::min(kChunkSize, block.size() - start)});
  }
  return compute_digest(view_bytes(block));
}

TEST_CASE("patches give the checksums of the golden vectors and of the Python encoder") {
  for (const JsonView& file :
       {load_vectors("patch.json"), load_json_file(get_fixture_path("codec/patch.json"))}) {
    for (const JsonView& vector : list_cases(file["patches"])) {
      CAPTURE(vector["name"].get_string());
      CHECK(apply_patch(vector, decode_hex(vector["patch"].get_string())) == vector["new_sha256"].get_hex());
    }
  }
}

TEST_CASE("the invalid patches of the golden vectors are refused") {
  const JsonView file = load_vectors("patch.json"), first = list_cases(file["patches"])[0];
  for (const JsonView& vector : list_cases(file["invalid_for_first_patch"])) {
    CAPTURE(vector["name"].get_string());
    const Bytes patch = decode_hex(vector["patch"].get_string());
    CHECK(catch_error_code([&] { apply_patch(first, patch); }) == ErrorCode::kInvalidInput);
  }
}

TEST_CASE("the patch decoder survives fuzzing") {
  for (const JsonView& vector : list_cases(load_vectors("patch.json")["patches"])) {
    const int iteration_count = vector["parameter_count"].get_integer() > 10000 ? 30 : 600;
    fuzz_parser(decode_hex(vector["patch"].get_string()), iteration_count,
                [&](ByteView patch) { apply_patch(vector, patch); });
  }
}

}  // namespace
}  // namespace fedlap::sdk
