#ifdef __x86_64__

#include <immintrin.h>

#include "codec/coding/kernel_loops.h"

namespace pgdiode {
namespace {

// A factor's products with every value of a byte's low half, and of its high half.
struct NibbleProducts {
  std::array<uint8_t, 16> low, high;
};

constexpr auto kProducts = [] {
  std::array<NibbleProducts, 256> products{};
  for (int factor = 0; factor < 256; ++factor) {
    for (int nibble = 0; nibble < 16; ++nibble) {
      products[factor].low[nibble] = gf256::Multiply(factor, nibble);
      products[factor].high[nibble] = gf256::Multiply(factor, nibble << 4);
    }
  }
  return products;
}();

struct Avx2 {
  using Vector [[gnu::vector_size(32)]] = uint8_t;
  static constexpr size_t kRegisters = 12;

  static Vector LookUp(const std::array<uint8_t, 16>& table, Vector nibbles) {
    const __m256i both_halves =
        _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&table)));
    return reinterpret_cast<Vector>(_mm256_shuffle_epi8(both_halves, reinterpret_cast<__m256i>(nibbles)));
  }
  static Vector Multiply(Vector v, uint8_t factor) {
    return LookUp(kProducts[factor].low, v & 15) ^ LookUp(kProducts[factor].high, v >> 4);
  }
  static Vector TimesAlpha(Vector v) {
    return (v + v) ^ (reinterpret_cast<Vector>(v > 127) & gf256::kReduction);
  }
};

}  // namespace

constinit const Kernels kAvx2Kernels = KernelLoops<Avx2>::Named("avx2");

}  // namespace pgdiode

#endif
