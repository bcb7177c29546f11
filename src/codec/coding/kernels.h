// RaptorQ's arithmetic on whole symbols, once for each instruction set.
//
// Symbols have `size` bytes, at least one, and any alignment. No output may overlap an input.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace pgdiode {

constexpr size_t kMaxHdpcRows = 16;

// The two rows in which a column of RFC 6330's matrix MT holds a one.
struct HdpcTaps {
  uint8_t first, second;
};

struct Kernels {
  const char* name;

  // out = the sum of the `count` inputs, which may be none.
  void (*sum)(uint8_t* out, const uint8_t* const* inputs, size_t count, size_t size);

  // out = the sum of inputs[i] * factors[i].
  void (*combine)(uint8_t* out, const uint8_t* const* inputs, const uint8_t* factors, size_t count,
                  size_t size);

  // out = MT * GAMMA * in (RFC 6330, section 5.3.3.3). `in` holds tap_count + 1 symbols and `out` holds
  // `rows`, each `stride` bytes after the last. `taps` describes all columns of MT but the last.
  void (*hdpc)(uint8_t* out, size_t rows, const uint8_t* in, const HdpcTaps* taps, size_t tap_count,
               size_t stride, size_t size);
};

// Those that this CPU can run, fastest first. The last is portable.
std::span<const Kernels> SupportedKernels();

inline const Kernels& BestKernels() { return SupportedKernels().front(); }

}  // namespace pgdiode
