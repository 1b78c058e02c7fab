// The exception of every failure in the core. Only the C interface converts it to a status.
#pragma once

#include <sstream>
#include <stdexcept>
#include <string>

namespace fedlap::sdk {

enum class ErrorCode {
  kInvalidInput,    // Data from a server, the host or a file breaks a rule of its format.
  kUnsupported,     // The data is valid, but needs a feature that this client lacks.
  kIntegrity,       // Data differs from its checksum or signature.
  kCancelled,       // The caller cancelled the operation.
  kOutOfResources,  // The system refused memory or a thread.
  kStorage,         // A file operation failed.
  kRefused,         // The servers refuse the token, or an issuer refuses the device.
};

// A message never contains chat text.
struct Error : std::runtime_error {
  Error(ErrorCode error_code, const std::string& message) : runtime_error(message), code(error_code) {}

  ErrorCode code;
};

template <class... Parts>
[[noreturn]] __attribute__((noinline, cold)) void throw_error(ErrorCode code, const Parts&... message_parts) {
  std::ostringstream message;
  (message << ... << message_parts);
  throw Error(code, message.str());
}

template <class... Parts>
void check_input(bool is_valid, const Parts&... message_parts) {
  if (!is_valid) throw_error(ErrorCode::kInvalidInput, message_parts...);
}

template <class... Parts>
void check_support(bool is_supported, const Parts&... message_parts) {
  if (!is_supported) throw_error(ErrorCode::kUnsupported, message_parts...);
}

}  // namespace fedlap::sdk
