#include "codec/coding/kernels.h"

#include <vector>

#include "codec/coding/gf256_vector.h"
#include "codec/coding/kernel_loops.h"

namespace pgdiode {
namespace {

struct Portable {
  using Vector = gf256::Vector;
  static constexpr size_t kRegisters = 8;
  static Vector TimesAlpha(Vector v) { return gf256::TimesAlpha(v); }
  static Vector Multiply(Vector v, uint8_t factor) { return gf256::Multiply(v, factor); }
};

}  // namespace

std::span<const Kernels> SupportedKernels() {
  static const std::vector<Kernels> supported = [] {
    std::vector<Kernels> kernels;
#ifdef __x86_64__
    __builtin_cpu_init();
    if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("gfni")) {
      kernels.push_back(kAvx512Kernels);
    }
    if (__builtin_cpu_supports("avx2")) kernels.push_back(kAvx2Kernels);
#endif
    kernels.push_back(KernelLoops<Portable>::Named("portable"));
    return kernels;
  }();
  return supported;
}

}  // namespace pgdiode
