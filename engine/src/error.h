// The exception that the C interface converts to a status.
#pragma once

#include <stdexcept>
#include <string>

#include "common.h"

namespace fedlap {

struct Error : std::runtime_error {
  Error(fedlap_status error_status, const std::string& message)
      : runtime_error(message), status(error_status) {}

  fedlap_status status;
};

inline void check_argument(bool is_valid, const char* message) {
  if (!is_valid) throw Error(FEDLAP_INVALID_ARGUMENT, message);
}

inline void check_range(const char* name, Index value, Index minimum, Index maximum) {
  if (value >= minimum && value <= maximum) return;
  std::string expected = std::to_string(minimum);
  if (maximum != minimum) expected = "from " + expected + " to " + std::to_string(maximum);
  throw Error(FEDLAP_INVALID_ARGUMENT, name + (" must be " + expected) + "; got " + std::to_string(value));
}

inline void check_equal(const char* name, Index value, Index expected) {
  check_range(name, value, expected, expected);
}

inline void check_multiple(const char* name, Index value, Index divisor) {
  if (value % divisor == 0) return;
  throw Error(FEDLAP_INVALID_ARGUMENT, name + (" must be a multiple of " + std::to_string(divisor)) +
                                           "; got " + std::to_string(value));
}

}  // namespace fedlap
