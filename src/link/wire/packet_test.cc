#include "link/wire/packet.h"

#include <gtest/gtest.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

class PacketTest : public ::testing::Test {
 protected:
  std::optional<Rejection> Verdict(ByteView datagram) {
    const auto opened = opener.Open(datagram);
    return opened ? std::nullopt : std::optional(opened.error());
  }

  const Bytes symbol = Noise(kMinSymbolSize, 1);
  const Packet packet{PacketType::kFragment, {{9, 3}, 40, 8, kMinSymbolSize}, 12, symbol};
  PacketSealer sealer{LinkKey(), {1}};
  PacketOpener opener{LinkKey()};
};

TEST_F(PacketTest, OpensOnceToWhatWasSealed) {
  const Bytes datagram = Sealed(sealer, packet);
  EXPECT_EQ(datagram.size(), symbol.size() + kPacketOverhead);
  EXPECT_EQ(AsText(datagram).find(AsText(symbol).substr(0, 8)), std::string_view::npos);
  const Packet opened = opener.Open(datagram).value();
  EXPECT_EQ(std::tie(opened.type, opened.range, opened.id), std::tie(packet.type, packet.range, packet.id));
  EXPECT_EQ(Copy(opened.payload), symbol);
  EXPECT_EQ(Verdict(datagram), Rejection::kReplayed);
}

TEST_F(PacketTest, BothKeysOpenDuringAChangeAndTheOldOneNotAfterIt) {
  const KeyRing plant = LinkKey();
  const KeyRing far = LinkKey();
  sealer = {plant, {1}};
  opener = PacketOpener(far);
  const std::array old = {Sealed(sealer, packet), Sealed(sealer, packet)};
  plant.Replace(TestKey(9));
  EXPECT_EQ(Verdict(Sealed(sealer, packet)), Rejection::kOtherKey);
  far.Replace(KeyRing(std::vector{TestKey(9), LinkKey()}));
  EXPECT_EQ(Verdict(Sealed(sealer, packet)), std::nullopt);
  EXPECT_EQ(Verdict(old[0]), std::nullopt);
  far.Replace(TestKey(9));
  EXPECT_EQ(Verdict(old[1]), Rejection::kOtherKey);
  EXPECT_EQ(Verdict(Sealed(sealer, packet)), std::nullopt);
  EXPECT_EQ(opener.missed(), 0);
}

TEST_F(PacketTest, AKeyThatComesBackRepeatsNoNonce) {
  const KeyRing plant = LinkKey();
  sealer = {plant, {1}};
  for (const uint8_t key : {1, 9, 1}) {
    plant.Replace(TestKey(key));
    EXPECT_EQ(Verdict(Sealed(sealer, packet)), key == 1 ? std::nullopt : std::optional(Rejection::kOtherKey));
  }
}

TEST_F(PacketTest, ReplaysAndLossAreCountedAcrossTheKeysOfOneSeries) {
  std::vector<Bytes> sent;
  for (uint64_t burst = 0; burst < 100; ++burst) {
    sealer.Renew(burst);
    sent.push_back(Sealed(sealer, packet));
  }
  for (size_t i = 0; i < sent.size(); i += 3) EXPECT_EQ(Verdict(sent[i]), std::nullopt);
  EXPECT_EQ(opener.missed(), 66);
  EXPECT_TRUE(opener.MayHaveOpened(sent[0]));
  EXPECT_FALSE(opener.MayHaveOpened(sent[1]));
  EXPECT_EQ(Verdict(sent[0]), Rejection::kReplayed);
  EXPECT_EQ(Verdict(sent[1]), std::nullopt);
}

TEST_F(PacketTest, TrailingZerosDoNotTravelButComeBack) {
  ASSERT_TRUE(opener.Open(Sealed(sealer, packet)));
  Bytes padded{1, 2, 3};
  padded.resize(kMinSymbolSize);
  const Bytes datagram = Sealed(sealer, {packet.type, packet.range, 0, padded});
  EXPECT_EQ(datagram.size(), 3 + kPacketOverhead);
  EXPECT_EQ(Copy(opener.Open(datagram)->payload), padded);
}

TEST_F(PacketTest, AFastLinkTrimsOnlyALoneSymbol) {
  PacketSealer fast(LinkKey(), {9}, PacketSealer::Trim::kLoneSymbols);
  Bytes padded{1, 2, 3};
  padded.resize(kMinSymbolSize);
  EXPECT_EQ(Sealed(fast, {packet.type, packet.range, 0, padded}).size(), kMinSymbolSize + kPacketOverhead);
  EXPECT_EQ(Sealed(fast, {packet.type, packet.range.Part(0, 1), 0, padded}).size(), 3 + kPacketOverhead);
}

TEST_F(PacketTest, EveryBitIsBoundAndAForgeryLeavesNoTrace) {
  ASSERT_TRUE(opener.Open(Sealed(sealer, packet)));
  const Bytes datagram = Sealed(sealer, packet);
  for (size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    Bytes forged = datagram;
    forged[bit / 8] ^= 1 << bit % 8;
    EXPECT_NE(Verdict(forged).value_or(Rejection::kReplayed), Rejection::kReplayed) << "bit " << bit;
  }
  EXPECT_EQ(opener.missed(), 0);
  EXPECT_EQ(Verdict(datagram), std::nullopt);
}

TEST_F(PacketTest, ATruncatedOrLengthenedPacketIsRejected) {
  Bytes datagram = Sealed(sealer, packet);
  for (size_t size = 0; size < datagram.size(); ++size) {
    EXPECT_EQ(Verdict(ByteView(datagram).first(size)),
              size < kPacketOverhead ? Rejection::kMalformed : Rejection::kBadSeal);
  }
  datagram.push_back(0);
  EXPECT_EQ(Verdict(datagram), Rejection::kMalformed);
}

TEST_F(PacketTest, AnotherHistoriansPacketIsRejectedEvenUnderOurTag) {
  PacketSealer other(TestKey(9), {1});
  Bytes datagram = Sealed(other, packet);
  EXPECT_EQ(Verdict(datagram), Rejection::kOtherKey);
  std::copy_n(Sealed(sealer, packet).begin(), 6, datagram.begin());
  EXPECT_EQ(Verdict(datagram), Rejection::kBadSeal);
}

TEST_F(PacketTest, ASoundSealDoesNotExcuseAnImpossibleHeader) {
  constexpr uint32_t kSize = kMinSymbolSize;
  const Bytes oversized(kMaxSymbolSize + 1, 1);
  const std::vector<Packet> impossible = {
      {static_cast<PacketType>(4), packet.range},
      {PacketType::kBeacon, {}, 0, oversized},
      {PacketType::kFragment, packet.range, 0, oversized},
      {PacketType::kFragment, packet.range, 255},
      {PacketType::kFragment, {{0, 0}, 0, 1, kSize}},
      {PacketType::kFragment, {{1, 0}, 0, 0, kSize}},
      {PacketType::kFragment, {{1, 0}, 0, 256, kSize}},
      {PacketType::kFragment, {{1, 0}, kMaxSegmentSymbols, 1, kSize}},
      {PacketType::kFragment, {{1, 0}, 0, 1, kSize - 1}},
      {PacketType::kFragment, {{1, 0}, 0, 1, kMaxSymbolSize + 1}},
      {PacketType::kFountain, packet.range, packet.range.count - 1},
      {PacketType::kFountain, packet.range, kMaxRaptorQId + 1},
  };
  for (size_t row = 0; row < impossible.size(); ++row)
    EXPECT_EQ(Verdict(Sealed(sealer, impossible[row])), Rejection::kMalformed) << "row " << row;
}

TEST_F(PacketTest, ARestartedSenderHasANewKeyAndLossIsCountedAcrossSessions) {
  std::set<Bytes> ciphertexts;
  for (uint8_t start = 0; start < 40; ++start) {
    PacketSealer restarted(LinkKey(), {start});
    const Bytes first = Sealed(restarted, packet);
    ciphertexts.insert(Copy(ByteView(first).subspan(100, 16)));
    Sealed(restarted, packet);
    ASSERT_TRUE(opener.Open(first) && opener.Open(Sealed(restarted, packet)));
  }
  EXPECT_EQ(ciphertexts.size(), 40);
  EXPECT_EQ(opener.missed(), 40);
}

}  // namespace
}  // namespace pgdiode
