#include <gtest/gtest.h>
#include <sys/stat.h>

#include <random>
#include <thread>

#include "pagestore/control_file.h"
#include "pagestore/page.h"
#include "pagestore/page_map_file.h"
#include "pagestore/page_map_publisher.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

constexpr const char* kTable = "base/5/100";
constexpr uint32_t kPages = 40;

// All zeros for 0.
std::string PageAt(uint32_t lsn, uint16_t checksum = 0) {
  std::string page(kPageBytes, '\0');
  memcpy(&page[4], &lsn, sizeof lsn);
  memcpy(&page[8], &checksum, sizeof checksum);
  return page;
}

class SharedPageMapTest : public testing::Test {
 protected:
  SharedPageMapTest() {
    CHECK(file_.Create(manifest_) && file_.Save(manifest_));
    descriptor_ = Fd(open((directory_.path() / kPageMapName).c_str(), O_RDWR | O_CLOEXEC));
    reader_.Open(descriptor_.get());
    Start(kPages);
  }

  void Start(uint32_t pages) {
    manifest_.Edit(kTable).tags = {manifest_.blocks(),
                                   std::vector<PageTag>(pages, TagOfLsn(500) | kNotAllVisible)};
    publisher_ = PageMapPublisher::Make({{kTable, {1, 1, pages * kPageBytes}}}, manifest_.blocks()).value();
    table_ = shared().Find(kTable);
  }

  PageLedger& shared() const { return publisher_->shared(); }
  void Write(PageLedger::File file, uint32_t page, const std::string& bytes) const {
    shared().BeginWrite(file, page);
    shared().EndWrite(file, page, bytes.data());
  }
  bool Passes(PageLedger::File file, uint32_t page, const std::string& bytes) const {
    return shared().Fits(file, shared().Expected(file, page, reader_), bytes.data());
  }
  bool KnowsNothing(PageLedger::File file, uint32_t page) const {
    return Passes(file, page, PageAt(0)) && Passes(file, page, PageAt(12345));
  }
  bool MustBeZeros(PageLedger::File file, uint32_t page) const {
    return Passes(file, page, PageAt(0)) && !Passes(file, page, PageAt(500)) &&
           !Passes(file, page, PageAt(2000));
  }
  int64_t BytesInUse() const {
    struct stat memory {};
    fstat(publisher_->descriptor(), &memory);
    return memory.st_blocks * 512;
  }

  ScratchDirectory directory_;
  PageMapFile file_{RealDisk(), directory_.path()};
  Manifest manifest_{{.position = 1000}};
  Fd descriptor_;
  mutable BlockReader reader_;
  std::unique_ptr<PageMapPublisher> publisher_;
  PageLedger::File table_;
};

TEST_F(SharedPageMapTest, AFilenodeMapMustBeAsTheWalOrTheLastWriteLeftIt) {
  const std::string settled = "global/pg_filenode.map";
  const std::string unsettled = "base/5/pg_filenode.map";
  manifest_.Apply(effect::Whole{settled, AsBytes("new")}, 1008);
  manifest_.Settle(1008);
  manifest_.Apply(effect::Whole{unsettled, AsBytes("new")}, 1016);
  publisher_ =
      PageMapPublisher::Make({{settled, {1, 1, 3}}, {unsettled, {2, 1, 3}}}, manifest_.blocks()).value();
  ASSERT_TRUE(publisher_->Publish(manifest_));
  const auto fits = [&](const std::string& path, const char* bytes) {
    return shared().FitsFilenodeMap(shared().Find(path), bytes);
  };
  EXPECT_TRUE(fits(settled, "new"));
  EXPECT_FALSE(fits(settled, "old"));
  EXPECT_TRUE(fits(unsettled, "old"));
  shared().NoteFilenodeMap(shared().Find(unsettled), "new");
  EXPECT_TRUE(fits(unsettled, "new"));
  EXPECT_FALSE(fits(unsettled, "old"));
}

TEST_F(SharedPageMapTest, AWrittenPageThatNeedsASealIsHeldToAllOfItsBytes) {
  std::string page = PageAt(5000);
  page[14] = 100;  // It is in use, and of no known kind.
  Write(table_, 0, page);
  EXPECT_TRUE(Passes(table_, 0, page));
  page[4000] = 1;
  EXPECT_FALSE(Passes(table_, 0, page));
}

TEST_F(SharedPageMapTest, APageMustBeAsItWasLastWritten) {
  for (const uint32_t page : {0U, 31U, 32U, 1024U, kPagesPerSegment - 1}) {
    EXPECT_TRUE(page < kPages ? KnowsNothing(table_, page) : MustBeZeros(table_, page));
    Write(table_, page, PageAt(2000, 1));
    Write(table_, page, PageAt(2000, 2));
    EXPECT_TRUE(Passes(table_, page, PageAt(2000, 2)));
    for (const std::string& other : {PageAt(2000, 1), PageAt(500, 2), PageAt(0)})
      EXPECT_FALSE(Passes(table_, page, other));
    EXPECT_GT(shared().LeastPages(table_), page);
  }
}

TEST_F(SharedPageMapTest, AWriteCountsAboveTheManifestWheneverThatVouches) {
  Write(table_, 1, PageAt(2000));
  shared().BeginWrite(table_, 2);  // It fails.
  ASSERT_TRUE(publisher_->Publish(manifest_));
  Write(table_, 3, PageAt(2000));
  EXPECT_TRUE(Passes(table_, 0, PageAt(500)));
  EXPECT_FALSE(Passes(table_, 0, PageAt(400)) || Passes(table_, 0, PageAt(0)));
  EXPECT_TRUE(KnowsNothing(table_, 2));
  for (const uint32_t page : {1, 3})
    EXPECT_TRUE(Passes(table_, page, PageAt(2000)) && !Passes(table_, page, PageAt(500)));
}

TEST_F(SharedPageMapTest, BeforeADeferredCheckOnlyUnwrittenPagesAwaitTheirTags) {
  shared().awaits_tags() = true;
  Write(table_, 1, PageAt(2000));
  EXPECT_TRUE(shared().MustAwaitTag(table_, 0, reader_));
  EXPECT_FALSE(shared().MustAwaitTag(table_, 1, reader_));
  ASSERT_TRUE(publisher_->Publish(manifest_));
  EXPECT_FALSE(shared().MustAwaitTag(table_, 0, reader_));
}

TEST_F(SharedPageMapTest, AtAStandInAPageMustBeAsItWasThere) {
  for (const Lsn end : {1100, 1200, 1300}) {
    manifest_.Apply(effect::Page{.path = kTable, .index = 0, .whole = end == 1100}, end);
    manifest_.Advance(end);
  }
  manifest_.set_stand_in(1200);
  manifest_.Rewind(1000);
  ASSERT_TRUE(publisher_->Publish(manifest_));
  for (const uint32_t lsn : {500, 1100, 1200, 1300}) EXPECT_EQ(Passes(table_, 0, PageAt(lsn)), lsn == 1200);
}

TEST_F(SharedPageMapTest, AfterAWaypointAPageThatTheWalGivesWholeMayStillBeAsItWas) {
  manifest_.set_stand_in(1100, /*tags_as_of=*/1300);
  manifest_.Rewind(1000);
  manifest_.Apply(effect::Page{.path = kTable, .index = 0, .whole = true}, 1200);
  manifest_.Apply(effect::Page{.path = kTable, .index = 1}, 1200);
  manifest_.Advance(1300);
  ASSERT_TRUE(publisher_->Publish(manifest_));
  EXPECT_TRUE(Passes(table_, 0, PageAt(500)));
  EXPECT_FALSE(Passes(table_, 1, PageAt(500))) << "its image was not restored";
}

TEST_F(SharedPageMapTest, TheManifestVouchesOnlyForWhatItIsCertainOf) {
  Expectation& file = manifest_.Edit(kTable);
  file.tags.Set(manifest_.blocks(), 0, kZeroTag);
  file.tags.Set(manifest_.blocks(), 1, kUnlearnedTag);
  file.rotten.insert(2);
  file.marked[3] = {};
  file.steps[4] = {};
  manifest_.Apply(effect::Page{.path = kTable, .index = 5, .whole = true}, 1100);
  manifest_.Apply(effect::Truncation{kTable, 7}, 1200);
  ASSERT_TRUE(publisher_->Publish(manifest_));
  EXPECT_TRUE(Passes(table_, 0, PageAt(0)) && !Passes(table_, 0, PageAt(500)));
  for (uint32_t page = 1; page < kPages; ++page) EXPECT_EQ(KnowsNothing(table_, page), page != 6) << page;
  EXPECT_TRUE(MustBeZeros(table_, kPages));

  manifest_.Unlearn(kTable, kPages);
  publisher_->Withdraw(manifest_);
  EXPECT_TRUE(KnowsNothing(table_, 6));
}

TEST_F(SharedPageMapTest, APageThatReplayWillReadMustBeOnItsWay) {
  for (const Lsn end : {1100, 1200}) {
    manifest_.Apply(effect::Page{.path = kTable, .index = 0, .how = effect::Page::kMadeVisible}, end);
    manifest_.Apply(effect::FullPageWrites{false}, end);
    manifest_.Apply(effect::Page{.path = kTable, .index = 1}, end);
  }
  ASSERT_TRUE(publisher_->Publish(manifest_));
  for (const uint32_t page : {0, 1}) {
    for (const uint32_t lsn : {500, 1100, 1200}) EXPECT_TRUE(Passes(table_, page, PageAt(lsn))) << page;
    for (const uint32_t lsn : {0, 400}) EXPECT_FALSE(Passes(table_, page, PageAt(lsn))) << page;
  }
  manifest_.Unlearn(kTable, kPages);
  publisher_->Withdraw(manifest_);
  EXPECT_TRUE(KnowsNothing(table_, 0) && KnowsNothing(table_, 1));
}

TEST_F(SharedPageMapTest, WhatIsCutOffMustBeZeros) {
  for (const uint32_t page : {9, 20, 35, 5000}) Write(table_, page, PageAt(2000));
  shared().Cut(table_, 10);
  ASSERT_TRUE(publisher_->Publish(manifest_));
  EXPECT_EQ(shared().LeastPages(table_), 10);
  EXPECT_FALSE(KnowsNothing(table_, 8) || KnowsNothing(table_, 9));
  for (const uint32_t page : {10, 20, 35, 5000}) EXPECT_TRUE(MustBeZeros(table_, page)) << page;
}

TEST_F(SharedPageMapTest, WhatTheFileHasBeyondTheManifestsEndMustBeZeros) {
  manifest_.Edit(kTable).tags.Resize(10);
  ASSERT_TRUE(publisher_->Publish(manifest_));
  for (uint32_t page = 0; page <= kPages; ++page) EXPECT_EQ(MustBeZeros(table_, page), page >= 10) << page;
}

TEST_F(SharedPageMapTest, ANewFileUnderAnOldPathInheritsNothing) {
  for (const uint32_t page : {1, 35}) Write(table_, page, PageAt(2000));
  shared().Remove(table_);
  EXPECT_FALSE(shared().Find(kTable));
  const PageLedger::File next = shared().Add(kTable);
  ASSERT_EQ(next, shared().Find(kTable));
  ASSERT_TRUE(publisher_->Publish(manifest_));
  Write(table_, 2, PageAt(2000));  // By a process that has the old one open.
  Write(next, 36, PageAt(3000));
  shared().Cut(table_, 0);
  for (uint32_t page = 0; page < kPages; ++page) {
    EXPECT_EQ(MustBeZeros(next, page), page != 36) << page;
    EXPECT_TRUE(KnowsNothing(table_, page));
  }
}

TEST_F(SharedPageMapTest, FilesThatComeAndGoNeverFillIt) {
  for (uint32_t number = 0; number < 1000; ++number) {
    const PageLedger::File file = shared().Add(fmt::format("base/6/{}", number));
    ASSERT_EQ(file.number, table_.number + 1);
    shared().Remove(file);
  }
}

TEST_F(SharedPageMapTest, EachOfThreeHundredThousandFilesIsVerified) {
  constexpr uint32_t kFiles = 300'000;
  const auto path = [](uint32_t number) { return fmt::format("base/6/{}", number); };
  const std::string written = PageAt(2000);
  const std::string stale = PageAt(500);
  for (uint32_t number = 0; number < kFiles; ++number) Write(shared().Add(path(number)), 0, written);
  for (uint32_t number = 0; number < kFiles; number += 7) shared().Remove(shared().Find(path(number)));
  for (uint32_t number = 0; number < kFiles; ++number)
    ASSERT_EQ(Passes(shared().Find(path(number)), 0, stale), number % 7 == 0) << number;
}

TEST_F(SharedPageMapTest, TagsStayAsTheyWerePublishedWhileTheManifestMovesOn) {
  Start(5000);
  ASSERT_TRUE(file_.Save(manifest_));
  manifest_.Edit(kTable).tags.Set(manifest_.blocks(), 2048, TagOfLsn(600));  // Its block is not written.
  ASSERT_TRUE(publisher_->Publish(manifest_));
  for (const Lsn end : {1100, 1200, 1300}) {
    for (const uint32_t page : {1, 2048, 4999})
      manifest_.Apply(effect::Page{.path = kTable, .index = page, .whole = true}, end);
    ASSERT_TRUE(file_.Save(manifest_));
  }
  for (const uint32_t page : {1, 2047, 2048, 2049, 4999}) {
    EXPECT_TRUE(Passes(table_, page, PageAt(page == 2048 ? 600 : 500))) << page;
    EXPECT_FALSE(Passes(table_, page, PageAt(400)) || Passes(table_, page, PageAt(1300))) << page;
  }
}

TEST_F(SharedPageMapTest, NoPagePassesWhileItsBlockIsDamagedOrCutOff) {
  Start(5000);
  ASSERT_TRUE(file_.Save(manifest_) && publisher_->Publish(manifest_));
  Write(table_, 4000, PageAt(2000));
  ASSERT_TRUE(publisher_->SpillMarks(1));
  for (const off_t size : {0, 1 << 20}) {
    ASSERT_EQ(ftruncate(descriptor_.get(), size), 0);
    for (const uint32_t page : {100, 4000}) {
      for (const uint32_t lsn : {0, 500, 2000}) EXPECT_FALSE(Passes(table_, page, PageAt(lsn)));
    }
  }
  Write(table_, 4001, PageAt(2000));
  EXPECT_EQ(publisher_->SpillMarks(1).error().code, kDamaged);
  EXPECT_TRUE(Passes(table_, 4001, PageAt(2000)));
}

TEST_F(SharedPageMapTest, SpillsBesideWritesAndCutsChangeNoAnswer) {
  std::atomic<int> spills = 0;
  const auto work = [&](PageLedger::File file) {
    std::mt19937 random(file.number);
    const auto reader = std::make_unique<BlockReader>();
    reader->Open(descriptor_.get());
    std::map<uint32_t, uint32_t> lsns;
    const auto any_page = [&] { return static_cast<uint32_t>(random() % 40 * 200); };
    for (uint32_t lsn = 1; spills < 300 || lsn < 20'000; ++lsn) {
      if (const uint32_t page = any_page(); random() % 50 == 0) {
        shared().Cut(file, page);
        lsns.erase(lsns.lower_bound(page), lsns.end());
      } else if (random() % 4 == 0) {
        Write(file, page, PageAt(lsns[page] = lsn));
      }
      const uint32_t page = any_page();
      const PageLedger::Mark mark = shared().Expected(file, page, *reader);
      ASSERT_EQ(shared().Fits(file, mark, PageAt(lsns.contains(page) ? lsns[page] : 1).data()),
                lsns.contains(page));
      ASSERT_EQ(shared().Fits(file, mark, PageAt(0).data()), !lsns.contains(page));
    }
  };
  const std::jthread mirror([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++spills) CHECK(publisher_->SpillMarks(0));
  });
  const std::jthread other(work, shared().Add("base/6/1"));
  work(shared().Add("base/6/2"));
}

TEST_F(SharedPageMapTest, ReadingTakesNoMemoryAndASpillGivesBackWhatWritingTook) {
  // A kernel may be set to give shared memory in pages of 2 MB, of which it frees only whole ones.
  std::ignore = madvise(&shared(), sizeof(PageLedger), MADV_NOHUGEPAGE);
  const int64_t before = BytesInUse();
  for (uint32_t page = 0; page < kPagesPerSegment; ++page) shared().Expected(table_, page, reader_);
  const int64_t read = BytesInUse();
  const std::string bytes = PageAt(2000);
  for (uint32_t page = 0; page < kPagesPerSegment; ++page) Write(table_, page, bytes);
  const int64_t written = BytesInUse();
  ASSERT_TRUE(publisher_->SpillMarks(1));
  EXPECT_LE(read - before, getpagesize());
  EXPECT_EQ(written - BytesInUse(), kPagesPerSegment * 4);
}

TEST_F(SharedPageMapTest, EveryByteOfALogCounts) {
  const PageLedger::File log = shared().Find("pg_multixact/members/1400A");
  std::string bytes = PageAt(0);
  Write(log, 31, bytes);
  EXPECT_TRUE(Passes(log, 31, bytes));
  bytes.back() = 1;
  EXPECT_FALSE(Passes(log, 31, bytes));
  EXPECT_TRUE(KnowsNothing(shared().Find("pg_multixact/offsets/1400A"), 31));

  shared().Refuse(log, 31, 0);
  EXPECT_STREQ(shared().TakeRefusal().value().path.data(), "pg_multixact/members/1400A");
  shared().Refuse(shared().Find("pg_multixact/members/00000000000000A"), 31, 0);
  EXPECT_STREQ(shared().TakeRefusal().value().path.data(), "pg_multixact/members/00000000000000A");
  const PageLedger::File late = shared().Find("pg_multixact/members/00000000FFFFFFF");
  ASSERT_TRUE(late);
  Write(late, 31, PageAt(0));
  EXPECT_FALSE(Passes(late, 31, bytes));
  shared().Refuse(late, 31, 0);
  EXPECT_STREQ(shared().TakeRefusal().value().path.data(), "pg_multixact/members/00000000FFFFFFF");
  EXPECT_FALSE(shared().TakeRefusal());
  shared().Remove(log);
  EXPECT_TRUE(KnowsNothing(log, 31));
}

TEST_F(SharedPageMapTest, MembersPast14TrillionAreCheckedToo) {
  const PageLedger::File log = shared().Find("pg_multixact/members/0000000F0000001");
  ASSERT_TRUE(log);
  Write(log, 3, PageAt(1));
  EXPECT_TRUE(Passes(log, 3, PageAt(1)) && !Passes(log, 3, PageAt(2)));
  shared().Refuse(log, 3, 0);
  EXPECT_STREQ(shared().TakeRefusal().value().path.data(), "pg_multixact/members/0000000F0000001");
}

TEST_F(SharedPageMapTest, WhatTheMirrorReadOfALogCountsUnlessTheServerHasBeenThere) {
  const PageLedger::File log = shared().Find("pg_xact/0001");
  Write(log, 1, PageAt(2));
  shared().BeginWrite(log, 2);
  const std::string read = PageAt(1) + PageAt(1) + PageAt(1) + "torn";
  publisher_->PublishSlru("pg_xact/0001", AsBytes(read));
  EXPECT_TRUE(Passes(log, 0, PageAt(1)) && !Passes(log, 0, PageAt(2)));
  EXPECT_TRUE(Passes(log, 1, PageAt(2)) && !Passes(log, 1, PageAt(1)));
  EXPECT_TRUE(KnowsNothing(log, 2) && KnowsNothing(log, 3));
  EXPECT_EQ(shared().LeastPages(log), 2);

  shared().Remove(log);
  publisher_->PublishSlru("pg_xact/0001", AsBytes(read));
  EXPECT_TRUE(KnowsNothing(log, 0));
  EXPECT_EQ(shared().LeastPages(log), 0);
}

TEST_F(SharedPageMapTest, OnlySegmentsThatTheManifestHasByTheirDigestAreLeftToTheStandby) {
  constexpr const char* kOld = "pg_commit_ts/0000";
  constexpr const char* kBusy = "pg_commit_ts/0001";
  constexpr const char* kWhole = "pg_xact/0000";
  manifest_.Edit(kOld) = {.form = Expectation::kDigest, .digest = 0};
  manifest_.Edit(kBusy) = {.form = Expectation::kDigest, .written_at = manifest_.settled() + 1};
  manifest_.Edit(kWhole) = {.form = Expectation::kImage};
  publisher_ = PageMapPublisher::Make({{kOld, {1}}, {kBusy, {2}}, {kWhole, {3}}}, manifest_.blocks()).value();
  ASSERT_TRUE(publisher_->Publish(manifest_));
  EXPECT_EQ(publisher_->unread_slrus(), (std::vector<std::string>{kBusy, kWhole}));
  EXPECT_EQ(shared().PendingDigest(shared().Find(kBusy)), std::nullopt);
  const PageLedger::File old = shared().Find(kOld);
  EXPECT_EQ(shared().PendingDigest(old), 0);
  shared().BeginWrite(old, 31);
  EXPECT_EQ(shared().PendingDigest(old), std::nullopt);
}

TEST_F(SharedPageMapTest, OtherFilesAreNotKnown) {
  for (const char* path : {"base/5/100_fsm", "base/5/t3_100", "base/pgsql_tmp/pgsql_tmp7.0.fileset/0.0",
                           "global/pg_control", "./base/5/101", "pg_xact/", "pg_xact/FFFFFF", "pg_xact/0x"})
    EXPECT_FALSE(shared().Add(path) || shared().Find(path)) << path;
}

}  // namespace
}  // namespace pgdiode
