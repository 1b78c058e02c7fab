#include <sys/stat.h>

#include "common/mapped_file.h"
#include "support/support.h"

namespace fedlap::sdk {

TEST_CASE("a reader returns little-endian values and refuses to pass the end") {
  const Bytes bytes{1, 2, 3};
  ByteReader reader(bytes);
  CHECK(reader.read_value<uint16_t>() == 0x0201);
  CHECK(catch_error_code([&] { reader.read_value<uint16_t>(); }) == ErrorCode::kInvalidInput);
  CHECK(catch_error_code([&] { reader.read_bytes(UINT64_MAX); }) == ErrorCode::kInvalidInput);
  CHECK(reader.read_value<uint8_t>() == 3);
}

TEST_CASE("only a regular file can be mapped") {
  const TemporaryDirectory directory;
  write_test_file(directory.path + "/empty", {});
  CHECK(MappedFile(directory.path + "/empty").get_bytes().empty());
  REQUIRE(mkfifo((directory.path + "/fifo").c_str(), 0600) == 0);
  for (const char* name : {"/missing", "/fifo", "/."}) {
    CHECK(catch_error_code([&] { MappedFile file(directory.path + name); }) == ErrorCode::kStorage);
  }
}

}  // namespace fedlap::sdk
