#include "pagestore/sibling_pass.h"

#include <gmock/gmock.h>

#include "pagestore/control_file.h"
#include "pagestore/copy_check.h"
#include "tests/fixtures/table_pages.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using testing::ElementsAre;
using testing::Key;

constexpr const char *kFirst = "base/5/100", *kSecond = "base/5/101";

// Two tables of 3 MiB each go from one directory to another.
class SiblingPassTest : public testing::Test {
 protected:
  SiblingPassTest() {
    CHECK(RealDisk().MakeDirectories(source_ / "base/5"));
    for (const char* path : {kFirst, kSecond}) Write(source_ / path, TablePages(3 * kPagesPerPiece, 2000, 1));
  }

  static void Write(const Path& file, ByteView bytes) {
    const auto before = ReadStamp(file).value();
    while (ReadStamp(file).value() == before)
      CHECK(RealDisk().Open(file, Disk::Mode::kWrite).value()->Write(0, bytes));
  }

  struct Cost {
    size_t pieces_read = 0;
    size_t pages_sent = 0;
  };
  // It writes so many pieces at most, and records the first `recorded` of them.
  Cost Pass(Lsn redo, size_t written = SIZE_MAX, size_t recorded = SIZE_MAX) {
    PassRecord record = PassRecord::Load(RealDisk(), scratch_.path()).value();
    const PassPlan plan = PlanPass(source_, redo, WallNow() + rest_).value();
    CHECK(record.Begin(plan.files));
    Cost cost;
    const auto read = [&](CopyPiece& piece) -> Result<bool> {
      if (cost.pieces_read == written) return Fail("interrupted");
      ++cost.pieces_read;
      piece.bytes = TRY(ReadPlaceOf(piece, source_));
      return true;
    };
    const auto send = [&](CopyPiece piece) -> Result<> {
      cost.pages_sent += piece.bytes.size() / kPageBytes;
      TRY(SettlePiece(piece, copy_, [](ByteView) { return true; }));
      TRY(PieceWriter(copy_).Put(piece));
      return cost.pieces_read <= recorded ? record.Advance(piece) : Result<>();
    };
    EXPECT_EQ(SendPass(plan, record.held(), read, send).has_value(), written == SIZE_MAX);
    return cost;
  }

  bool IsCopied() const {
    return std::ranges::all_of(std::array{kFirst, kSecond}, [&](const char* path) {
      return RealDisk().ReadFile(source_ / path).value() == RealDisk().ReadFile(copy_ / path).value();
    });
  }

  ScratchDirectory scratch_;
  const Path source_ = scratch_.path() / "source";
  const Path copy_ = scratch_.path() / "copy";
  Duration rest_ = 1min;  // Since the files were last written.
};

TEST_F(SiblingPassTest, ShortPassesAddUpAndReadNoPieceTwice) {
  Pass(3000, 2);
  Pass(4000, 2);
  EXPECT_EQ(Pass(5000).pieces_read, 2);
  EXPECT_TRUE(IsCopied());
}

TEST_F(SiblingPassTest, AFileThatHasChangedIsReadAgainAndCostsItsNewPages) {
  Pass(3000, 5);
  Write(source_ / kFirst, TablePages(7, 3500, 2));
  const Cost cost = Pass(4000);
  EXPECT_EQ(cost.pieces_read, 3 + 1);
  EXPECT_EQ(cost.pages_sent, 7 + kPagesPerPiece);
  EXPECT_TRUE(IsCopied());
}

TEST_F(SiblingPassTest, AChangeIsNotForgottenByAPassThatNeverGotToIt) {
  Pass(3000);
  Write(source_ / kSecond, TablePages(7, 3500, 2));
  Pass(4000, 0);
  EXPECT_EQ(Pass(5000).pages_sent, 7);
  EXPECT_TRUE(IsCopied());
}

TEST_F(SiblingPassTest, ASiblingThatWasPutBackInTimeSendsEverything) {
  Pass(3000);
  Write(source_ / kFirst, TablePages(7, 1500, 2));
  EXPECT_EQ(Pass(2500).pages_sent, 6 * kPagesPerPiece);
  EXPECT_TRUE(IsCopied());
}

TEST_F(SiblingPassTest, PiecesThatWereNotRecordedComeAgain) {
  Pass(3000, 5, 1);
  EXPECT_EQ(Pass(4000).pieces_read, 5);
  EXPECT_TRUE(IsCopied());
}

TEST_F(SiblingPassTest, TheStampOfAFileThatWasJustWrittenIsNotTrusted) {
  rest_ = -1min;
  Pass(3000);
  EXPECT_EQ(Pass(4000).pieces_read, 6);
}

TEST_F(SiblingPassTest, APlanHasOnlyWhatABaseBackupWould) {
  for (const char* path : {"base/5/101_init", "base/5/101_vm", "base/5/pg_internal.init", "server.key"})
    Write(source_ / path, AsBytes("x"));
  const PassPlan plan = PlanPass(source_, 3000, WallNow()).value();
  EXPECT_THAT(plan.files, ElementsAre(Key(kFirst), Key("base/5/101_init")));
  EXPECT_THAT(plan.directories, ElementsAre("base/5"));
}

}  // namespace
}  // namespace pgdiode
