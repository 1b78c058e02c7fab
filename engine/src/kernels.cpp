// Run-time selection of the instruction set.
#include "kernels.h"

#include <vector>

#if defined(__aarch64__) && defined(__APPLE__)
#include <sys/sysctl.h>
#elif defined(__aarch64__)
#include <asm/hwcap.h>
#include <sys/auxv.h>
#endif

namespace fedlap {

extern const Kernels portable_kernels, avx2_kernels, avx512_vnni_kernels, dotprod_kernels, i8mm_kernels;

namespace {

#if defined(__aarch64__) && defined(__APPLE__)
bool has_feature(const char* name) {
  int value = 0;
  size_t size_bytes = sizeof value;
  return sysctlbyname(name, &value, &size_bytes, nullptr, 0) == 0 && value;
}
#endif

std::vector<const Kernels*> list_supported_kernels() {
  std::vector<const Kernels*> kernels;
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512bw") &&
      __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq")) {
    kernels.push_back(&avx512_vnni_kernels);
  }
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) kernels.push_back(&avx2_kernels);
#elif defined(__aarch64__) && defined(__APPLE__)
  if (has_feature("hw.optional.arm.FEAT_I8MM")) kernels.push_back(&i8mm_kernels);
  if (has_feature("hw.optional.arm.FEAT_DotProd")) kernels.push_back(&dotprod_kernels);
#elif defined(__aarch64__)
  if (getauxval(AT_HWCAP2) & HWCAP2_I8MM) kernels.push_back(&i8mm_kernels);
  if (getauxval(AT_HWCAP) & HWCAP_ASIMDDP) kernels.push_back(&dotprod_kernels);
#endif
  kernels.push_back(&portable_kernels);
  return kernels;
}

}  // namespace

const Kernels* get_supported_kernels(Index index) {
  static const std::vector<const Kernels*> kernels = list_supported_kernels();
  return index >= 0 && index < Index(kernels.size()) ? kernels[index] : nullptr;
}

}  // namespace fedlap
