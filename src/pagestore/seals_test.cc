#include "pagestore/seals.h"

#include <gtest/gtest.h>

#include "pagestore/comparison.h"
#include "tests/fixtures/table_pages.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

constexpr const char* kPath = "base/1/7";
constexpr Lsn kLsn = 5000;
constexpr auto kSound = std::nullopt;

// A page of an extension's own kind.
Bytes PageWith(uint32_t value, Lsn lsn = kLsn) {
  Bytes page = TablePages(1, lsn, 0);
  StoreNative<std::array<uint16_t, 2>>(page, 14, {4096, kPageBytes - 24});
  StoreNative(page, 4096, value);
  SetChecksum(page, 0);
  return page;
}

// Another page with the same LSN and checksum.
Bytes TwinOf(const Bytes& page) {
  for (uint32_t value = 1;; ++value) {
    Bytes twin = PageWith(value);
    if (LoadNative<uint16_t>(twin, kChecksumOffset) == LoadNative<uint16_t>(page, kChecksumOffset))
      return twin;
  }
}

SealRecord RecordOf(const Bytes& page, bool copied = false) {
  SealRecord record{.lsn = PageLsn(page), .seal = PageSeal::Of(page.data()), .copied = copied};
  std::ranges::copy(std::string_view(kPath), record.path.begin());
  record.crc = record.Crc();
  return record;
}

class SealsTest : public testing::Test {
 protected:
  void Replay(effect::Page::How how = effect::Page::kWritten) {
    manifest_.Apply(effect::Page{.path = kPath, .how = how, .whole = true}, kLsn);
    manifest_.Advance(kLsn);
  }
  void Append(const SealRecord& record) const {
    const auto file = RealDisk().Open(directory_.path() / kSealLogName, Disk::Mode::kWrite).value();
    CHECK(file->Write(file->Size().value(), {reinterpret_cast<const uint8_t*>(&record), sizeof record}));
  }
  void ApplyLog() { CHECK(log_.ApplyUpTo(log_.End().value(), manifest_)); }
  std::optional<std::string> Check(const Bytes& page) {
    manifest_.Settle(kLsn);
    return Compare(manifest_, {kPath, 0, page.size(), page});
  }

  ScratchDirectory directory_;
  SealLog log_{directory_.path()};
  Manifest manifest_;
  const Bytes sound_ = PageWith(0);
  const Bytes twin_ = TwinOf(sound_);
};

TEST_F(SealsTest, APageOfACopyIsSealedBeforeItsFirstCheck) {
  Learn(manifest_, {kPath, 0, sound_.size(), sound_}, Provenance::kPlant);
  EXPECT_EQ(Check(twin_), "base/1/7 has changed under the same checksum at page 0");
  EXPECT_EQ(Check(sound_), kSound);
}

TEST_F(SealsTest, APageIsHeldToTheLastWriteInTheLog) {
  Replay();
  Append(RecordOf(twin_));
  Append(RecordOf(sound_));
  ApplyLog();
  EXPECT_NE(Check(twin_), kSound);
  EXPECT_EQ(Check(sound_), kSound);
}

TEST_F(SealsTest, ADamagedRecordRaisesNoAlarm) {
  Replay();
  SealRecord record = RecordOf(sound_);
  record.seal.whole ^= 1;
  Append(record);
  ApplyLog();
  EXPECT_EQ(Check(sound_), kSound);
}

TEST_F(SealsTest, ACopyOfADatabaseDoesNotSealWhatItRead) {
  Replay();
  Append(RecordOf(sound_));
  Append(RecordOf(twin_, /*copied=*/true));
  ApplyLog();
  EXPECT_NE(Check(twin_), kSound);
}

TEST_F(SealsTest, TheLsnThatAnExtensionsRecordGaveIsNotLearnedFromTheDisk) {
  Replay(effect::Page::kUnforeseen);
  Append(RecordOf(sound_));
  ApplyLog();
  EXPECT_EQ(Check(PageWith(0, kLsn - 8)), "base/1/7 is not as the plant's WAL left it at page 0");
  EXPECT_EQ(Check(sound_), kSound);
}

TEST_F(SealsTest, AnotherProcessGoesOnAfterTheRecordsThatWereFreed) {
  Replay();
  for (int i = 0; i < 1000; ++i) Append(RecordOf(twin_));
  ApplyLog();
  log_.FreeApplied();
  Append(RecordOf(sound_));
  ASSERT_TRUE(log_.RemoveIfApplied());
  SealLog next(directory_.path());
  ASSERT_TRUE(next.ApplyUpTo(next.End().value(), manifest_));
  EXPECT_EQ(Check(sound_), kSound);
  ASSERT_TRUE(next.RemoveIfApplied());
  EXPECT_FALSE(RealDisk().Exists(directory_.path() / kSealLogName));
}

}  // namespace
}  // namespace pgdiode
