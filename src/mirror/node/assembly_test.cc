#include "mirror/node/assembly.h"

#include <gtest/gtest.h>

#include "mirror/copy_fetcher.h"
#include "mirror/workshop.h"
#include "pagestore/piece_writer.h"
#include "pgformat/native.h"
#include "tests/fixtures/wire_fixture.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

constexpr Lsn kFirstStart = 5000;
constexpr size_t kRow = kPageBytes - 32, kHints = kRow + 21;

// A table of one page, whose one row may have a hint that its transaction committed.
CopyPiece Table(const std::string& path, Lsn lsn, bool hinted) {
  CopyPiece piece{.path = path, .file_bytes = kPageBytes, .bytes = Bytes(kPageBytes)};
  StoreNative<uint32_t>(piece.bytes, 4, lsn);
  StoreNative<std::array<uint16_t, 4>>(piece.bytes, 12, {28, kRow, kPageBytes, kPageBytes | 4});
  StoreNative<uint32_t>(piece.bytes, 24, kRow | 1 << 15 | 28 << 17);
  piece.bytes[kHints] = hinted ? 1 : 0;
  SetChecksum(piece.bytes, 0);
  return piece;
}

class AssemblyTest : public testing::Test {
 protected:
  // It builds on all of the last one.
  void AddPass(const std::vector<CopyPiece>& pieces) {
    const RunId run = passes_.size() + 1;
    const CopyBasis basis{true, run - 1, frames_.empty() ? 0 : frames_.back().header().end};
    FrameHeader header;
    basis.PutIn(header);
    TestRun writer{.run = run, .kind = FrameKind::kCopy, .mark = run * kFirstStart};
    for (const CopyPiece& piece : pieces)
      frames_.push_back(writer.Next(piece.Encode(), {}, {.digest = header.digest}));
    passes_.push_back({run, {.is_copy = true, .log_start = writer.mark, .basis = basis}});
  }

  // Stops once the file at `path` has been begun.
  void AssembleUntil(const std::string& path) {
    ASSERT_TRUE(workshop_.Make());
    CopyFetcher fetcher(passes_, PlantVerifier());
    ASSERT_TRUE(fetcher.Offer(frames_));
    Assembly assembly;
    const auto transfer = assembly.Assemble(workshop_, fetcher);
    while (!RealDisk().Exists(workshop_.pgdata() / path)) {
      ASSERT_FALSE(transfer->outcome());
      Sleep(1ms, {});
    }
  }

  // How much of the first pass the workshop's notes cover.
  uint64_t RecordedBytes() const {
    const std::vector<RunSummary> done = workshop_.Load().value().passes;
    return done.empty() ? 0 : ReachFrom(done.front().held, 0);
  }

  ScratchDirectory scratch_;
  const Workshop workshop_{RealDisk(), scratch_.path()};
  std::vector<RunSummary> passes_;
  std::vector<Frame> frames_;
};

TEST_F(AssemblyTest, ALaterPassIsOnRecordBeforeItWritesAnything) {
  AddPass({Table("base/5/100", 2000, false)});
  AddPass({Table("base/5/101", 9000, false)});
  AssembleUntil("base/5/101");
  const std::vector<RunSummary> done = workshop_.Load().value().passes;
  ASSERT_EQ(done.size(), 2);
  EXPECT_EQ(ReachFrom(done[0].held, 0), passes_[1].facts.basis.parent_bytes);
  EXPECT_TRUE(PassesToFetch(passes_[0], passes_, done).front().held.empty());
}

TEST_F(AssemblyTest, AllThatWasFetchedIsOnRecordOnceAnAttemptHasEnded) {
  AddPass({Table("base/5/100", 2000, false), Table("base/5/101", 2000, false)});
  ASSERT_TRUE(workshop_.Make());
  CopyFetcher fetcher(passes_, PlantVerifier());
  ASSERT_TRUE(fetcher.Offer(frames_));
  Assembly().Assemble(workshop_, fetcher).reset();
  EXPECT_EQ(RecordedBytes(), frames_.back().header().end);
  EXPECT_TRUE(RealDisk().Exists(workshop_.pgdata() / "base/5/101"));
}

TEST_F(AssemblyTest, AllThatWasFetchedIsOnRecordWhileNoMoreComes) {
  AddPass({Table("base/5/100", 2000, false), Table("base/5/101", 2000, false)});
  ASSERT_TRUE(workshop_.Make());
  CopyFetcher fetcher(passes_, PlantVerifier());
  ASSERT_TRUE(fetcher.Offer(frames_));
  Assembly assembly;
  const auto transfer = assembly.Assemble(workshop_, fetcher);
  for (const Instant deadline = Now() + 30s; RecordedBytes() < fetcher.position(); Sleep(10ms, {}))
    ASSERT_LT(Now(), deadline);
  EXPECT_FALSE(transfer->outcome());
}

TEST_F(AssemblyTest, AHintFromAHistoryThatThePlantHasLostIsDropped) {
  CopyPiece as_it_was = Table("base/5/100", 2000, false);
  AddPass({as_it_was});
  AddPass({Table("base/5/100", kFirstStart + 1, true)});
  as_it_was.LeaveOutBefore(kFirstStart);
  ASSERT_TRUE(as_it_was.left_out.any());
  AddPass({as_it_was, Table("base/5/101", 2000, false)});
  AssembleUntil("base/5/101");
  EXPECT_EQ(ReadPlaceOf(as_it_was, workshop_.pgdata()).value()[kHints] & 1, 0);
}

}  // namespace
}  // namespace pgdiode
