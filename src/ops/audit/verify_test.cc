#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "tests/fakes/wal_history.h"
#include "tests/fixtures/audit_fixture.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr Lsn kEnd = Lsn{5} * kWalSegment;

struct Evidence {
  void Store(const std::vector<Frame>& frames, const Path& directory = "/data/spool") {
    const auto spool = Spool::Open(disk, directory, PlantVerifier()).value();
    for (const Frame& frame : frames) CHECK(spool->Put(frame));
    CHECK(spool->Sync());
  }
  void Write(ByteView file) {
    CHECK(disk.MakeDirectories("/media") && disk.ReplaceFile("/media/export", AsText(file)));
  }
  Findings Check(const std::vector<Path>& paths = {"/data"}) { return VerifyNow(disk, paths).value(); }
  Bytes ChangedAt(Lsn lsn) const {
    Bytes other = wal;
    other[lsn] ^= 1;
    return other;
  }

  MemoryDisk disk;
  const Bytes wal = Noise(kEnd, 1);
};

class VerifyTest : public ::testing::Test, public Evidence {};

TEST(VerifyAnchorsTest, RunsWithEqualDigestsAndNoCommitAreJudgedByWhatCameEarlier) {
  using Earlier = std::optional<LogDigest::Hash>;
  const auto check = [](const Earlier& first, const Earlier& second) {
    Evidence evidence;
    evidence.Store(CutRun(1, evidence.wal, kWalSegment, 12'000, 1500, PlantSigner(), {.earlier = first}));
    evidence.Store(CutRun(2, evidence.wal, 11'000, 14'000, 700, PlantSigner(), {.earlier = second}));
    const Findings findings = evidence.Check();
    return findings.forks.empty() ? findings.unproven.empty() ? "same" : "unproven" : "fork";
  };
  EXPECT_STREQ(check({{1}}, {{1}}), "same");
  EXPECT_STREQ(check({{1}}, {{2}}), "fork");
  EXPECT_STREQ(check({}, {{2}}), "unproven");
  EXPECT_STREQ(check({}, LogDigest::Hash{}), "same");
  EXPECT_STREQ(check({}, {}), "unproven");
}

// WAL with records, in runs that know nothing of what came before them, as those of 0.1.0.
class VerifyRecordsTest : public ::testing::Test, public Evidence {
 protected:
  Lsn Append(uint8_t rmid, size_t bytes) {
    history.Append(rmid, Noise(bytes, history.end()));
    return history.end();
  }
  Findings CheckRuns(const std::vector<Lsn>& ends, std::optional<Lsn> rotten = {}) {
    Bytes bytes(history.begin());
    ByteWriter(bytes).Raw(history.Read(history.begin(), history.end()));
    if (rotten) bytes[*rotten] ^= 1;
    const Path spool = fmt::format("/{}/spool", ++checks);
    for (size_t i = 1; i < ends.size(); ++i)
      Store(CutRun(i, bytes, ends[i - 1], ends[i], 1504, PlantSigner(), {}), spool);
    return Check({spool});
  }

  WalHistory history{{kSystem, kWalSegment, 1024}};
  int checks = 0;
};

TEST_F(VerifyRecordsTest, RunsAreOneLogOnlyIfTheyShareACommit) {
  const Lsn committed = Append(WalHistory::kTransaction, 100);
  const Lsn end = Append(WalHistory::kHeap, 4 * kWalSegment);
  for (const Lsn joint : {committed, Lsn{2} * kWalSegment, Lsn{2} * kWalSegment + 800})
    EXPECT_THAT(CheckRuns({kWalSegment, joint, end}).Faults({}), IsEmpty()) << joint;
  for (const Lsn joint : {committed - 64, Lsn{3} * kWalSegment, Lsn{3} * kWalSegment + 800}) {
    const Findings findings = CheckRuns({kWalSegment, joint, end});
    EXPECT_THAT(findings.Faults({}), ElementsAre("1 join that cannot be proven")) << joint;
    EXPECT_EQ(findings.Faults(Interval(joint - 1, joint + 1)), findings.Faults({}));
  }
}

TEST_F(VerifyRecordsTest, RotIsFoundAnywhereInARecordThatCrossesSegmentsAndRuns) {
  const Lsn start = Append(WalHistory::kTransaction, 100);
  const Lsn end = Append(WalHistory::kHeap, 3 * kWalSegment);
  for (const std::vector<Lsn>& ends :
       {std::vector<Lsn>{kWalSegment, end},
        {kWalSegment, start + 800, 2 * kWalSegment + 800, 3 * kWalSegment, end}}) {
    EXPECT_THAT(CheckRuns(ends).damage, IsEmpty());
    for (Lsn rotten = start + 100; rotten < end; rotten += 1024)
      EXPECT_THAT(CheckRuns(ends, rotten).damage, ElementsAre(HasSubstr("fails its CRC"))) << rotten;
  }
}

TEST_F(VerifyTest, AnUnprovenOverlapCountsThoughItEndsBeyondTheRange) {
  Store(CutRun(1, wal, 0, 6'000, 500, PlantSigner(), {}));
  Store(CutRun(2, wal, 2'000, 7'000, 500, PlantSigner(), {}));
  EXPECT_THAT(Check().Faults(Interval(1'000, 5'000)), ElementsAre("1 join that cannot be proven"));
}

TEST_F(VerifyTest, RunsThatOverlapOrMeetAreOneLogHoweverTheyAreCut) {
  Store(CutRun(1, wal, 0, 20'000, 1500));
  Store(CutRun(2, wal, 7'001, 30'000, 777));
  Store(CutRun(3, wal, 30'000, kEnd, 5000));
  const Findings findings = Check();
  EXPECT_THAT(findings.Faults({}), IsEmpty());
  EXPECT_EQ(findings.clusters.at(kSystem).wal, Intervals(Interval(0, kEnd)));
  EXPECT_EQ(findings.clusters.at(kSystem).runs.at(2).wal, Intervals(Interval(7'001, 30'000)));
  EXPECT_EQ(findings.keys.at(IdOf(PlantSigner().public_key())).frames, 15 + 31 + 3);
}

TEST_F(VerifyTest, WithNoCommitInSightTheyAreWholeButNotProvenAndAGapIsStillNamed) {
  Store(CutRun(1, wal, 0, 20'000, 1500, PlantSigner(), {}));
  Store(CutRun(3, wal, 30'000, kEnd, 5000, PlantSigner(), {}));
  EXPECT_THAT(Check().Faults({}), ElementsAre("1 gap"));
  Write(ExportOf(CutRun(2, wal, 7'001, 30'000, 777, PlantSigner(), {})));
  const Findings findings = Check({"/data", "/media/export"});
  EXPECT_THAT(findings.Faults({}), ElementsAre("2 joins that cannot be proven"));
  EXPECT_EQ(findings.clusters.at(kSystem).wal, Intervals(Interval(0, kEnd)));
}

TEST_F(VerifyTest, AGapIsNamedAndAnExportCanFillIt) {
  Store(CutRun(1, wal, 0, 9'000, 1500));
  Store(CutRun(2, wal, 12'000, kEnd, 1500));
  const Findings findings = Check();
  EXPECT_THAT(findings.Faults({}), ElementsAre("1 gap"));
  EXPECT_EQ(Findings::Gaps(findings.clusters.at(kSystem), {}), Intervals(Interval(9'000, 12'000)));
  EXPECT_THAT(findings.Faults(Interval(12'000, kEnd)), IsEmpty());
  EXPECT_THAT(findings.Faults(Interval(12'000, kEnd + 1)), ElementsAre("1 gap"));
  Write(ExportOf(CutRun(3, wal, kWalSegment, 12'500, 900)));
  EXPECT_THAT(Check({"/data", "/media/export"}).Faults({}), IsEmpty());
}

RC_GTEST_FIXTURE_PROP(VerifyTest, TwoRunsForkExactlyIfTheirWalDiffersBeforeBothEnd, ()) {
  const auto position = [](Lsn least, Lsn most) {
    return *rc::gen::resize(100, rc::gen::inRange(least, most));
  };
  const Lsn first_end = position(1, kEnd - 1);
  const Lsn second_start = position(0, first_end + 1);
  const Lsn second_end = position(second_start + 1, kEnd);
  // A digest covers its own WAL segment and the one before.
  const Lsn changed =
      position(std::max<Lsn>(second_start / kWalSegment, 1) * kWalSegment - kWalSegment, kEnd);
  for (const FrameNotes& notes : {FrameNotes{.earlier = LogDigest::Hash{}}, FrameNotes{}}) {
    Evidence own;
    own.Store(CutRun(1, wal, 0, first_end, position(500, 9000), PlantSigner(), notes));
    own.Store(
        CutRun(2, ChangedAt(changed), second_start, second_end, position(500, 9000), PlantSigner(), notes));
    const Findings findings = own.Check();
    RC_ASSERT((findings.unproven.empty() || !notes.earlier) && findings.damage.empty());
    RC_ASSERT(findings.forks.size() == size_t{changed < std::min(first_end, second_end)});
    for (const Join& fork : findings.forks) RC_ASSERT(changed < fork.lsn);
  }
}

TEST_F(VerifyTest, RunsThatMeetInASegmentWhoseStartIsMissingAreNotCalledOneLog) {
  Store(CutRun(1, wal, 1'000, 3'000, 500));
  Store(CutRun(2, ChangedAt(2'000), 3'000, kEnd, 1500));
  const Findings findings = Check();
  EXPECT_THAT(findings.Faults({}), ElementsAre("1 join that cannot be proven"));
  EXPECT_THAT(findings.Faults(Interval(3'000, kEnd)), IsEmpty());
}

TEST_F(VerifyTest, AFrameSplicedInWithAStolenKeyBreaksTheDigestsAfterIt) {
  std::vector<Frame> frames = CutRun(1, wal, 0, kEnd, 1500);
  frames[2] = CutRun(1, ChangedAt(3'100), 0, kEnd, 1500)[2];
  Store(frames);
  EXPECT_THAT(Check().damage, ElementsAre(HasSubstr("the frame at 0/1194 is signed, but its digest is not")));
}

TEST_F(VerifyTest, EachRefusalHasItsKeyAndItsRange) {
  std::vector<Frame> frames = CutRun(1, wal, 0, 6'000, 1500);
  Bytes forged = Copy(frames[1].bytes());
  forged[200] ^= 1;
  FixChecksum(forged);
  frames[1] = *Frame::Parse(forged);
  frames[2] = CutRun(1, wal, 0, 6'000, 1500, Impostor())[2];
  Store(frames);
  const PublicKey key = PlantSigner().public_key();
  const Findings findings = VerifyNow(disk, {"/data"}, {"h1", {{key, Extent{kSystem, 5'000}}}}).value();
  using enum Verifier::Verdict;
  EXPECT_EQ(findings.clusters.at(kSystem).wal, Intervals(Interval(0, 1500)));
  EXPECT_EQ(findings.refused.at({kForged, IdOf(key)}).wal, Intervals(Interval(1500, 3000)));
  EXPECT_EQ(findings.refused.at({kUnknownKey, IdOf(Impostor().public_key())}).wal,
            Intervals(Interval(3000, 4500)));
  EXPECT_EQ(findings.refused.at({kRevoked, IdOf(key)}).wal, Intervals(Interval(4500, 6000)));
  EXPECT_THAT(findings.Faults({}), ElementsAre("3 frames that are refused"));
}

TEST_F(VerifyTest, AFrameThatTheNodeTurnedAwayIsListedButIsNoFault) {
  Store(CutRun(1, wal, 0, 3'000, 1500));
  const Frame forged = CutRun(1, wal, 0, 4'500, 1500, Impostor())[2];
  ASSERT_TRUE(Spool::Open(disk, "/data/spool", PlantVerifier())
                  .value()
                  ->PutLoose(forged.header().place, forged.Padded()));
  const Findings findings = Check();
  EXPECT_EQ(findings.refused.at({Verifier::Verdict::kUnknownKey, forged.key(), false}).frames, 1);
  EXPECT_THAT(findings.Faults({}), IsEmpty());
}

TEST_F(VerifyTest, RotInASpoolsLastFrameIsDamageThoughItLeavesNoGap) {
  Store(CutRun(1, wal, 0, 3'000, 1500));
  ASSERT_TRUE(disk.FlipBit("/data/spool/" + SegmentFileName({1, 0}), SymbolOffset(4, kMinSymbolSize)));
  EXPECT_THAT(Check().damage, ElementsAre(HasSubstr("symbols 3 to 6 were stored")));
}

TEST_F(VerifyTest, AnExportIsReadOnBeyondDamageAndMustEndProperly) {
  const std::vector<Frame> frames = CutRun(1, wal, 0, 6'000, 1500);
  Bytes file = ExportOf(frames);
  constexpr size_t kSeal = 32;  // What each entry adds, and so the whole of the end.
  const size_t second = ExportOf({frames[0]}).size() - kSeal;
  file[second + 300] ^= 1;
  file.pop_back();
  Write(file);
  const Findings findings = Check({"/media/export"});
  EXPECT_THAT(findings.damage, ElementsAre(fmt::format("/media/export: bytes {} to {} are no frame", second,
                                                       second + kSeal + frames[1].bytes().size()),
                                           fmt::format("/media/export: damaged or cut short from byte {} on",
                                                       file.size() + 1 - kSeal)));
  EXPECT_EQ(Findings::Gaps(findings.clusters.at(kSystem), {}), Intervals(Interval(1500, 3000)));
}

TEST_F(VerifyTest, ABaseCopyIsListedButIsNoLog) {
  TestRun copy{.run = 9, .kind = FrameKind::kCopy};
  Store(copy.Several(2, 2), "/data/db-1/spool");
  EXPECT_FALSE(Check().copies.at(9).CompleteCopy());
  copy.kind = FrameKind::kCopyEnd;
  Store({copy.Next(2)}, "/data/db-1/spool");
  EXPECT_TRUE(Check().copies.at(9).CompleteCopy());
  EXPECT_THAT(Check().Faults({}), ElementsAre("no WAL that the plant signed"));
}

TEST_F(VerifyTest, WhatIsNoEvidenceIsRefusedWithTheCure) {
  Write(ExportOf({}, "h2"));
  EXPECT_THAT(VerifyNow(disk, {"/media/export"}).error().message, HasSubstr(R"(is of historian "h2")"));
  EXPECT_EQ(VerifyNow(disk, {"/media"}).error().message, "/media holds no spool");
  EXPECT_FALSE(VerifyNow(disk, {"/absent"}));
}

}  // namespace
}  // namespace pgdiode
