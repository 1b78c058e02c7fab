#define DOCTEST_CONFIG_IMPLEMENT_WITH_MAIN
#include "support/support.h"

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <random>

#include "common/mapped_file.h"

namespace fedlap::sdk {
namespace {

void mutate_input(Bytes& input, std::mt19937_64& generator) {
  constexpr uint64_t kBoundaryValues[] = {0,          1,          0x7f,       0xff,
                                          0xffff,     0x7fffffff, 0x80000000, 0xffffffff,
                                          1ull << 32, 1ull << 62, 1ull << 63, ~0ull};
  constexpr std::string_view kJsonCharacters = "0123456789-.e\"\\[]{},:";
  if (input.empty()) return;
  // Half of the offsets are log-uniform, because headers come first.
  const size_t offset_limit =
      generator() % 2 ? input.size() : std::min<size_t>(input.size(), 8 << generator() % 16);
  const size_t offset = generator() % offset_limit;
  const size_t size_bytes = std::min<size_t>(input.size() - offset, 1 << generator() % 4);
  const auto first = input.begin() + offset;
  switch (generator() % 8) {
    case 0:
      *first ^= 1 << generator() % 8;
      break;
    case 1:
      *first = generator();
      break;
    case 2:
      *first += generator() % 2 ? 1 : -1;
      break;
    case 3:
      *first = kJsonCharacters[generator() % kJsonCharacters.size()];
      break;
    case 4:
      std::memcpy(&*first, &kBoundaryValues[generator() % std::size(kBoundaryValues)], size_bytes);
      break;
    case 5:
      std::memmove(&*first, &input[generator() % (input.size() - size_bytes + 1)], size_bytes);
      break;
    case 6:
      input.insert(first, size_bytes, uint8_t(*first));
      break;
    default:
      input.erase(first, generator() % 2 ? first + size_bytes : input.end());
  }
}

}  // namespace

std::string get_fixture_path(const std::string& relative_path) {
  return FIXTURE_DIRECTORY "/" + relative_path;
}

std::string get_vector_path(const std::string& name) {
  return VECTOR_DIRECTORY "/" + name;
}

Bytes read_test_file(const std::string& path) {
  const MappedFile file(path);
  return {file.get_bytes().begin(), file.get_bytes().end()};
}

void write_test_file(const std::string& path, ByteView content) {
  REQUIRE((std::ofstream(path, std::ios::binary) << view_text(content) << std::flush).good());
}

TemporaryDirectory::TemporaryDirectory()
    : path(std::filesystem::temp_directory_path() / "fedlap-sdk-XXXXXX") {
  REQUIRE(mkdtemp(path.data()));
}

TemporaryDirectory::~TemporaryDirectory() {
  std::filesystem::remove_all(path);
}

std::optional<ErrorCode> catch_error_code(const std::function<void()>& function) try {
  function();
  return std::nullopt;
} catch (const Error& error) {
  return error.code;
}

void fuzz_parser(ByteView valid_input, int iteration_count, const std::function<void(ByteView)>& parse) {
  if (const char* factor = std::getenv("FEDLAP_FUZZ_FACTOR")) iteration_count *= std::stoi(factor);
  parse(valid_input);
  int refusal_count = 0;
  for (int seed = 0; seed < iteration_count; ++seed) {
    CAPTURE(seed);
    std::mt19937_64 generator(seed);
    Bytes input(valid_input.begin(), valid_input.end());
    for (int count = 1 << generator() % 3; count > 0; --count) mutate_input(input, generator);
    input.shrink_to_fit();  // The address sanitiser detects only reads past the capacity.
    refusal_count += catch_error_code([&] { parse(input); }).has_value();
  }
  CHECK(refusal_count > 0);
}

}  // namespace fedlap::sdk
