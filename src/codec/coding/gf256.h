// Arithmetic on single elements of GF(256), the field of both codes. Addition is XOR, and alpha is 2.
#pragma once

#include <array>
#include <cstdint>

namespace pgdiode::gf256 {

constexpr int kOrder = 255;           // Of alpha: logarithms are taken modulo this.
constexpr uint8_t kReduction = 0x1D;  // The field polynomial, less its x^8.

constexpr uint8_t TimesAlpha(uint8_t a) { return static_cast<uint8_t>(a << 1 ^ (a >> 7) * kReduction); }

// Two periods of alpha's powers, so that a sum of logarithms needs no reduction. Then zeros, where any sum
// with kLog[0] lands, so that a product needs no branch.
inline constexpr auto kExp = [] {
  std::array<uint8_t, 4 * kOrder + 1> exp{1};
  for (int i = 1; i < 2 * kOrder; ++i) exp[i] = TimesAlpha(exp[i - 1]);
  return exp;
}();

inline constexpr auto kLog = [] {
  std::array<uint16_t, 256> log{2 * kOrder};
  for (int i = 0; i < kOrder; ++i) log[kExp[i]] = static_cast<uint16_t>(i);
  return log;
}();

constexpr uint8_t Multiply(uint8_t a, uint8_t b) { return kExp[kLog[a] + kLog[b]]; }

// Requires a != 0.
constexpr uint8_t Inverse(uint8_t a) { return kExp[kOrder - kLog[a]]; }

}  // namespace pgdiode::gf256
