#include "codec/coding/reed_solomon.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>
#include <rapidcheck.h>

#include <bit>

#include "tests/fixtures/test_blocks.h"

namespace pgdiode {
namespace {

// Whether the symbols with these labels, sorted, give the block back.
bool Rebuilds(const Bytes& block, size_t size, const std::vector<uint32_t>& labels) {
  const auto k = static_cast<uint32_t>(block.size() / size);
  const auto first_parity = std::lower_bound(labels.begin(), labels.end(), k);
  std::vector<uint32_t> missing;
  for (uint32_t id = 0; id < k; ++id) {
    if (!std::binary_search(labels.begin(), first_parity, id)) missing.push_back(id);
  }
  const RepairSet repair({first_parity, labels.end()}, size,
                         [&](uint32_t id, MutableBytes out) { ReedSolomonEncode(block, size, id, out); });
  Bytes received = Damaged(block, size, missing);
  return ReedSolomonDecode(received, size, missing, repair.symbols) && received == block;
}

TEST(ReedSolomon, AnyKFragmentsRebuildAFrame) {
  EXPECT_TRUE(rc::check([] {
    const auto k = *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint32_t>(1, 256));
    const auto sent = *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint32_t>(k, 256));
    const auto size = *rc::gen::inRange<size_t>(1, 1500);
    std::mt19937 random(*rc::gen::arbitrary<uint32_t>());
    const Bytes block = RandomBytes(k * size, random);
    RC_ASSERT(Rebuilds(block, size, RandomIds(0, sent, k, random)));
    RC_ASSERT_FALSE(Rebuilds(block, size, RandomIds(0, sent, k - 1, random)));
  }));
}

// ISA-L's other matrix, the Vandermonde one, fails some of these.
TEST(ReedSolomon, EverySixOfEighteenRebuildAFrame) {
  std::mt19937 random(1);
  const Bytes block = RandomBytes(6 * 64, random);
  for (uint32_t set = 0; set < 1U << 18; ++set) {
    if (std::popcount(set) != 6) continue;
    std::vector<uint32_t> labels;
    for (uint32_t rest = set; rest != 0; rest &= rest - 1) labels.push_back(std::countr_zero(rest));
    ASSERT_TRUE(Rebuilds(block, 64, labels)) << set;
  }
}

TEST(ReedSolomon, ExtremeShapes) {
  std::mt19937 random(1);
  EXPECT_TRUE(Rebuilds(RandomBytes(1408, random), 1408, {254}));
  EXPECT_TRUE(Rebuilds(RandomBytes(254, random), 1, RandomIds(1, 255, 254, random)));
  EXPECT_TRUE(Rebuilds(RandomBytes(255, random), 1, RandomIds(0, 255, 255, random)));
  EXPECT_TRUE(Rebuilds(RandomBytes(127 * 33, random), 33, RandomIds(128, 255, 127, random)));
  constexpr size_t kHuge = (1 << 20) + 5;
  EXPECT_TRUE(Rebuilds(RandomBytes(2 * kHuge, random), kHuge, {3, 9}));
}

TEST(ReedSolomon, ParityIsThatOfIsalsCauchyMatrix) {
  constexpr int kSource = 20;
  constexpr int kSize = 77;
  std::mt19937 random(1);
  const Bytes block = RandomBytes(kSource * kSize, random);
  Bytes matrix(kMaxReedSolomonSymbols * kSource);
  gf_gen_cauchy1_matrix(matrix.data(), kMaxReedSolomonSymbols, kSource);

  Bytes parity((kMaxReedSolomonSymbols - kSource) * kSize);
  ReedSolomonEncode(block, kSize, kSource, parity);
  for (size_t at = 0; at < parity.size(); ++at) {
    uint8_t expected = 0;
    for (size_t s = 0; s < kSource; ++s) {
      expected ^= gf_mul(matrix[(kSource + at / kSize) * kSource + s], block[s * kSize + at % kSize]);
    }
    ASSERT_EQ(parity[at], expected) << at;
  }
}

}  // namespace
}  // namespace pgdiode
