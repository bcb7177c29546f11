// The contract that both decoders share.
#include <gtest/gtest.h>

#include "codec/coding/raptorq.h"
#include "codec/coding/reed_solomon.h"
#include "tests/fixtures/test_blocks.h"

namespace pgdiode {
namespace {

constexpr size_t kSize = 40;

struct Codec {
  const char* name;
  void (*encode)(ByteView block, size_t symbol_size, uint32_t first_id, MutableBytes out);
  decltype(&ReedSolomonDecode) decode;
  uint32_t max_symbols;
  uint32_t max_id;
};

void PrintTo(const Codec& codec, std::ostream* out) { *out << codec.name; }

void RaptorQEncode(ByteView block, size_t symbol_size, uint32_t first_id, MutableBytes out) {
  RaptorQEncoder(block, symbol_size).Encode(first_id, out);
}

class DecoderContract : public testing::TestWithParam<Codec> {
 protected:
  std::mt19937 random_{1};
  const Bytes block_ = RandomBytes(8 * kSize, random_);
  const std::vector<uint32_t> missing_ = {0, 3, 7};
  const RepairSet repair_{std::vector<uint32_t>{GetParam().max_id, 8, 20}, kSize,
                          [&](uint32_t id, MutableBytes out) { GetParam().encode(block_, kSize, id, out); }};
  const Bytes rubbish_ = RandomBytes(kSize, random_);
  const Bytes damaged_ = Damaged(block_, kSize, missing_);
  Bytes received_ = damaged_;

  std::vector<RepairSymbol> WithUseless(std::vector<RepairSymbol> symbols) const {
    const std::vector<RepairSymbol> useless = {{3, rubbish_},
                                               {GetParam().max_id + 1, rubbish_},
                                               {UINT32_MAX, rubbish_},
                                               {8, ByteView(rubbish_).first(kSize - 1)},
                                               {9, block_},
                                               {10, {}}};
    symbols.insert(symbols.begin(), useless.begin(), useless.end());
    symbols.push_back({8, rubbish_});
    return symbols;
  }
};

TEST_P(DecoderContract, UselessRepairIsIgnored) {
  EXPECT_TRUE(GetParam().decode(received_, kSize, missing_, WithUseless(repair_.symbols)));
  EXPECT_EQ(received_, block_);
}

TEST_P(DecoderContract, TooLittleRepairLeavesTheBlockUntouched) {
  EXPECT_FALSE(
      GetParam().decode(received_, kSize, missing_, WithUseless({repair_.symbols[0], repair_.symbols[1]})));
  EXPECT_EQ(received_, damaged_);
}

TEST_P(DecoderContract, NothingMissingNeedsNoRepair) {
  EXPECT_TRUE(GetParam().decode(received_, kSize, {}, {}));
  EXPECT_EQ(received_, damaged_);
}

TEST_P(DecoderContract, BadListsOfMissingSymbolsAreRefused) {
  for (const std::vector<uint32_t>& missing : {std::vector<uint32_t>{8}, {3, 3}, {3, 0}, {0, UINT32_MAX}}) {
    EXPECT_FALSE(GetParam().decode(received_, kSize, missing, repair_.symbols));
  }
  EXPECT_EQ(received_, damaged_);
}

TEST_P(DecoderContract, BadBlocksAreRefused) {
  Bytes too_many(GetParam().max_symbols + 1);
  EXPECT_FALSE(GetParam().decode(too_many, 1, {}, {}));
  EXPECT_FALSE(GetParam().decode({}, kSize, {}, {}));
  EXPECT_FALSE(GetParam().decode(received_, 0, {}, {}));
  EXPECT_FALSE(GetParam().decode(received_, kSize + 1, {}, {}));
}

INSTANTIATE_TEST_SUITE_P(Codes, DecoderContract,
                         testing::Values(Codec{"ReedSolomon", ReedSolomonEncode, ReedSolomonDecode, 255, 254},
                                         Codec{"RaptorQ", RaptorQEncode, RaptorQDecode, kMaxRaptorQSymbols,
                                               kMaxRaptorQId}));

}  // namespace
}  // namespace pgdiode
