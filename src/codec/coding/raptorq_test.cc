#include "codec/coding/raptorq.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <future>

#include "codec/coding/raptorq_solver.h"
#include "codec/coding/raptorq_tables.h"
#include "tests/fixtures/test_blocks.h"

namespace pgdiode {
namespace {

using raptorq::Code;

// Decodes a random block from the ids given. Whatever the decoder answers, its bytes must match the answer.
bool Decodes(uint32_t k, size_t size, const std::vector<uint32_t>& missing, const std::vector<uint32_t>& ids,
             std::mt19937& random) {
  const Bytes block = RandomBytes(k * size, random);
  const RaptorQEncoder encoder(block, size);
  const RepairSet repair(ids, size, [&](uint32_t id, MutableBytes out) { encoder.Encode(id, out); });
  Bytes received = Damaged(block, size, missing);
  const bool decoded = RaptorQDecode(received, size, missing, repair.symbols);
  EXPECT_TRUE(received == (decoded ? block : Damaged(block, size, missing))) << "K=" << k << " T=" << size;
  return decoded;
}

bool Decodes(uint32_t k, size_t size, uint32_t lost, uint32_t surplus, std::mt19937& random) {
  const uint32_t first_id = k + random() % 1'000'000;
  const auto missing = RandomIds(0, k, lost, random);
  const auto ids = RandomIds(first_id, first_id + 2 * (lost + surplus), lost + surplus, random);
  return Decodes(k, size, missing, ids, random);
}

TEST(RaptorQ, BlocksOfOnePaddedSizeShareAPlanButNoSymbols) {
  std::mt19937 random(1);
  ASSERT_EQ(raptorq::Code(2990).k_prime, raptorq::Code(3000).k_prime);
  for (const auto& [k, size] : {std::pair{2995U, 8U}, {3000, 24}, {2990, 16}}) {
    const Bytes block = RandomBytes(size_t{k} * size, random);
    Bytes again(block.size());
    const RaptorQEncoder encoder(block, size);
    encoder.Encode(0, again);
    EXPECT_EQ(again, block);

    Bytes bytes(size_t{4} * size);
    encoder.Encode(k, bytes);
    std::vector<RepairSymbol> repair;
    for (uint32_t i = 0; i < 4; ++i)
      repair.push_back({k + i, ByteView(bytes).subspan(size_t{i} * size, size)});
    const std::vector<uint32_t> missing{0, k - 1};
    again = Damaged(block, size, missing);
    ASSERT_TRUE(RaptorQDecode(again, size, missing, repair));
    EXPECT_EQ(again, block);
  }
}

TEST(RaptorQ, EverySmallBlockSurvivesAnyShareOfLoss) {
  std::mt19937 random(1);
  for (uint32_t k = 1; k <= 130; ++k) {
    for (const uint32_t lost : {1U, (k + 1) / 2, k}) {
      for (const uint32_t surplus : {2, 8, 30}) {
        EXPECT_TRUE(Decodes(k, 1 + random() % 200, lost, surplus, random)) << k << " " << lost;
      }
    }
  }
}

TEST(RaptorQ, AnySymbolSize) {
  std::mt19937 random(1);
  for (const size_t size : {1, 2, 15, 16, 17, 63, 64, 65, 1344, 1400, 1408, 8961}) {
    for (const uint32_t lost : {3, 150}) EXPECT_TRUE(Decodes(300, size, lost, 2, random)) << size;
  }
}

// Such blocks are decoded in slices, the last of which may overlap.
TEST(RaptorQ, LargeBlocksOfRaggedSymbols) {
  std::mt19937 random(1);
  for (const size_t size : {769, 1400, 1537}) {
    for (const uint32_t lost : {3, 2000}) EXPECT_TRUE(Decodes(2000, size, lost, 2, random)) << size;
  }
}

TEST(RaptorQ, LargeBlocks) {
  std::mt19937 random(1);
  for (const uint32_t k : {1000U, 11'999U, kMaxRaptorQSymbols}) {
    for (const uint32_t lost : {1U, k / 50, k / 2, k}) {
      for (const uint32_t surplus : {2, 40})
        EXPECT_TRUE(Decodes(k, 16, lost, surplus, random)) << k << " " << lost;
    }
  }
}

TEST(RaptorQ, RepairAloneRebuildsASegment) {
  std::mt19937 random(1);
  EXPECT_TRUE(Decodes(12'000, 1408, 12'000, 2, random));
}

TEST(RaptorQ, BurstOfLossWithFarMoreRepairThanNeeded) {
  std::mt19937 random(1);
  EXPECT_TRUE(
      Decodes(2000, 64, RandomIds(500, 900, 400, random), RandomIds(2000, 72'000, 70'000, random), random));
}

TEST(RaptorQ, EncoderIsSystematicForEveryKPrime) {
  std::mt19937 random(1);
  for (size_t i = 0; i < raptorq::kParameterTable.size(); i += i < 150 ? 1 : 25) {
    const Bytes block = RandomBytes(raptorq::kParameterTable[i].k_prime, random);
    Bytes source(block.size());
    RaptorQEncoder(block, 1).Encode(0, source);
    ASSERT_TRUE(source == block) << block.size();
  }
}

// Round trips would not notice a change in the code itself. These bytes were recorded from a build that
// passed RaptorQVectors, and guard the wire format where that test has no file to read.
TEST(RaptorQ, RepairSymbolsNeverChange) {
  std::mt19937 random(1);
  for (const auto& [k, expected] : {std::pair<size_t, uint64_t>{1, 0x6e2e0e7636198095},
                                    {100, 0x8cabcdee67c9373e},
                                    {12'000, 0xd6f88302da638466}}) {
    Bytes last_two(8);
    RaptorQEncoder(RandomBytes(k * 4, random), 4).Encode(kMaxRaptorQId - 1, last_two);
    EXPECT_EQ(ByteReader(last_two).U64(), expected) << k;
  }
}

TEST(RaptorQ, EncoderDoesNotKeepTheBlock) {
  std::mt19937 random(1);
  Bytes block = RandomBytes(30 * 64, random);
  const Bytes original = block;
  const RaptorQEncoder encoder(block, 64);
  std::fill(block.begin(), block.end(), 0);
  encoder.Encode(0, block);
  EXPECT_EQ(block, original);
}

// The rank of RFC 6330's matrix A, by schoolbook elimination.
size_t Rank(const Code& code, const std::vector<uint32_t>& internal_ids) {
  raptorq::SparseMatrix sparse;
  code.AddLdpcRows(sparse);
  Code::RowBuffer buffer;
  for (const uint32_t id : internal_ids) sparse.AddRow(code.SymbolRow(id, buffer));
  std::vector<Bytes> rows(sparse.rows() + code.h, Bytes(code.l));
  for (uint32_t row = 0; row < sparse.rows(); ++row) {
    for (const raptorq::Column column : sparse[row]) rows[row][column] ^= 1;
  }
  const auto taps = code.Taps();
  for (uint32_t r = 0; r < code.h; ++r) {
    Bytes& row = rows[sparse.rows() + r];
    row[taps.size()] = gf256::kExp[r];
    row[taps.size() + 1 + r] = 1;
    for (size_t j = taps.size(); j-- > 0;) {
      row[j] = gf_mul(row[j + 1], 2) ^ (taps[j].first == r || taps[j].second == r);
    }
  }

  size_t rank = 0;
  for (size_t column = 0; column < code.l; ++column) {
    const auto found = std::find_if(rows.begin(), rows.end(), [&](const Bytes& row) { return row[column]; });
    if (found == rows.end()) continue;
    const Bytes pivot = *found;
    ++rank;
    for (Bytes& row : rows) {
      const uint8_t factor = gf_mul(row[column], gf_inv(pivot[column]));
      for (size_t i = column; factor != 0 && i < code.l; ++i) row[i] ^= gf_mul(pivot[i], factor);
    }
  }
  return rank;
}

// Section 5.8: decode whenever that is possible at all, which with K symbols must be 99 times in 100.
TEST(RaptorQ, FailsOnlyWhenTheSymbolsDoNotDetermineTheBlock) {
  constexpr int kTrials = 4000;
  std::mt19937 random(1);
  int failures = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    const Code code(1 + random() % 26);
    const auto missing = RandomIds(0, code.k, code.k - random() % code.k / 2, random);
    const auto ids = RandomIds(code.k, 1000, missing.size(), random);
    std::vector<uint32_t> held;
    for (uint32_t id = 0; id < code.k_prime; ++id) {
      if (!std::binary_search(missing.begin(), missing.end(), id)) held.push_back(id);
    }
    for (const uint32_t id : ids) held.push_back(code.InternalId(id));

    const bool decoded = Decodes(code.k, 4, missing, ids, random);
    ASSERT_EQ(decoded, Rank(code, held) == code.l) << trial;
    failures += !decoded;
  }
  EXPECT_GT(failures, 0);
  EXPECT_LE(failures, kTrials / 100);
}

// Ids whose rows are all long defeat peeling.
std::vector<uint32_t> LongRows(const Code& code) {
  Code::RowBuffer buffer;
  std::vector<uint32_t> ids;
  for (uint32_t id = code.k; ids.size() < code.k + 10; ++id) {
    if (code.SymbolRow(code.InternalId(id), buffer).size() > 30) ids.push_back(id);
  }
  return ids;
}

TEST(RaptorQ, HostileIdsCostBoundedWork) {
  std::mt19937 random(1);
  EXPECT_TRUE(Decodes(600, 8, RandomIds(0, 600, 600, random), LongRows(Code(600)), random));
  EXPECT_FALSE(Decodes(8000, 8, RandomIds(0, 8000, 8000, random), LongRows(Code(8000)), random));
}

TEST(RaptorQ, EveryKernelDecodesWhatTheBestEncodedAtAnyAlignment) {
  constexpr uint32_t kSymbols = 2000;
  constexpr size_t kSize = 1001;
  std::mt19937 random(1);
  const Bytes block = RandomBytes(kSymbols * kSize, random);
  const RaptorQEncoder encoder(block, kSize);
  for (const uint32_t lost : {5U, kSymbols}) {
    const auto missing = RandomIds(0, kSymbols, lost, random);
    const RepairSet repair(RandomIds(kSymbols, 9000, lost + 2, random), kSize,
                           [&](uint32_t id, MutableBytes out) { encoder.Encode(id, out); });
    for (const Kernels& kernels : SupportedKernels()) {
      Bytes received = Damaged(block, kSize, missing);
      const auto plan = raptorq::MakePlan(received, kSize, missing, repair.symbols);
      ASSERT_TRUE(plan.has_value());
      Rebuild(*plan, missing, received, kernels);
      EXPECT_TRUE(received == block) << kernels.name;
    }
  }
}

TEST(RaptorQ, ConcurrentCalls) {
  std::vector<std::future<void>> threads;
  for (uint32_t seed = 1; seed <= 4; ++seed) {
    threads.push_back(std::async(std::launch::async, [seed] {
      std::mt19937 random(seed);
      for (uint32_t k = 50; k <= 1000; k += 50) EXPECT_TRUE(Decodes(k, 128, k / seed, 3, random));
    }));
  }
}

}  // namespace
}  // namespace pgdiode
