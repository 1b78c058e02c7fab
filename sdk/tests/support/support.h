// What all test programs share: fixtures, temporary directories and the fuzzer.
#pragma once

#include <doctest/doctest.h>

#include <functional>
#include <optional>
#include <string>

#include "common/bytes.h"

namespace fedlap::sdk {

// Returns the path of a file that tests/sdk/fixtures/NAME.py wrote. relative_path starts with "NAME/".
std::string get_fixture_path(const std::string& relative_path);
// Returns the path of a file in docs/vectors.
std::string get_vector_path(const std::string& name);

Bytes read_test_file(const std::string& path);
void write_test_file(const std::string& path, ByteView content);

// A new directory, which the destructor deletes with its content.
struct TemporaryDirectory {
  TemporaryDirectory();
  ~TemporaryDirectory();

  std::string path;
};

// Returns the code of the Error that `function` throws, if it throws one.
std::optional<ErrorCode> catch_error_code(const std::function<void()>& function);

// Calls `parse` with valid_input, then with iteration_count seeded mutations of it. The test fails if `parse`
// throws anything but an Error, or refuses no mutation. FEDLAP_FUZZ_FACTOR multiplies iteration_count.
void fuzz_parser(ByteView valid_input, int iteration_count, const std::function<void(ByteView)>& parse);

}  // namespace fedlap::sdk
