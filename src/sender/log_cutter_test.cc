#include "sender/log_cutter.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "sender/wal_files.h"
#include "tests/fakes/fake_plant.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

constexpr WalLayout kLayout = FakePlant::kSmallLayout;
constexpr FrameLimits kLimits{kMinSymbolSize, 6, 10, 50};

// Frames must be the WAL itself, one after another, with the digest that hashing it in one piece gives.
void ExpectFramesOf(const WalHistory& wal, Lsn from, const std::vector<Frame>& frames) {
  LogHasher hasher(wal.layout(), wal.begin(), {});
  hasher.Add(wal.Read(wal.begin(), from));
  for (const Frame& frame : frames) {
    const FrameHeader& header = frame.header();
    ASSERT_EQ(header.start, hasher.position());
    ASSERT_TRUE(wal.Holds(header.start, frame.Open()->content));
    const Anchor anchor = hasher.NextAnchor();
    ASSERT_EQ(frame.Notes()->earlier, anchor.here ? std::nullopt : anchor.earlier);
    hasher.Add(wal.Read(header.start, header.end));
    ASSERT_EQ(header.digest, hasher.digest());
    ASSERT_EQ(header.timeline, SpanHolding(wal.timelines(), header.start).timeline);
    ASSERT_EQ(wal.layout().SegmentStart(header.start), wal.layout().SegmentStart(header.end - 1));
    ASSERT_TRUE(wal.RecordEnd(header.end) == header.end || header.end % wal.layout().page_bytes == 0);
    ASSERT_TRUE(header.mark == wal.RecordEnd(header.end) || wal.RecordEnd(header.end) == wal.begin());
  }
}

class LogCutterTest : public ::testing::Test {
 protected:
  void Restart(Lsn ship_from) { cutter = LogCutter(kLayout, wal.begin(), {}, ship_from); }
  void Cut(bool everything) {
    while (cutter.Full(writer) || (everything && cutter.Ready()))
      frames.push_back(cutter.Cut(writer, {}, kNoon).value());
  }

  FakePlant plant;
  const WalHistory& wal = plant.wal();
  LogCutter cutter{kLayout, wal.begin(), {}, wal.begin()};
  RunWriter writer{1, kLimits, PlantSigner()};
  std::vector<Frame> frames;
};

RC_GTEST_FIXTURE_PROP(LogCutterTest, CutsOnlyAtRecordEndsOrPagesHoweverTheWalArrives, (uint32_t seed)) {
  std::mt19937 random(seed);
  for (int stretch = 0; stretch < 4; ++stretch) {
    plant.Fill(random() % 20'000, random() % 4 == 0 ? 30'000 : 300, static_cast<double>(random() % 3) / 2);
    if (random() % 8 == 0) plant.SwitchSegment();
  }
  const Lsn ship_from = wal.RecordEnd(wal.begin() + random() % (wal.end() - wal.begin()) / 2);
  Restart(ship_from);
  while (cutter.received() < wal.end()) {
    const Lsn to = std::min<Lsn>(wal.end(), cutter.received() + 1 + random() % 9000);
    RC_ASSERT(cutter.Add(1, wal.Read(cutter.received(), to)).has_value());
    if (random() % 3 < seed % 3) cutter.PackAhead(writer, SharedPackers());
    if (to == wal.end() || !cutter.Packing()) Cut(to == wal.end() || random() % 3 == 0);
  }
  ExpectFramesOf(wal, ship_from, frames);
  RC_ASSERT(!cutter.Unshipped());
  for (const Frame& frame : frames) {
    RC_ASSERT(frame.header().place.count <= kLimits.max_symbols);
    RC_ASSERT(frame.header().place.end() <= kLimits.segment_symbols);
  }
}

TEST_F(LogCutterTest, FramesMarkedOutForWalThatPacksWellAreSplitWhenItTurnsToNoise) {
  plant.Fill(20'000, 300, 0);
  ASSERT_TRUE(cutter.Add(1, wal.Read(wal.begin(), wal.end())));
  Cut(true);
  const size_t target = writer.TargetContent();
  ASSERT_GT(target, 2 * kLimits.max_symbols * kLimits.symbol_size);
  plant.Fill(5 * target, 300, 1);
  ASSERT_TRUE(cutter.Add(1, wal.Read(cutter.received(), wal.end())));

  WorkPool idle("idle", 0);  // The cutter must not depend on its help.
  cutter.PackAhead(writer, idle);
  EXPECT_TRUE(cutter.Packing());
  const FrameNotes notes{.history = "1\t0/10000\tno reason"};
  EXPECT_EQ(frames.emplace_back(cutter.Cut(writer, notes, kNoon).value()).Open()->notes, notes);
  Cut(true);
  ExpectFramesOf(wal, wal.begin(), frames);
  EXPECT_FALSE(cutter.Unshipped());
}

TEST_F(LogCutterTest, ItReadsAheadOnlyWhileThePackersHaveTickets) {
  plant.Fill(5 * writer.TargetContent(), 300, 1);
  ASSERT_TRUE(cutter.Add(1, wal.Read(wal.begin(), wal.end())));
  WorkPool packers("idle", 0, 3);
  const auto anothers = packers.Ticket();
  cutter.PackAhead(writer, packers);
  EXPECT_FALSE(packers.Ticket());
  EXPECT_FALSE(cutter.Packing());
  Cut(true);
  ExpectFramesOf(wal, wal.begin(), frames);
  EXPECT_TRUE(packers.Ticket());
}

TEST_F(LogCutterTest, AnUnfinishedRecordIsHeldBack) {
  const Lsn committed = plant.Commit();
  plant.CrashInsideRecord(2500);
  ASSERT_TRUE(cutter.Add(1, wal.Read(wal.begin(), wal.end())));
  Cut(true);
  EXPECT_EQ(frames.back().header().end, committed);
  EXPECT_TRUE(cutter.Unshipped());
}

TEST_F(LogCutterTest, InvalidWalLeavesOnlySoundFramesToCut) {
  plant.Fill(3000);
  Bytes bytes = Copy(wal.Read(wal.begin(), wal.end()));
  bytes.resize(bytes.size() + 100);
  EXPECT_THAT(cutter.Add(1, bytes).error().message, HasSubstr("invalid WAL at"));
  Cut(true);
  ExpectFramesOf(wal, wal.begin(), frames);
  EXPECT_FALSE(cutter.Unshipped());
}

// Whatever the size of its record, and whether or not a CRC covers it.
RC_GTEST_FIXTURE_PROP(LogCutterTest, RottenWalIsNeverSigned, (uint32_t seed)) {
  std::mt19937 dice(seed);
  const Lsn end = plant.Fill(2 * kLayout.segment_bytes, 20'000);
  plant.Fill(3 * kLayout.page_bytes);
  Bytes bytes = Copy(wal.Read(wal.begin(), wal.end()));
  // Half of the time in the first bytes of a page, but not of the first: there is nothing to hold those
  // against.
  size_t at = kLayout.page_bytes + dice() % (end - wal.begin() - kLayout.page_bytes);
  if (dice() % 2) at -= at % kLayout.page_bytes - dice() % 40;
  bytes[at] ^= 0x10 << dice() % 4;
  Result<> added;
  for (size_t from = 0; added && from < bytes.size(); from += 500) {
    added = cutter.Add(1, ByteView(bytes).subspan(from, std::min<size_t>(500, bytes.size() - from)));
    Cut(true);
  }
  ExpectFramesOf(wal, wal.begin(), frames);
  RC_ASSERT(cutter.record_end() <= wal.begin() + at);
}

TEST_F(LogCutterTest, NotesTooLargeForAnyFrameAreAnError) {
  ASSERT_TRUE(cutter.Add(1, wal.Read(wal.begin(), wal.end())));
  EXPECT_EQ(cutter.Cut(writer, {.inventory = std::string(AsText(Noise(7000, 1)))}, kNoon).error().message,
            "a WAL page and the plant's inventory do not fit in one frame");
}

class LongRecordTest : public LogCutterTest {
 protected:
  static constexpr size_t kLong = LogCutter::kMaxHeldBytes + (3 << 20);

  LongRecordTest() {
    writer = RunWriter(1, {kMaxSymbolSize, 100, 120, 1000}, PlantSigner());
    cutter.HoldOnDisk({disk, "overflow"}, 0);
  }
  ~LongRecordTest() override { Restart(wal.begin()); }  // It may have a file open.
  Result<> Feed(ByteView bytes) {
    for (; !bytes.empty(); Cut(true)) {
      const size_t size = std::min<size_t>(bytes.size(), 128 << 10);
      TRY(cutter.Add(1, std::exchange(bytes, bytes.subspan(size)).first(size)));
    }
    return {};
  }

  MemoryDisk disk;
};

TEST_F(LongRecordTest, NoneOfItIsCutBeforeItsEndAndThenAllIs) {
  for (int record = 0; record < 2; ++record) {
    const Lsn before = plant.Commit();
    plant.Write(kLong, 0);
    const Lsn end = plant.Commit();
    ASSERT_TRUE(Feed(wal.Read(cutter.received(), before + kLong)));
    EXPECT_EQ(frames.back().header().end, before);
    EXPECT_EQ(disk.open_files(), 1);
    ASSERT_TRUE(Feed(wal.Read(cutter.received(), end)));
    EXPECT_EQ(frames.back().header().end, end);
    EXPECT_EQ(disk.open_files(), 0);
    EXPECT_FALSE(disk.Exists("overflow"));
  }
  ExpectFramesOf(wal, wal.begin(), frames);
}

TEST_F(LongRecordTest, WithNoRoomOnDiskItFailsAndCanThenBeCutAsItComes) {
  plant.Write(kLong, 0);
  const Lsn end = plant.Commit();
  disk.SetFaults({.write = 1});
  EXPECT_EQ(Feed(wal.Read(wal.begin(), end)).error().code, Overflow::kFailed);
  EXPECT_TRUE(cutter.overflowing());
  const Lsn failed_at = cutter.received();
  Restart(frames.empty() ? wal.begin() : frames.back().header().end);
  cutter.HoldOnDisk({disk, "overflow"}, failed_at);
  ASSERT_TRUE(Feed(wal.Read(wal.begin(), end)));
  EXPECT_EQ(frames.back().header().end, end);
  ExpectFramesOf(wal, wal.begin(), frames);
}

class WalFilesTest : public ::testing::Test {
 protected:
  static constexpr Lsn kSegment = 1 << 20;

  WalFilesTest() {
    plant.SwitchSegment();
    plant.Failover(plant.Fill(30'000));
    end = plant.Fill(30'000);
    plant.SwitchSegment();
    const WalHistory& wal = plant.wal();
    CHECK(disk.ReplaceFile("00000002.history", wal.HistoryFile(2)));
    CHECK(disk.ReplaceFile(wal.layout().FileName(1, kSegment), AsText(wal.Read(kSegment, 2 * kSegment))));
    CHECK(disk.ReplaceFile(kLast, AsText(wal.Read(2 * kSegment, 3 * kSegment))));
  }
  Result<> Export(Lsn from, Lsn to) {
    return FrameWalFiles(disk, "", Interval(from, to), shipped, {1, kLimits, PlantSigner()}, kNoon,
                         [&](const Frame& frame) {
                           frames.push_back(frame);
                           return Result<>();
                         });
  }

  static constexpr const char* kLast = "000000020000000000000002";
  FakePlant plant{{kSystem, kSegment}};
  Lsn end = 0;
  Lsn held_from = 0;  // By the sender.
  ShippedLog shipped{kSystem, 2, [this](Lsn from) -> Result<std::optional<LogPoint>> {
                       from = std::max(from, held_from);
                       return from <= plant.wal().end() ? std::optional(plant.wal().PointAt(from))
                                                        : std::nullopt;
                     }};
  MemoryDisk disk;
  std::vector<Frame> frames;
};

TEST_F(WalFilesTest, AnotherServersTimelineIsPassedOver) {
  WalHistory drill = plant.wal().Fork(end - 10'000, 3);
  drill.Append(WalHistory::kTransaction, Noise(20'000, 1));
  drill.SwitchSegment();
  ASSERT_TRUE(disk.ReplaceFile("00000003.history", drill.HistoryFile(3)));
  ASSERT_TRUE(
      disk.ReplaceFile(drill.layout().FileName(3, end), AsText(drill.Read(2 * kSegment, 3 * kSegment))));
  ASSERT_TRUE(Export(2 * kSegment, end));
  ExpectFramesOf(plant.wal(), 2 * kSegment, frames);
}

TEST_F(WalFilesTest, NothingIsSignedOfAnotherHistoryOnThePlantsOwnTimeline) {
  plant.Fill(30'000);
  WalHistory clone = plant.wal();
  clone.Retime(end - 10'000, 77);
  // The sender's next WAL is within the range, after it, or in a segment that is not archived yet.
  for (const Lsn from : {Lsn{0}, end + 5000, plant.wal().end()}) {
    held_from = from;
    ASSERT_TRUE(disk.ReplaceFile(kLast, AsText(clone.Read(2 * kSegment, 3 * kSegment))));
    EXPECT_NE(Export(2 * kSegment, end).error().message.find("is not what the sender shipped"),
              std::string::npos);
    EXPECT_TRUE(frames.empty());
    ASSERT_TRUE(disk.ReplaceFile(kLast, AsText(plant.wal().Read(2 * kSegment, 3 * kSegment))));
    EXPECT_TRUE(Export(2 * kSegment, end));
    frames.clear();
  }
  held_from = UINT64_MAX;
  EXPECT_TRUE(Export(2 * kSegment, end).error().message.starts_with("the sender has shipped nothing from"));
}

TEST_F(WalFilesTest, AFileIsNotSignedIfItIsReplacedAfterTheProof) {
  WalHistory clone = plant.wal();
  clone.Retime(end - 10'000, 77);
  for (int i = 0; i < 2; ++i) {
    plant.Fill(1000);
    plant.SwitchSegment();
  }
  const WalHistory& wal = plant.wal();
  for (Lsn at = 3 * kSegment; at < wal.end(); at += kSegment)
    ASSERT_TRUE(disk.ReplaceFile(wal.layout().FileName(2, at), AsText(wal.Read(at, at + kSegment))));
  const Lsn until = 4 * kSegment + 500;
  shipped.point_from = [&, real = shipped.point_from](Lsn from) {
    if (from >= until) CHECK(disk.ReplaceFile(kLast, AsText(clone.Read(2 * kSegment, 3 * kSegment))));
    return real(from);
  };
  EXPECT_EQ(Export(2 * kSegment, until).error().message,
            std::string(kLast) + " changed while it was being read");
  EXPECT_TRUE(frames.empty());
}

TEST_F(WalFilesTest, CoverTheRangeAcrossAFailoverUpToARecordEnd) {
  ASSERT_TRUE(Export(2 * kSegment + 5000, end - 1));
  ExpectFramesOf(plant.wal(), 2 * kSegment, frames);
  EXPECT_EQ(frames.back().header().end, end);
}

TEST_F(WalFilesTest, AreReadBackToTheLastCommitForTheAnchorIfTheyAreThere) {
  plant.Import(3 * kSegment + 5000);
  plant.Fill(1000);
  plant.SwitchSegment();
  const WalHistory& wal = plant.wal();
  for (Lsn at = 3 * kSegment; at < wal.end(); at += kSegment)
    ASSERT_TRUE(disk.ReplaceFile(wal.layout().FileName(2, at), AsText(wal.Read(at, at + kSegment))));
  ASSERT_TRUE(Export(6 * kSegment, 6 * kSegment + 2000));
  ExpectFramesOf(wal, 6 * kSegment, frames);
  EXPECT_TRUE(frames.back().Notes()->earlier);

  ASSERT_TRUE(disk.Remove(kLast));
  held_from = plant.wal().end();
  ASSERT_TRUE(Export(6 * kSegment, 6 * kSegment + 2000));
  EXPECT_FALSE(frames.back().Notes()->earlier);
}

TEST_F(WalFilesTest, AMissingOrShortFileIsNamed) {
  plant.Fill(100);
  EXPECT_EQ(Export(3 * kSegment, 3 * kSegment + 1).error().message, "000000020000000000000003 is missing");
  ASSERT_TRUE(disk.ReplaceFile(kLast, AsText(plant.wal().Read(2 * kSegment, end - 10))));
  EXPECT_EQ(Export(2 * kSegment, end).error().message, std::string(kLast) + " is cut short");
}

}  // namespace
}  // namespace pgdiode
