// Converts exceptions to the statuses of the C interface.
#pragma once

#include <cstdint>
#include <functional>

namespace fedlap::sdk {

// Returns a fedlap_client_status. After a failure, fedlap_get_client_error has its message.
int32_t run_guarded(const std::function<void()>& function) noexcept;

}  // namespace fedlap::sdk
