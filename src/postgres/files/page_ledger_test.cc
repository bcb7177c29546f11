#include <gtest/gtest.h>
#include <sys/stat.h>

#include "postgres/files/ledger_keeper.h"
#include "postgres/files/page.h"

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

class PageLedgerTest : public testing::Test {
 protected:
  PageLedgerTest() {
    manifest_.Edit(kTable).tags.assign(kPages, TagOfLsn(500) | kNotAllVisible);
    keeper_ = LedgerKeeper::Make({{kTable, {1, 1, kPages * kPageBytes}}}).value();
    table_ = ledger().Find(kTable);
  }

  PageLedger& ledger() const { return keeper_.ledger(); }
  void Write(PageLedger::File file, uint32_t page, const std::string& bytes) const {
    ledger().BeginWrite(file, page);
    ledger().EndWrite(file, page, bytes.data());
  }
  bool Passes(PageLedger::File file, uint32_t page, const std::string& bytes) const {
    return ledger().Fits(file, ledger().Expected(file, page), bytes.data());
  }
  bool KnowsNothing(PageLedger::File file, uint32_t page) const {
    return Passes(file, page, PageAt(0)) && Passes(file, page, PageAt(12345));
  }
  int64_t BytesInUse() const {
    struct stat memory {};
    fstat(keeper_.descriptor(), &memory);
    return memory.st_blocks * 512;
  }

  Manifest manifest_{{.position = 1000}};
  LedgerKeeper keeper_;
  PageLedger::File table_;
};

TEST_F(PageLedgerTest, APageMustBeAsItWasLastWritten) {
  for (const uint32_t page : {0U, 31U, 32U, 1024U, kPagesPerSegment - 1}) {
    EXPECT_TRUE(KnowsNothing(table_, page));
    Write(table_, page, PageAt(2000, 1));
    Write(table_, page, PageAt(2000, 2));
    EXPECT_TRUE(Passes(table_, page, PageAt(2000, 2)));
    for (const std::string& other : {PageAt(2000, 1), PageAt(500, 2), PageAt(0)})
      EXPECT_FALSE(Passes(table_, page, other));
    EXPECT_GT(ledger().LeastPages(table_), page);
  }
}

TEST_F(PageLedgerTest, AWriteCountsAboveTheManifestWheneverThatVouches) {
  Write(table_, 1, PageAt(2000));
  ledger().BeginWrite(table_, 2);  // It fails.
  keeper_.Vouch(manifest_);
  Write(table_, 3, PageAt(2000));
  EXPECT_TRUE(Passes(table_, 0, PageAt(500)));
  EXPECT_FALSE(Passes(table_, 0, PageAt(400)) || Passes(table_, 0, PageAt(0)));
  EXPECT_TRUE(KnowsNothing(table_, 2));
  for (const uint32_t page : {1, 3})
    EXPECT_TRUE(Passes(table_, page, PageAt(2000)) && !Passes(table_, page, PageAt(500)));
}

TEST_F(PageLedgerTest, TheManifestVouchesOnlyForWhatItIsCertainOf) {
  Expectation& file = manifest_.Edit(kTable);
  file.tags[0] = kZeroTag;
  file.tags[1] = kUnlearnedTag;
  file.rotten.insert(2);
  file.marked[3] = {};
  file.steps[4] = {};
  manifest_.Apply(effect::Page{.path = kTable, .index = 5, .whole = true}, 1100);
  manifest_.Apply(effect::Truncation{kTable, 7}, 1200);
  keeper_.Vouch(manifest_);
  EXPECT_TRUE(Passes(table_, 0, PageAt(0)) && !Passes(table_, 0, PageAt(500)));
  for (uint32_t page = 1; page <= kPages; ++page) EXPECT_EQ(KnowsNothing(table_, page), page != 6) << page;

  manifest_.Unlearn(kTable, kPages);
  keeper_.Vouch(manifest_);
  EXPECT_TRUE(KnowsNothing(table_, 6));
}

TEST_F(PageLedgerTest, APageThatReplayWillReadMustBeOnItsWay) {
  for (const Lsn end : {1100, 1200}) {
    manifest_.Apply(effect::Page{.path = kTable, .index = 0, .how = effect::Page::kMadeVisible}, end);
    manifest_.Apply(effect::FullPageWrites{false}, end);
    manifest_.Apply(effect::Page{.path = kTable, .index = 1}, end);
  }
  keeper_.Vouch(manifest_);
  for (const uint32_t page : {0, 1}) {
    for (const uint32_t lsn : {500, 1100, 1200}) EXPECT_TRUE(Passes(table_, page, PageAt(lsn))) << page;
    for (const uint32_t lsn : {0, 400}) EXPECT_FALSE(Passes(table_, page, PageAt(lsn))) << page;
  }
  manifest_.Unlearn(kTable, kPages);
  keeper_.Vouch(manifest_);
  EXPECT_TRUE(KnowsNothing(table_, 0) && KnowsNothing(table_, 1));
}

TEST_F(PageLedgerTest, WhatIsCutOffIsForgottenForGood) {
  for (const uint32_t page : {9, 20, 35, 5000}) Write(table_, page, PageAt(2000));
  ledger().Cut(table_, 10);
  keeper_.Vouch(manifest_);
  EXPECT_EQ(ledger().LeastPages(table_), 10);
  EXPECT_FALSE(KnowsNothing(table_, 8) || KnowsNothing(table_, 9));
  for (const uint32_t page : {10, 20, 35, 5000}) EXPECT_TRUE(KnowsNothing(table_, page)) << page;
}

TEST_F(PageLedgerTest, ANewFileUnderAnOldPathInheritsNothing) {
  for (const uint32_t page : {1, 35}) Write(table_, page, PageAt(2000));
  ledger().Remove(table_);
  EXPECT_FALSE(ledger().Find(kTable));
  const PageLedger::File next = ledger().Add(kTable);
  ASSERT_EQ(next, ledger().Find(kTable));
  keeper_.Vouch(manifest_);
  Write(table_, 2, PageAt(2000));  // By a process that has the old one open.
  Write(next, 36, PageAt(3000));
  ledger().Cut(table_, 0);
  for (uint32_t page = 0; page < kPages; ++page) {
    EXPECT_EQ(KnowsNothing(next, page), page != 36) << page;
    EXPECT_TRUE(KnowsNothing(table_, page));
  }
}

TEST_F(PageLedgerTest, FilesThatComeAndGoNeverFillIt) {
  for (uint32_t number = 0; number <= PageLedger::kMaxFiles; ++number) {
    const PageLedger::File file = ledger().Add(fmt::format("base/6/{}", number));
    ASSERT_TRUE(file);
    ledger().Remove(file);
  }
}

TEST_F(PageLedgerTest, ReadingTakesNoMemoryAndAFileGivesBackWhatItTook) {
  // A kernel may be set to give shared memory in pages of 2 MB, of which it frees only whole ones.
  std::ignore = madvise(&ledger(), sizeof(PageLedger), MADV_NOHUGEPAGE);
  const int64_t before = BytesInUse();
  for (uint32_t page = 0; page < kPagesPerSegment; ++page) ledger().Expected(table_, page);
  const int64_t read = BytesInUse();
  const std::string bytes = PageAt(2000);
  for (uint32_t page = 0; page < kPagesPerSegment; ++page) Write(table_, page, bytes);
  const int64_t written = BytesInUse();
  ledger().Remove(table_);
  EXPECT_LE(read - before, getpagesize());
  EXPECT_EQ(written - read, kPagesPerSegment * 4);
  EXPECT_EQ(BytesInUse(), read);
}

TEST_F(PageLedgerTest, EveryByteOfALogCounts) {
  const PageLedger::File log = ledger().Find("pg_multixact/members/1400A");
  std::string bytes = PageAt(0);
  Write(log, 31, bytes);
  EXPECT_TRUE(Passes(log, 31, bytes));
  bytes.back() = 1;
  EXPECT_FALSE(Passes(log, 31, bytes));
  EXPECT_TRUE(KnowsNothing(ledger().Find("pg_multixact/offsets/1400A"), 31));

  ledger().Refuse(log, 31, /*by_tag=*/false);
  EXPECT_STREQ(ledger().TakeRefusal().value().path.data(), "pg_multixact/members/1400A");
  EXPECT_FALSE(ledger().TakeRefusal());
  ledger().Remove(log);
  EXPECT_TRUE(KnowsNothing(log, 31));
}

TEST_F(PageLedgerTest, WhatTheMirrorReadOfALogCountsUnlessTheServerHasBeenThere) {
  const PageLedger::File log = ledger().Find("pg_xact/0001");
  Write(log, 1, PageAt(2));
  ledger().BeginWrite(log, 2);
  const std::string read = PageAt(1) + PageAt(1) + PageAt(1) + "torn";
  keeper_.VouchForLog("pg_xact/0001", AsBytes(read));
  EXPECT_TRUE(Passes(log, 0, PageAt(1)) && !Passes(log, 0, PageAt(2)));
  EXPECT_TRUE(Passes(log, 1, PageAt(2)) && !Passes(log, 1, PageAt(1)));
  EXPECT_TRUE(KnowsNothing(log, 2) && KnowsNothing(log, 3));
  EXPECT_EQ(ledger().LeastPages(log), 2);

  ledger().Remove(log);
  keeper_.VouchForLog("pg_xact/0001", AsBytes(read));
  EXPECT_TRUE(KnowsNothing(log, 0));
  EXPECT_EQ(ledger().LeastPages(log), 0);
}

TEST_F(PageLedgerTest, OnlySegmentsThatTheManifestHasByTheirDigestAreLeftToTheStandby) {
  constexpr const char* kOld = "pg_commit_ts/0000";
  constexpr const char* kBusy = "pg_commit_ts/0001";
  constexpr const char* kWhole = "pg_xact/0000";
  manifest_.Edit(kOld) = {.form = Expectation::kDigest, .digest = 0};
  manifest_.Edit(kBusy) = {.form = Expectation::kDigest, .written_at = manifest_.settled() + 1};
  manifest_.Edit(kWhole) = {.form = Expectation::kImage};
  keeper_ = LedgerKeeper::Make({{kOld, {1}}, {kBusy, {2}}, {kWhole, {3}}}).value();
  keeper_.Vouch(manifest_);
  EXPECT_EQ(keeper_.unread_logs(), (std::vector<std::string>{kBusy, kWhole}));
  EXPECT_EQ(ledger().PendingDigest(ledger().Find(kBusy)), std::nullopt);
  const PageLedger::File old = ledger().Find(kOld);
  EXPECT_EQ(ledger().PendingDigest(old), 0);
  ledger().BeginWrite(old, 31);
  EXPECT_EQ(ledger().PendingDigest(old), std::nullopt);
}

TEST_F(PageLedgerTest, OtherFilesAreNotKnown) {
  for (const char* path : {"base/5/100_fsm", "base/5/t3_100", "base/pgsql_tmp/pgsql_tmp7.0.fileset/0.0",
                           "global/pg_control", "./base/5/101", "pg_xact/", "pg_xact/FFFFFF", "pg_xact/0x"})
    EXPECT_FALSE(ledger().Add(path) || ledger().Find(path)) << path;
}

}  // namespace
}  // namespace pgdiode
