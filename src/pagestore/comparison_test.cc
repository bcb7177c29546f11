#include "pagestore/comparison.h"

#include <gmock/gmock.h>

#include "pagestore/alarm.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

using testing::Optional;
constexpr auto kSound = std::nullopt;

class ComparisonTest : public testing::Test {
 protected:
  Lsn Log(const Effect& effect) {
    manifest_.Apply(effect, end_ += 8);
    manifest_.Advance(end_);
    return end_;
  }
  Lsn Write(std::string_view path, uint32_t index, effect::Page::How how = effect::Page::kWritten) {
    return Log(effect::Page{path, index, how, std::nullopt, how == effect::Page::kWritten});
  }
  void Settle() { manifest_.Settle(end_); }

  // A page for each LSN, of zeros for 0.
  static Bytes Pages(const std::vector<Lsn>& lsns, uint32_t block = 0) {
    Bytes bytes(lsns.size() * kPageBytes);
    for (size_t i = 0; i < lsns.size(); ++i) {
      const MutableBytes page = MutableBytes(bytes).subspan(i * kPageBytes, kPageBytes);
      if (lsns[i] == 0) continue;
      MakeBlankPage(page, 0);
      StoreNative<uint32_t>(page, 4, lsns[i]);
      SetChecksum(page, block + i);
    }
    return bytes;
  }
  std::optional<std::string> Check(std::string_view path, const Bytes& bytes) {
    return Compare(manifest_, {path, 0, bytes.size(), bytes});
  }

  Manifest manifest_;
  Lsn end_ = 0;
};

TEST_F(ComparisonTest, ASettledPageMustHaveItsLastRecordsLsn) {
  const Lsn old = Write("base/1/7", 2);
  const Lsn first = Write("base/1/7", 0);
  const Lsn last = Write("base/1/7", 2);
  Settle();
  EXPECT_EQ(Check("base/1/7", Pages({first, 0, last})), kSound);
  EXPECT_EQ(Check("base/1/7", Pages({first, 0, old})),
            "base/1/7 is not as the plant's WAL left it at page 2");
  EXPECT_EQ(Check("base/1/7", Pages({0, 0, last})), "base/1/7 holds only zeros at page 0");
  EXPECT_EQ(Check("base/1/7", Pages({first})), "base/1/7 ends too soon, at page 2");
  EXPECT_NE(Check("base/1/7", Pages({first, 0, last, last})), kSound);
  EXPECT_EQ(Check("base/1/7", Pages({first, 0, last}, 1)), "base/1/7 fails its checksum at page 0");
  EXPECT_EQ(Compare(manifest_, {"base/1/7"}), "base/1/7 is missing");
}

TEST_F(ComparisonTest, AnUnloggedPageWithTheTagOfAnOlderReleaseIsLearnedAndThenKept) {
  Bytes page(kPageBytes);
  MakeBlankPage(page, 0);
  Bytes other = page;
  other.back() = 1;
  SetChecksum(other, 0);
  manifest_.Edit("base/1/7").tags = {manifest_.blocks(), std::vector{TagOfLsn(0)}};
  EXPECT_EQ(Check("base/1/7", page), kSound);
  EXPECT_EQ(Check("base/1/7", other), "base/1/7 is not as the plant's WAL left it at page 0");
  EXPECT_EQ(Check("base/1/7", page), kSound);
}

TEST_F(ComparisonTest, DamageThatPassesTheChecksumIsFoundInAnExtensionsPage) {
  const auto written = [&](uint32_t value) {
    Bytes page = Pages({end_});
    StoreNative<std::array<uint16_t, 2>>(page, 14, {4096, kPageBytes - 24});
    StoreNative(page, 4096, value);
    SetChecksum(page, 0);
    return page;
  };
  Write("base/1/7", 0);
  Settle();
  const Bytes sound = written(0);
  uint32_t twin = 1;
  while (LoadNative<uint16_t>(written(twin), 8) != LoadNative<uint16_t>(sound, 8)) ++twin;
  EXPECT_EQ(Check("base/1/7", sound), kSound);
  EXPECT_EQ(Check("base/1/7", written(twin)), "base/1/7 has changed under the same checksum at page 0");
  EXPECT_EQ(Check("base/1/7", sound), kSound);
  manifest_.Unlearn("base/1/7", 1);
  EXPECT_EQ(Check("base/1/7", written(twin)), kSound);
  Write("base/1/7", 0);
  Settle();
  EXPECT_EQ(Check("base/1/7", written(0)), kSound);
}

TEST_F(ComparisonTest, WhatReplayWillWriteAgainMayBeAnything) {
  const Lsn first = Write("base/1/7", 0);
  const Lsn cut = Write("base/1/7", 2);
  Settle();
  Write("base/1/7", 1);
  Log(effect::Truncation{"base/1/7", 2});
  EXPECT_EQ(Check("base/1/7", Pages({first})), kSound);
  EXPECT_EQ(Check("base/1/7", Pages({first, 800, cut})), kSound);
  EXPECT_NE(Check("base/1/7", Pages({})), kSound);
  Settle();
  EXPECT_NE(Check("base/1/7", Pages({first, end_ - 8, cut})), kSound);
  EXPECT_EQ(Check("base/1/7", Pages({first, end_ - 8})), kSound);
}

TEST_F(ComparisonTest, ARestartFindsTheSamePagesUnsettled) {
  const Lsn first = Write("base/1/7", 0);
  const Lsn second = Write("base/1/7", 1);
  Settle();
  manifest_.Rewind(first);
  end_ = 0;
  Write("base/1/7", 0);
  Write("base/1/7", 1);
  EXPECT_EQ(Check("base/1/7", Pages({first})), kSound);
  EXPECT_NE(Check("base/1/7", Pages({0, second})), kSound);
}

TEST_F(ComparisonTest, AShortSegmentMustNotHideTheNext) {
  const Lsn last = Write("base/1/7.2", 0);
  EXPECT_EQ(Check("base/1/7.1", {}), kSound);
  Settle();
  EXPECT_EQ(Check("base/1/7.2", Pages({last}, 2 * kPagesPerSegment)), kSound);
  EXPECT_THAT(Check("base/1/7.1", {}), Optional(testing::HasSubstr("hides the rest")));
  Log(effect::Truncation{"base/1/7", kPagesPerSegment});
  Settle();
  EXPECT_EQ(Check("base/1/7.1", {}), kSound);
  EXPECT_EQ(Compare(manifest_, {"base/1/7.2"}), kSound);
  Log(effect::Drop{"base/1/7"});
  EXPECT_THAT(manifest_.Paths(), testing::IsEmpty());
}

TEST_F(ComparisonTest, ACopiedDatabaseKeepsItsTemplatesPages) {
  const Lsn before = Write("base/1/7", 0);
  Write("base/12/7", 1);
  Log(effect::Directory{"base/2", "base/1"});
  const Lsn after = Write("base/1/7", 0);
  EXPECT_EQ(Compare(manifest_, {"base/2/7"}), kSound);
  Settle();
  EXPECT_EQ(Check("base/2/7", Pages({before})), kSound);
  EXPECT_NE(Check("base/2/7", Pages({after})), kSound);
}

TEST_F(ComparisonTest, APageThatCannotBeForeseenIsLearnedOnce) {
  Write("base/1/7", 0, effect::Page::kUnforeseen);
  Settle();
  EXPECT_EQ(Check("base/1/7", Pages({80})), kSound);
  EXPECT_NE(Check("base/1/7", Pages({88})), kSound);
}

TEST_F(ComparisonTest, AMapMayCallNoPageVisibleThatWasChangedOrDoesNotExist) {
  const auto map = [&](uint8_t bits) {
    Bytes page = Pages({end_});
    page[kPageHeaderBytes] = bits;
    SetChecksum(page, 0);
    return page;
  };
  Log(effect::Page{"base/1/7", 0, effect::Page::kWritten, true});
  Log(effect::Page{"base/1/7", 1, effect::Page::kWritten, false});
  Settle();
  using Bits = std::map<uint32_t, bool>;  // And whether each is unsettled.
  const auto doubtful = [&](const Bytes& page) {
    Bits bits;
    for (const DoubtfulBit& bit : FindDoubtfulBits(manifest_, {"base/1/7_vm", 0, kPageBytes, page}))
      bits[bit.block] = bit.unsettled;
    return bits;
  };
  EXPECT_EQ(doubtful(map(0x03)), Bits());
  const Bytes old = map(0x17);
  EXPECT_EQ(doubtful(old), (Bits{{1, false}, {2, false}}));

  Write("base/1/8", 0);
  const Bytes given = map(0x04);
  EXPECT_EQ(doubtful(given), (Bits{{1, true}}));
  Settle();
  EXPECT_EQ(doubtful(given), (Bits{{1, false}}));
}

TEST_F(ComparisonTest, WhatIsUnlearnedIsTakenAsNextSeenAndThenHeldToThat) {
  for (const char* path : {"base/1/7", "base/1/8", "base/1/9"}) Write(path, 0);
  Settle();
  manifest_.Unlearn("base/1/7", 2);
  manifest_.Unlearn("base/1/8", 0);
  EXPECT_EQ(Check("base/1/7", Pages({80, 88})), kSound);
  EXPECT_NE(Check("base/1/7", Pages({80})), kSound);
  EXPECT_EQ(Compare(manifest_, {"base/1/8"}), kSound);
  EXPECT_NE(Compare(manifest_, {"base/1/9"}), kSound);
  EXPECT_NE(Check("base/1/9", Pages({80}, 1)), kSound);
}

TEST_F(ComparisonTest, EveryStateCountsInTheCommitLog) {
  const Bytes bit = {0x04};
  Log(effect::Cells{"pg_xact/0000", 1, 1, 0x0C, bit});
  EXPECT_EQ(Check("pg_xact/0000", {0, 0}), kSound);
  EXPECT_NE(Check("pg_xact/0000", {0, 0x01}), kSound);
  Settle();
  EXPECT_EQ(Check("pg_xact/0000", {0, 0x04}), kSound);
  EXPECT_NE(Check("pg_xact/0000", {0, 0x06}), kSound) << "a start would not count it as running";
  EXPECT_NE(Check("pg_xact/0000", {0, 0}), kSound);
  EXPECT_NE(Check("pg_xact/0000", {0, 0x0C}), kSound);
}

TEST_F(ComparisonTest, AStartClearsEachBitThatTheManifestDoesNotVouchFor) {
  for (const uint32_t index : {0, 1, 2})
    Log(effect::Page{"base/1/7", index, effect::Page::kWritten, index == 0});
  Settle();
  for (const uint32_t index : {0, 1}) Write("base/1/7", index);
  Bytes map = Pages({8});
  map[kPageHeaderBytes] = 0x3F;
  SetChecksum(map, 0);
  const Bytes mended = MendTornPages(manifest_, {"base/1/7_vm", 0, kPageBytes, map}).at(0);
  EXPECT_EQ(mended[kPageHeaderBytes], 0x03);
}

TEST_F(ComparisonTest, ABitThatIsSetAloneLeavesItsPageSettledAndAsItWas) {
  const auto change = [&] { return Log(effect::Page{"base/1/7", 0, effect::Page::kWritten, false}); };
  const Lsn old = change();
  const Lsn last = change();
  Settle();
  Bytes map = Pages({8});
  map[kPageHeaderBytes] = 0x01;
  SetChecksum(map, 0);
  const Slice slice{"base/1/7_vm", 0, kPageBytes, map};
  EXPECT_EQ(FindDoubtfulBits(manifest_, slice).size(), 1);
  const Lsn visible = Log(effect::MapBit{"base/1/7", 0});
  EXPECT_EQ(FindDoubtfulBits(manifest_, slice).size(), 0);
  EXPECT_EQ(Check("base/1/7", Pages({last})), kSound);
  for (const Lsn lsn : {old, visible}) EXPECT_NE(Check("base/1/7", Pages({lsn})), kSound);
  EXPECT_TRUE(UnguardedSlices(manifest_, "base/1/7").empty());

  change();
  Settle();
  manifest_.Rewind(last);
  manifest_.Apply(effect::MapBit{"base/1/7", 0}, visible);
  EXPECT_EQ(FindDoubtfulBits(manifest_, slice).size(), 1) << "a record that is traced again is old news";
}

TEST_F(ComparisonTest, WithoutFullPageWritesAPageMustBeAsSomeUnsettledRecordFindsOrLeavesIt) {
  const auto change = [&] { return Log(effect::Page{"base/1/7", 0}); };
  const Lsn old = Write("base/1/7", 0);
  const Lsn before = change();
  Settle();
  const Lsn visible = Write("base/1/7", 0, effect::Page::kMadeVisible);
  Log(effect::FullPageWrites{false});
  const Lsn first = change();
  Log(effect::FullPageWrites{true});
  const Lsn second = change();
  const Bytes stored = manifest_.EncodeWhole();
  ASSERT_TRUE(manifest_.Merge(stored));
  for (const Lsn lsn : {before, visible, first, second}) EXPECT_EQ(Check("base/1/7", Pages({lsn})), kSound);
  EXPECT_NE(Check("base/1/7", Pages({old})), kSound);
  manifest_.Settle(first);
  EXPECT_EQ(Check("base/1/7", Pages({first})), kSound);
  EXPECT_NE(Check("base/1/7", Pages({visible})), kSound);
  Write("base/1/7", 0);
  EXPECT_EQ(Check("base/1/7", Pages({old})), kSound);
}

TEST_F(ComparisonTest, APageWithNoImageSinceTheLastCheckpointIsComparedWhateverTheSettingSays) {
  const Lsn old = Write("base/1/7", 0);
  const Lsn before = Log(effect::Page{"base/1/7", 0});
  Log(effect::Checkpoint{before});
  const Lsn after = Log(effect::Page{"base/1/7", 0});
  manifest_.Settle(before);
  for (const Lsn lsn : {before, after}) EXPECT_EQ(Check("base/1/7", Pages({lsn})), kSound);
  EXPECT_NE(Check("base/1/7", Pages({old})), kSound);
}

TEST_F(ComparisonTest, ATornPageIsLeftToReplayOnlyIfItsFirstRecordGivesItWhole) {
  const auto change = [&](uint32_t index) { return Log(effect::Page{"base/1/7", index}); };
  const auto records = [&] {
    change(0), Write("base/1/7", 0);
    Write("base/1/7", 1), change(1);
    Write("base/1/7", 2, effect::Page::kMadeVisible), Write("base/1/7", 2);
  };
  for (const uint32_t index : {0, 1, 2}) Write("base/1/7", index);
  const Lsn redo = end_;
  Settle();
  records();
  Bytes torn = Pages({8, 8, 8});
  for (const size_t index : {0, 1, 2}) torn[index * kPageBytes + 5000] = 1;
  const Slice slice{"base/1/7", 0, torn.size(), torn};
  for (int trace = 1; trace <= 2; ++trace) {
    EXPECT_THAT(MendTornPages(manifest_, slice), testing::ElementsAre(testing::Key(1), testing::Key(2)));
    EXPECT_EQ(FindLostPage(manifest_, slice, redo), "base/1/7 fails its checksum at page 0");
    manifest_.Rewind(end_ = redo);
    records();
  }
}

TEST_F(ComparisonTest, WhatCanBeRebuiltFollowsTheRedoPoint) {
  const auto change = [&](uint32_t index) { return Log(effect::Page{"base/1/7", index}); };
  for (const uint32_t index : {0, 1, 2, 9}) Write("base/1/7", index);
  const Lsn redo = Log(effect::Restart{});
  change(0), change(9), Write("base/1/7", 1);
  manifest_.Settle(redo);
  for (const uint32_t index : {0, 2, 9}) Write("base/1/7", index);
  for (const uint32_t index : {0, 9}) EXPECT_FALSE(manifest_.CanRebuild("base/1/7", index, redo));
  EXPECT_TRUE(manifest_.CanRebuild("base/1/7", 2, redo));
  EXPECT_FALSE(manifest_.CanRebuild("base/1/7", 2, redo - 8));
  EXPECT_FALSE(manifest_.CanRebuild("base/1/7", 2, end_));
}

TEST_F(ComparisonTest, ReplaySkipsTheRecordsOfATornPageThatItWillRemove) {
  for (const char* path : {"base/1/7", "base/1/8"}) Write(path, 0);
  Settle();
  for (const char* path : {"base/1/7", "base/1/8"}) Log(effect::Page{path, 0});
  const std::map<std::string, Lsn> removals = {{"base/1/7", Log(effect::Truncation{"base/1/7", 0})},
                                               {"base/1/8", Log(effect::Drop{"base/1/8"})}};
  Bytes torn = Pages({8});
  torn[5000] = 1;
  for (const auto& [path, removal] : removals) {
    const Bytes blank = MendTornPages(manifest_, {path, 0, torn.size(), torn}).at(0);
    EXPECT_EQ(blank, Pages({removal}));
    EXPECT_EQ(FindPageBeyond({path, 0, blank.size(), blank}, /*reach=*/8), kSound);
  }
}

TEST_F(ComparisonTest, AfterARestartOnlyAnImageOrACheckpointShowsThatPagesAreLoggedWhole) {
  const auto keeps_steps = [&] {
    Write("base/1/7", 0);
    Log(effect::Page{"base/1/7", 0});
    return !manifest_.Find("base/1/7")->steps.empty();
  };
  EXPECT_FALSE(keeps_steps());
  Log(effect::Restart{});
  EXPECT_TRUE(keeps_steps());
  Log(effect::Page{.path = "base/1/8", .whole = true, .backed_up = true});
  EXPECT_FALSE(keeps_steps());
  Log(effect::Checkpoint{end_, /*full_page_writes=*/false});
  EXPECT_TRUE(keeps_steps());
  Log(effect::Checkpoint{end_, /*full_page_writes=*/true});
  EXPECT_FALSE(keeps_steps());
  const Lsn redo = end_;
  Log(effect::FullPageWrites{false});
  Log(effect::Checkpoint{redo, /*full_page_writes=*/true});
  EXPECT_TRUE(keeps_steps());
}

TEST_F(ComparisonTest, OnlyAnOffsetWhoseOwnRecordHasNotComeMayBeMissing) {
  const char* path = "pg_multixact/offsets/0000";
  const auto set = [&](uint8_t multi, bool early) {
    const Bytes offset = {static_cast<uint8_t>(multi + 1), 0, 0, 0};
    Log(effect::Cells{path, multi * 4U, 4, 0xFF, offset, early});
  };
  for (const uint8_t multi : {1, 0}) {
    set(multi, false);
    set(multi + 1, true);
  }
  Settle();
  ASSERT_TRUE(manifest_.Merge(manifest_.EncodeWhole()));
  EXPECT_EQ(Check(path, {1, 0, 0, 0, 2, 0, 0, 0, 3}), kSound);
  EXPECT_EQ(Check(path, {1, 0, 0, 0, 2, 0, 0, 0, 0}), kSound);
  EXPECT_NE(Check(path, {1, 0, 0, 0, 0, 0, 0, 0, 3}), kSound);
}

TEST_F(ComparisonTest, BothHalvesOfAnOffsetOf64BitsCount) {
  const char* path = "pg_multixact/offsets/0000";
  Bytes offset = {7, 0, 0, 0, 0, 0, 0, 0};
  Log(effect::Cells{path, 0, 8, 0xFF, offset});
  Settle();
  EXPECT_EQ(Compare(manifest_, {path, 0, offset.size(), offset}, pg::kFormat19), kSound);
  offset[5] = 1;
  EXPECT_NE(Compare(manifest_, {path, 0, offset.size(), offset}, pg::kFormat19), kSound);
}

TEST_F(ComparisonTest, AStrayInitForkIsDamage) {
  Write("base/1/7", 0);
  Settle();
  EXPECT_NE(Check("base/1/7_init", {}), kSound);
  EXPECT_EQ(Compare(manifest_, {"base/1/7_init"}), kSound);
  Log(effect::Fork{"base/1/8_init"});
  Settle();
  EXPECT_EQ(Check("base/1/8_init", {}), kSound);
}

TEST_F(ComparisonTest, CommitTimesAreForeseenFromTheFirstSegmentThatTheWalBegins) {
  const Bytes time = {1, 2, 3};
  Log(effect::Cells{"pg_commit_ts/0000", 0, 3, 0xFF, time});
  for (const char* path : {"pg_commit_ts/0001", "pg_commit_ts/0003"}) {
    Log(effect::Cells{path, 0, kPageBytes});
    Log(effect::Cells{path, 0, 3, 0xFF, time});
  }
  Settle();
  EXPECT_EQ(Compare(manifest_, {"pg_commit_ts/0000"}), kSound) << "the plant may keep none";
  EXPECT_TRUE(manifest_.Find("pg_commit_ts/0001")->image.empty());
  Log(effect::Cells{"pg_commit_ts/0003", 10, 3, 0xFF, time});
  for (const char* path : {"pg_commit_ts/0001", "pg_commit_ts/0003"}) {
    EXPECT_EQ(Check(path, time), kSound);
    EXPECT_NE(Check(path, {1, 2, 4}), kSound);
  }
  Log(effect::Expiry{kCommitTimes, 0, 2});
  EXPECT_EQ(Check("pg_commit_ts/0001", time), kSound);
  Settle();
  EXPECT_EQ(Compare(manifest_, {"pg_commit_ts/0001"}), kSound);
}

TEST_F(ComparisonTest, ACopysOldCommitTimesAreNeverLearnedAgain) {
  Manifest manifest({.commit_times_from = 0});
  Bytes segment(32 * kPageBytes);
  segment[0] = 1;
  const Bytes time = {1, 2, 3};
  const Slice slice{"pg_commit_ts/0000", 0, segment.size(), segment};
  Learn(manifest, {"pg_commit_ts/0002", 0, 0, {}}, Provenance::kPlant);
  Learn(manifest, slice, Provenance::kPlant);
  // A transaction that is older than the copy commits within its WAL, and another after that.
  for (const uint32_t offset : {10, 20}) {
    manifest.Apply(effect::Cells{slice.path, offset, 3, 0xFF, time}, offset);
    manifest.Advance(offset);
    manifest.Settle(offset);
    std::ranges::copy(time, &segment[offset]);
    segment[0] = 9;
    EXPECT_NE(Compare(manifest, slice), kSound);
    segment[0] = 1;
    EXPECT_EQ(Compare(manifest, slice), kSound);
  }
}

TEST_F(ComparisonTest, OnlyAManifestThatKnowsASmallFileByItsCrcIsUnproven) {
  Log(effect::Whole{"global/pg_filenode.map", AsBytes("map")});
  manifest_.Edit("pg_multixact/members/0000").form = Expectation::kDigest;
  manifest_.NoteIfUnproven();
  EXPECT_FALSE(manifest_.head().unproven);
  manifest_.Edit("base/1/PG_VERSION").form = Expectation::kDigest;
  manifest_.NoteIfUnproven();
  EXPECT_TRUE(manifest_.head().unproven);
}

TEST_F(ComparisonTest, AStartGetsTheTransactionsPreparedBeforeItsRedoPointAndNotYetFinished) {
  const auto prepare = [&](uint32_t xid) {
    Bytes state(16);
    StoreNative(state, 8, xid);
    return Log(effect::Prepared{state});
  };
  const auto files = [&](Lsn redo, Lsn reach, int major = 16) {
    Manifest stored;
    CHECK(stored.Merge(manifest_.EncodeChanges()));
    return stored.prepared().Files({.redo = redo, .reach = reach, .next_xid = 0x5'00000002}, major);
  };
  using testing::ElementsAre, testing::Key;
  prepare(0xFFFFFFFE);
  prepare(6);
  const Lsn redo = prepare(7);
  Log(effect::Finished{6});
  const Lsn checkpoint = Log(effect::Checkpoint{});
  prepare(8);
  const Lsn finished = Log(effect::Finished{7});
  EXPECT_THAT(files(redo, checkpoint), ElementsAre(Key("00000007"), Key("FFFFFFFE")));
  EXPECT_THAT(files(redo, finished, 17), ElementsAre(Key("00000004FFFFFFFE")));
  Settle();
  EXPECT_THAT(files(end_, 0), ElementsAre(Key("00000008"), Key("FFFFFFFE")));

  Bytes file = files(end_, 0).at("00000008");
  EXPECT_TRUE(PreparedTransactions().Learn(file));
  file[3] ^= 1;
  EXPECT_FALSE(PreparedTransactions().Learn(file));
}

TEST_F(ComparisonTest, ALogExpiresAcrossItsWraparound) {
  for (const char* path : {"pg_xact/0FFF", "pg_xact/0000", "pg_xact/0001", "pg_xact/0002"})
    Log(effect::Cells{path, 0, kPageBytes});
  Log(effect::Expiry{kCommitLog, 0x801, 1});
  EXPECT_THAT(manifest_.Paths(), testing::UnorderedElementsAre("pg_xact/0001", "pg_xact/0002"));
}

TEST_F(ComparisonTest, OldMultiXactsAreKeptAsADigest) {
  for (const char* path : {"pg_multixact/members/0000", "pg_multixact/members/0002"})
    Log(effect::Cells{path, 0, 3, 0xFF, AsBytes("abc")});
  Settle();
  Bytes segment(32 * kPageBytes);
  std::ranges::copy(std::string("abc"), segment.begin());
  EXPECT_EQ(Check("pg_multixact/members/0000", segment), kSound);
  EXPECT_TRUE(manifest_.Find("pg_multixact/members/0000")->image.empty());
  segment[9000] = 1;
  EXPECT_EQ(Check("pg_multixact/members/0000", segment), "pg_multixact/members/0000 has changed");
}

TEST_F(ComparisonTest, ASiblingsDigestWaitsUntilItsRecordsAreSettledHereToo) {
  for (const char* path : {"pg_multixact/members/0002", "pg_multixact/members/0000"})
    Log(effect::Cells{path, 0, 3, 0xFF, AsBytes("abc")});
  Settle();
  Bytes segment(32 * kPageBytes);
  std::ranges::copy(std::string("abc"), segment.begin());
  ASSERT_EQ(Check("pg_multixact/members/0000", segment), kSound);
  manifest_.Rewind(end_ - 8);
  EXPECT_EQ(Check("pg_multixact/members/0000", Bytes(kPageBytes)), kSound);
  Settle();
  EXPECT_NE(Check("pg_multixact/members/0000", Bytes(kPageBytes)), kSound);
}

TEST_F(ComparisonTest, ASiblingsMarkDoesNotCoverAnEarlierVacuumOfThePage) {
  const Lsn written = Write("base/1/7", 0);
  const Lsn first = Write("base/1/7", 0, effect::Page::kMadeVisible);
  Settle();
  Write("base/1/7", 0, effect::Page::kMadeVisible);
  manifest_.Rewind(written);
  manifest_.Apply(effect::Page{"base/1/7", 0, effect::Page::kMadeVisible}, first);
  EXPECT_EQ(Check("base/1/7", Pages({written})), kSound);
}

TEST_F(ComparisonTest, ABadPageIsThePlantsOnlyInAFreshCopy) {
  const Bytes bad = Pages({8}, 1);
  EXPECT_TRUE(Learn(manifest_, {"base/1/7", 0, bad.size(), bad}, Provenance::kPlant));
  EXPECT_FALSE(Learn(manifest_, {"base/1/8", 0, bad.size(), bad}, Provenance::kInherited));
  EXPECT_EQ(Check("base/1/7", bad), kSound);
  EXPECT_NE(Check("base/1/8", bad), kSound);
  Write("base/1/7", 0);
  Settle();
  EXPECT_NE(Check("base/1/7", bad), kSound);
}

TEST_F(ComparisonTest, ATornPageIsMendedOnlyIfItsContentIsProvenOrWillBeReplaced) {
  Bytes pages = Pages({Write("base/1/7", 0), Write("base/1/7", 1), Write("base/1/7", 2)});
  Settle();
  for (const uint32_t index : {0, 1, 2}) Write("base/1/7", index, effect::Page::kMadeVisible);
  Write("base/1/7", 2);
  const Slice slice{"base/1/7", 0, pages.size(), pages};
  const Bytes sound = pages;
  pages[8] ^= 1;
  EXPECT_THAT(MendTornPages(manifest_, slice), testing::IsEmpty()) << "it has never been seen sound";
  EXPECT_THAT(UnguardedSlices(manifest_, "base/1/7"), testing::ElementsAre(0));
  EXPECT_EQ(Check("base/1/7", sound), kSound);
  EXPECT_THAT(UnguardedSlices(manifest_, "base/1/7"), testing::IsEmpty());

  pages[kPageBytes + 100] ^= 1;
  pages[2 * kPageBytes + 100] ^= 1;
  const std::map<uint32_t, Bytes> mended = MendTornPages(manifest_, slice);
  EXPECT_THAT(mended, testing::ElementsAre(testing::Key(0), testing::Key(2)));
  for (const auto& [index, page] : mended) EXPECT_EQ(StateOfPage(page, index), PageState::kSound);
}

TEST(PageAlarmTest, NamesOnlyAPageOfARelation) {
  EXPECT_TRUE((PageAlarm{"base/5/16384.1", 3}.IsValid()));
  EXPECT_TRUE((PageAlarm{"pg_tblspc/9/PG_18_1/5/7", 2}.IsValid()));
  EXPECT_FALSE((PageAlarm{"base/5/7_fsm", 2}.IsValid()));
  EXPECT_FALSE((PageAlarm{"base/../../5/7", 2}.IsValid()));
  EXPECT_FALSE((PageAlarm{"/base/5/7", 2}.IsValid()));
  EXPECT_FALSE((PageAlarm{"base/5/7", kPagesPerSegment}.IsValid()));
}

}  // namespace
}  // namespace pgdiode
