// The kernels' loops, written once over an instruction set `Isa`, which supplies:
//
//   Vector                     a vector of bytes
//   kRegisters                 how many of them a loop may keep in registers
//   Multiply(vector, factor)   in GF(256)
//   TimesAlpha(vector)
//
// Each instruction set's file is compiled with its own flags. Its `Isa` must be in an unnamed namespace, so
// that the linker never shares the resulting code with a file that runs on any CPU.
#pragma once

#include <array>
#include <cstring>

#include "codec/coding/gf256.h"
#include "codec/coding/kernels.h"

namespace pgdiode {

extern const Kernels kAvx2Kernels;
extern const Kernels kAvx512Kernels;

// For symbols shorter than one of Isa's vectors.
template <typename Isa>
struct Bytewise {
  using Vector = uint8_t;
  static constexpr size_t kRegisters = 4;
  static Vector Multiply(Vector v, uint8_t factor) { return gf256::Multiply(v, factor); }
  static Vector TimesAlpha(Vector v) { return gf256::TimesAlpha(v); }
};

// N consecutive vectors of a symbol, held in registers.
template <typename Isa, size_t N>
class Strip {
 public:
  void Add(const uint8_t* in) {
    Each([&](Vector& v, size_t at) { v ^= Load(in + at); });
  }
  void AddProduct(const uint8_t* in, uint8_t factor) {
    Each([&](Vector& v, size_t at) { v ^= Isa::Multiply(Load(in + at), factor); });
  }
  void TimesAlpha() {
    Each([&](Vector& v, size_t) { v = Isa::TimesAlpha(v); });
  }
  void StoreTo(uint8_t* out) {
    Each([&](Vector& v, size_t at) { Store(out + at, v); });
  }
  void AddTo(uint8_t* out) {
    Each([&](Vector& v, size_t at) { Store(out + at, v ^ Load(out + at)); });
  }

 private:
  using Vector = typename Isa::Vector;

  static Vector Load(const uint8_t* in) {
    Vector v;
    std::memcpy(&v, in, sizeof v);
    return v;
  }
  static void Store(uint8_t* out, Vector v) { std::memcpy(out, &v, sizeof v); }

  template <typename Step>
  void Each(Step step) {
#pragma GCC unroll 32
    for (size_t i = 0; i < N; ++i) step(vectors_[i], i * sizeof(Vector));
  }

  std::array<Vector, N> vectors_{};
};

template <typename Isa>
class KernelLoops {
 public:
  static constexpr Kernels Named(const char* name) { return {name, Sum, Combine, Hdpc}; }

 private:
  // Covers `vectors` vectors from `offset` on with the widest strips that fit.
  template <typename Lanes, size_t N = Lanes::kRegisters, typename Body>
  static void Cover(size_t offset, size_t vectors, Body body) {
    for (; vectors >= N; vectors -= N, offset += N * sizeof(typename Lanes::Vector)) {
      body(Strip<Lanes, N>(), offset);
    }
    if constexpr (N > 1) {
      if (vectors > 0) Cover<Lanes, N - 1>(offset, vectors, body);
    }
  }

  // Calls body(a zeroed strip, its offset) until a symbol is covered. A ragged end is covered by one whole
  // vector that overlaps the one before, so a body must overwrite its output rather than add to it.
  template <typename Body>
  static void ForEachStrip(size_t size, Body body) {
    constexpr size_t kWidth = sizeof(typename Isa::Vector);
    if (size < kWidth) return Cover<Bytewise<Isa>>(0, size, body);
    Cover<Isa>(0, size / kWidth, body);
    if (size % kWidth != 0) body(Strip<Isa, 1>(), size - kWidth);
  }

  [[gnu::flatten]] static void Sum(uint8_t* out, const uint8_t* const* inputs, size_t count, size_t size) {
    ForEachStrip(size, [=](auto total, size_t offset) {
      for (size_t i = 0; i < count; ++i) total.Add(inputs[i] + offset);
      total.StoreTo(out + offset);
    });
  }

  [[gnu::flatten]] static void Combine(uint8_t* out, const uint8_t* const* inputs, const uint8_t* factors,
                                       size_t count, size_t size) {
    ForEachStrip(size, [=](auto total, size_t offset) {
      for (size_t i = 0; i < count; ++i) total.AddProduct(inputs[i] + offset, factors[i]);
      total.StoreTo(out + offset);
    });
  }

  // GAMMA is a running sum, so this takes one multiplication for each symbol, however many rows there are.
  [[gnu::flatten]] static void Hdpc(uint8_t* out, size_t rows, const uint8_t* in, const HdpcTaps* taps,
                                    size_t tap_count, size_t stride, size_t size) {
    ForEachStrip(size, [=](auto running, size_t offset) {
      const auto row = [=](size_t i) { return out + i * stride + offset; };
      for (size_t i = 0; i < rows; ++i) running.StoreTo(row(i));
      for (size_t j = 0; j < tap_count; ++j) {
        const HdpcTaps tap = taps[j];
        running.Add(in + j * stride + offset);
        running.AddTo(row(tap.first));
        running.AddTo(row(tap.second));
        running.TimesAlpha();
      }
      running.Add(in + tap_count * stride + offset);
      for (size_t i = 0; i < rows; ++i) {
        running.AddTo(row(i));
        running.TimesAlpha();
      }
    });
  }
};

}  // namespace pgdiode
