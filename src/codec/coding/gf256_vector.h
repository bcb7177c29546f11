// Arithmetic on 16 elements of GF(256) at once. The compiler maps it to SSE2, NEON or plain words.
#pragma once

#include "codec/coding/gf256.h"

namespace pgdiode::gf256 {

using Vector [[gnu::vector_size(16)]] = uint8_t;

inline Vector TimesAlpha(Vector v) { return (v + v) ^ (reinterpret_cast<Vector>(v > 127) & kReduction); }

inline Vector Multiply(Vector v, uint8_t factor) {
  Vector product{};
#pragma GCC unroll 8
  for (int bit = 0; bit < 8; ++bit, v = TimesAlpha(v)) {
    const uint8_t mask = -(factor >> bit & 1);
    product ^= v & mask;
  }
  return product;
}

}  // namespace pgdiode::gf256
