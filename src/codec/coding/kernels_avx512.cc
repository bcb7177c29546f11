#ifdef __x86_64__

#include <immintrin.h>

#include "codec/coding/kernel_loops.h"

namespace pgdiode {
namespace {

// GFNI's own multiplication is in AES's field, not ours. But multiplying by a constant is a linear map on
// bits, which its affine instruction applies: byte 7 - i of the matrix selects the inputs of output bit i.
constexpr auto kMatrices = [] {
  std::array<uint64_t, 256> matrices{};
  for (int factor = 0; factor < 256; ++factor) {
    for (int in = 0; in < 8; ++in) {
      const uint64_t image = gf256::Multiply(factor, 1 << in);
      for (int out = 0; out < 8; ++out) matrices[factor] |= (image >> out & 1) << (8 * (7 - out) + in);
    }
  }
  return matrices;
}();

struct Avx512 {
  using Vector [[gnu::vector_size(64)]] = uint8_t;
  static constexpr size_t kRegisters = 24;

  static Vector Multiply(Vector v, uint8_t factor) {
    const __m512i matrix = _mm512_set1_epi64(static_cast<int64_t>(kMatrices[factor]));
    return reinterpret_cast<Vector>(_mm512_gf2p8affine_epi64_epi8(reinterpret_cast<__m512i>(v), matrix, 0));
  }
  static Vector TimesAlpha(Vector v) { return Multiply(v, 2); }
};

}  // namespace

constinit const Kernels kAvx512Kernels = KernelLoops<Avx512>::Named("avx512-gfni");

}  // namespace pgdiode

#endif
