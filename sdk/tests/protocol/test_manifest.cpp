#include "protocol/manifest.h"
#include "support/vectors.h"

namespace fedlap::sdk {
namespace {

TEST_CASE("a chain takes the golden manifests and no invalid successor") {
  const JsonView vectors = load_vectors("manifest.json");
  const JobDescriptor job = parse_descriptor(vectors["descriptor"].get_string());
  CHECK(job.digest == vectors["descriptor_digest"].get_hex());
  const std::vector<JsonView> manifests = list_cases(vectors["manifests"]);
  ManifestChain chain(job);
  CHECK(catch_error_code([&] { chain.get_revision(0, 0); }) == ErrorCode::kInvalidInput);
  chain.append_manifest(manifests[0]["text"].get_string());
  for (const JsonView& vector : list_cases(vectors["invalid_successors_of_version_0"])) {
    CAPTURE(vector["name"].get_string());
    CHECK(catch_error_code([&] { chain.append_manifest(vector["text"].get_string()); }) ==
          ErrorCode::kInvalidInput);
  }
  chain.append_manifest(manifests[1]["text"].get_string());
  REQUIRE(chain.get_latest_version() == 1);
  for (const int version : {0, 1}) {
    CHECK(chain.get_digest(version) == manifests[version]["digest"].get_hex());
    const JsonView manifest = JsonView::parse_text(manifests[version]["text"].get_string(), "manifest");
    for (const int block : {0, 1}) {
      CHECK(chain.get_revision(block, version).checksum == manifest["blocks"].list_items()[block].get_hex());
    }
    CHECK(chain.get_revision(job.get_block(1), version).patch == manifest["change"]["patch"].get_string_or());
  }
}

TEST_CASE("the manifest parser survives fuzzing and a refusal changes nothing") {
  const JsonView vectors = load_vectors("manifest.json");
  const JobDescriptor job = parse_descriptor(vectors["descriptor"].get_string());
  ManifestChain chain(job);
  for (const JsonView& manifest : list_cases(vectors["manifests"])) {
    const std::string& text = manifest["text"].get_string();
    fuzz_parser(view_bytes(text), 1500, [&](ByteView input) {
      ManifestChain copy = chain;
      if (!catch_error_code([&] { copy.append_manifest(view_text(input)); })) return;
      copy.append_manifest(text);
      REQUIRE(copy.get_digest(copy.get_latest_version()) == manifest["digest"].get_hex());
      throw_error(ErrorCode::kInvalidInput, "the input was refused");
    });
    chain.append_manifest(text);
  }
}

TEST_CASE("periods cover the same days as in the Python client") {
  for (const JsonView& vector : list_cases(load_json_file(get_fixture_path("codec/periods.json")))) {
    const std::string& name = vector["name"].get_string();
    CAPTURE(name);
    if (vector["first_day"].is_null()) {
      CHECK(catch_error_code([&] { parse_period(name); }) == ErrorCode::kInvalidInput);
      continue;
    }
    const Period period = parse_period(name);
    CHECK(period.length == vector["length"].get_string_or());
    CHECK(period.first_day == vector["first_day"].get_integer());
    CHECK(period.stop_day == vector["stop_day"].get_integer());
    fuzz_parser(view_bytes(name), 10, [](ByteView input) { parse_period(std::string(view_text(input))); });
  }
  CHECK(convert_unix_time_to_day(1798761599) == parse_period("2026-12-31").first_day);
  CHECK(convert_unix_time_to_day(-1) == parse_period("1969-12-31").first_day);
}

TEST_CASE("deeply nested JSON is no stack overflow") {
  const std::string text = "{\"spec\":" + std::string(200000, '[') + std::string(200000, ']') + "}";
  CHECK(catch_error_code([&] { parse_descriptor(text); }) == ErrorCode::kInvalidInput);
}

}  // namespace
}  // namespace fedlap::sdk
