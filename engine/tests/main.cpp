// Usage: engine_tests GOLDEN_FILE [KERNEL_NAME...]. It fails unless the processor supports those kernels.
#include <cstdio>

#include "golden.h"

int main(int argument_count, char** arguments) try {
  CHECK(argument_count >= 2);
  for (int index = 2; index < argument_count; ++index) {
    const char* name = fedlap_get_kernel_name(index - 2);
    CHECK(name && std::string(name) == arguments[index]);
  }
  const Golden golden(arguments[1]);
  test_gradients(golden);
  test_malformed_arguments(golden);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "FAILED %s\nlast error of the engine: %s\n", error.what(), fedlap_get_error());
  return 1;
}
