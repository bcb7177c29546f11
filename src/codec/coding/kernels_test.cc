#include "codec/coding/kernels.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include "codec/coding/gf256.h"
#include "tests/fixtures/test_blocks.h"

namespace pgdiode {
namespace {

TEST(Gf256, AgreesWithIsal) {
  for (int a = 0; a < 256; ++a) {
    for (int b = 0; b < 256; ++b) ASSERT_EQ(gf256::Multiply(a, b), gf_mul(a, b)) << a << " * " << b;
  }
  for (int a = 1; a < 256; ++a) ASSERT_EQ(gf256::Inverse(a), gf_inv(a)) << a;
}

// Every kernel must give the bytes of one plain reference, and so those of every other kernel.
class KernelsTest : public testing::Test {
 protected:
  // Every ragged end, and every count of vectors up to more than the widest strip.
  static std::vector<size_t> Sizes() {
    std::vector<size_t> sizes(200);
    std::iota(sizes.begin(), sizes.end(), 1);
    for (size_t size = 208; size < 3300; size += 16) sizes.push_back(size + (size % 3 == 0 ? size % 13 : 0));
    return sizes;
  }

  // Runs `write` for each kernel at an odd address, and checks the bytes around its output too.
  template <typename Write>
  void ExpectAllWrite(const Bytes& expected, Write write) {
    for (const Kernels& kernels : SupportedKernels()) {
      const size_t offset = 1 + random_() % 64;
      Bytes actual = RandomBytes(offset + expected.size() + 64, random_);
      Bytes wanted = actual;
      std::copy(expected.begin(), expected.end(), &wanted[offset]);
      write(kernels, &actual[offset]);
      ASSERT_EQ(actual, wanted) << kernels.name << ", " << expected.size() << " bytes";
    }
  }

  // The sum of the symbols of `in`, each times its factor.
  static Bytes Reference(const Bytes& in, const Bytes& factors, size_t size) {
    Bytes out(size);
    for (size_t i = 0; i < in.size(); ++i) out[i % size] ^= gf_mul(in[i], factors[i / size]);
    return out;
  }

  static std::vector<const uint8_t*> Pointers(const Bytes& in, size_t size) {
    std::vector<const uint8_t*> pointers;
    for (size_t at = 0; at < in.size(); at += size) pointers.push_back(&in[at]);
    return pointers;
  }

  std::mt19937 random_{1};
};

TEST_F(KernelsTest, PortableIsTheLastResort) { EXPECT_STREQ(SupportedKernels().back().name, "portable"); }

TEST_F(KernelsTest, Sum) {
  for (const size_t size : Sizes()) {
    for (const size_t count : {0, 1, 2, 7}) {
      const Bytes in = RandomBytes(count * size, random_);
      ExpectAllWrite(Reference(in, Bytes(count, 1), size), [&](const Kernels& kernels, uint8_t* out) {
        kernels.sum(out, Pointers(in, size).data(), count, size);
      });
    }
  }
}

TEST_F(KernelsTest, Combine) {
  for (const size_t size : Sizes()) {
    Bytes factors = RandomBytes(size == 100 ? 256 : size % 10, random_);
    if (size == 100) std::iota(factors.begin(), factors.end(), 0);
    const Bytes in = RandomBytes(factors.size() * size, random_);
    ExpectAllWrite(Reference(in, factors, size), [&](const Kernels& kernels, uint8_t* out) {
      kernels.combine(out, Pointers(in, size).data(), factors.data(), factors.size(), size);
    });
  }
}

TEST_F(KernelsTest, HdpcIsTheProductOfMtAndGamma) {
  constexpr size_t kColumns = 6;
  for (const size_t size : Sizes()) {
    const size_t rows = 10 + size % 7;
    std::vector<HdpcTaps> taps;
    while (taps.size() < kColumns - 1) {
      const auto pair = RandomIds(0, rows, 2, random_);
      taps.push_back({static_cast<uint8_t>(pair[0]), static_cast<uint8_t>(pair[1])});
    }
    const Bytes in = RandomBytes(kColumns * size, random_);
    Bytes expected;
    for (size_t row = 0; row < rows; ++row) {
      Bytes factors(kColumns);
      for (size_t i = 0; i < kColumns; ++i) {
        const uint8_t mt =
            i == taps.size() ? gf256::kExp[row] : taps[i].first == row || taps[i].second == row;
        for (size_t j = 0; j <= i; ++j) factors[j] ^= gf_mul(mt, gf256::kExp[i - j]);
      }
      ByteWriter(expected).Raw(Reference(in, factors, size));
    }
    ExpectAllWrite(expected, [&](const Kernels& kernels, uint8_t* out) {
      kernels.hdpc(out, rows, in.data(), taps.data(), taps.size(), size, size);
    });
  }
}

}  // namespace
}  // namespace pgdiode
