#include "common/status.h"

#include <cstdio>

#include "common/error.h"
#include "fedlap_status.h"

namespace fedlap::sdk {
namespace {

static_assert(int(ErrorCode::kRefused) + 1 == FEDLAP_CLIENT_REFUSED);
thread_local char last_message[1024];

int32_t record_failure(int32_t status, const std::exception& error) {
  std::snprintf(last_message, sizeof last_message, "%s", error.what());
  return status;
}

}  // namespace

int32_t run_guarded(const std::function<void()>& function) noexcept try {
  function();
  return FEDLAP_CLIENT_OK;
} catch (const Error& error) {
  return record_failure(int(error.code) + 1, error);
} catch (const std::logic_error& error) {
  return record_failure(FEDLAP_CLIENT_INVALID_INPUT, error);
} catch (const std::exception& error) {
  return record_failure(FEDLAP_CLIENT_OUT_OF_RESOURCES, error);
}

}  // namespace fedlap::sdk

const char* fedlap_get_client_error() {
  return fedlap::sdk::last_message;
}
