#include "link/wire/log_digest.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "link/wire/unknown_hash.h"
#include "tests/fakes/fake_plant.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

constexpr WalLayout kLayout = FakePlant::kSmallLayout;
constexpr Lsn kSegment = kLayout.segment_bytes;

// What one who begins to read at `from` knows at the end of the WAL.
LogPoint ReadFrom(const WalHistory& wal, Lsn from) {
  LogHasher hasher(kLayout, from, {});
  hasher.Add(wal.Read(from, wal.end()));
  return hasher.point(1);
}

TEST(AnchorTest, OnlyCommitsAndAbortsBearTheTime) {
  for (const auto& [info, anchors] : std::map<uint8_t, bool>{{0x00, true},
                                                             {0x10, false},  // Prepare.
                                                             {0x20, true},
                                                             {0x30, true},
                                                             {0x40, true},
                                                             {0x50, false},  // Subtransactions.
                                                             {0x60, false},  // Invalidations.
                                                             {0x80, true}}) {
    WalHistory wal(kLayout);
    wal.Append(WalHistory::kHeap, Noise(10, 1), info);
    wal.Append(WalHistory::kTransaction, Noise(10, 1), info);
    EXPECT_EQ(ReadFrom(wal, wal.begin()).anchor.here, anchors) << int{info};
  }
}

TEST(AnchorTest, ACommitThatLiesInTwoSegmentsAnchorsNeither) {
  WalHistory wal(kLayout);
  wal.Append(WalHistory::kTransaction, Noise(kSegment, 1));
  EXPECT_FALSE(ReadFrom(wal, wal.begin()).anchor.known());
  EXPECT_FALSE(ReadFrom(wal, wal.begin() + kSegment).anchor.known());
}

RC_GTEST_PROP(AnchorTest, DependsNeitherOnCutsNorOnWhereReadingBegan, (uint32_t seed)) {
  std::mt19937 random(seed);
  FakePlant plant(kLayout, seed);
  for (int step = 0; step < 6; ++step) {
    plant.Import(random() % (2 * kSegment));
    if (random() % 3 == 0) plant.Commit();
    if (random() % 5 == 0) plant.SwitchSegment();
  }
  const WalHistory& wal = plant.wal();
  const LogPoint whole = ReadFrom(wal, wal.begin());
  const Lsn last = kLayout.SegmentStart(wal.end() - 1);
  for (Lsn from = wal.begin(); from < last; from += kSegment) {
    LogHasher hasher(kLayout, from, {});
    while (hasher.position() < wal.end())
      hasher.Add(
          wal.Read(hasher.position(), std::min<Lsn>(wal.end(), hasher.position() + 1 + random() % 9000)));
    LogPoint expected = whole;
    if (from > wal.AnchorSegment(last)) expected.anchor.earlier.reset();
    RC_ASSERT(hasher.point(1) == expected);
  }
}

TEST(AnchorTest, IsChainedAsTheWireFormatSays) {
  FakePlant plant;
  plant.Import(3 * kSegment);
  const WalHistory& wal = plant.wal();
  const auto hash = [](ByteView first, ByteView second = {}) {
    Sha256 sha;
    sha.Add(first);
    sha.Add(second);
    LogDigest::Hash half{};
    std::copy_n(sha.value().begin(), half.size(), half.begin());
    return half;
  };
  LogDigest::Hash earlier{};
  for (Lsn at = wal.begin(); at < wal.begin() + 3 * kSegment; at += kSegment) {
    EXPECT_EQ(wal.PointAt(at + kSegment + 1).anchor.earlier, earlier);
    earlier = hash(earlier, hash(wal.Read(at, at + kSegment)));
  }
}

TEST(CompareTest, AnImportProvesNothingWithoutTheCommitBeforeIt) {
  FakePlant plant;
  const FakePlant::Image image = plant.Snapshot();
  plant.Commit();
  const Lsn end = plant.Import(5 * kSegment);
  const WalHistory first = plant.wal();
  plant.RestoreAndRepeat(image);
  const WalHistory second = plant.wal().Fork(end, 0);

  const auto far = [](const WalHistory& wal) { return ReadFrom(wal, wal.begin()); };
  const auto near = [](const WalHistory& wal) { return ReadFrom(wal, wal.begin() + kSegment); };
  ASSERT_EQ(far(first).digest, far(second).digest);
  EXPECT_EQ(Compare(far(first), far(first)), Kinship::kSame);
  EXPECT_EQ(Compare(far(first), far(second)), Kinship::kDiffers);
  EXPECT_EQ(Compare(far(first), near(second)), Kinship::kUnproven);
  EXPECT_EQ(Compare(near(first), far(first)), Kinship::kUnproven);
  EXPECT_EQ(Compare(near(first), near(first)), Kinship::kUnproven);
}

TEST(CompareTest, OneSideThatKnowsOfACommitWithinTheDigestIsEnough) {
  const LogPoint bare{1, 100};
  for (const Anchor& anchor : {Anchor{.here = true}, Anchor{.earlier = LogDigest::Hash{}}}) {
    EXPECT_EQ(Compare(bare, {1, 100, {}, anchor}), Kinship::kSame);
    EXPECT_EQ(Compare({1, 100, {}, anchor}, bare), Kinship::kSame);
    EXPECT_EQ(Compare(bare, {1, 100, {{1}}, anchor}), Kinship::kDiffers);
    EXPECT_EQ(Compare(bare, {2, 100, {}, anchor}), Kinship::kDiffers);
    EXPECT_EQ(Compare(bare, {1, 101, {}, anchor}), Kinship::kUnproven);
  }
}

TEST(CompareTest, WithoutThePreviousSegmentOnlyACommitInThisOneIsProof) {
  const LogPoint first{1, 100, {kUnknownHash, {2}}};
  EXPECT_EQ(Compare(first, {1, 100, {{1}, {2}}, {.here = true}}), Kinship::kSame);
  EXPECT_EQ(Compare(first, {1, 100, {{1}, {3}}, {.here = true}}), Kinship::kDiffers);
  EXPECT_EQ(Compare({1, 100, {{1}, {2}}, {.earlier = LogDigest::Hash{}}}, first), Kinship::kUnproven);
  EXPECT_EQ(CompareAcross({1, 64, {{}, {1}}, {.here = true}}, first), Kinship::kUnproven);
  EXPECT_FALSE(AnchorAfter({1, 128, first.digest, {.earlier = LogDigest::Hash{}}}).known());
}

TEST(AnchorTest, TravelsInBeaconsAndInTheNotesOfAPackedFrame) {
  Beacon beacon = TestBeacon(1, 1);
  beacon.plant->cut.anchor = {true, LogDigest::Hash{7}};
  beacon.left = {8, 9};
  const Beacon heard = Beacon::Parse(beacon.Sign(PlantSigner()), PlantVerifier()).value();
  EXPECT_EQ(heard.plant->cut, beacon.plant->cut);
  EXPECT_EQ(heard.left, beacon.left);

  const FrameNotes notes{.earlier = LogDigest::Hash{}};
  const Bytes content = Noise(1000, 1);
  EXPECT_EQ(Copy(FrameBody({}, content).With(notes).bytes()), Copy(FrameBody(notes, content).bytes()));
  EXPECT_EQ(TestRun().Next(content, notes, {}).Notes().value(), notes);
}

}  // namespace
}  // namespace pgdiode
