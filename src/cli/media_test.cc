#include <gmock/gmock.h>

#include "cli/lsn_ranges.h"
#include "link/plants/roll_file.h"
#include "link/spool/export_file.h"
#include "ops/keys/key_changes.h"
#include "tests/fixtures/audit_fixture.h"
#include "tests/fixtures/cli_fixture.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

// A receiver's spool with three frames, and then a hole.
class MediaTest : public ::testing::Test, public ImportTarget {
 protected:
  MediaTest() {
    const Keys keys = LoadKeys(site.path() / "h1.sender.key").value();
    frames = TestRun{.signer = *keys.signer}.Several(3, 2);
    const auto spool = Spool::Open(RealDisk(), site.path() / "receiver/spool", keys.verifier).value();
    for (const Frame& frame : frames) CHECK(spool->Put(frame));
  }

  Lsn End(size_t frame) const { return frames[frame].header().end; }
  Result<Bytes> ExportUpTo(Lsn end) const {
    TRY(Export(config, Interval(0, end), {}, site.path() / "out"));
    return Copy(AsBytes(site.Read("out")));
  }

  std::vector<Frame> frames;
};

TEST_F(MediaTest, WhatIsExportedIsImported) {
  ASSERT_TRUE(Import(ExportUpTo(End(1) - 1).value()));
  EXPECT_EQ(given.Get(), Intervals(Interval(0, End(1))));
  EXPECT_THAT(ExportUpTo(End(1)).error().message, HasSubstr("out exists already"));
}

TEST_F(MediaTest, AnExportShowsNoFrameAndStillOpensOnceItsKeyIsRevoked) {
  const Bytes file = ExportUpTo(End(2)).value();
  for (const Frame& frame : frames)
    EXPECT_EQ(AsText(file).find(AsText(frame.bytes().subspan(Frame::kHeaderSize, 32))), std::string::npos);

  const Path receivers = site.path() / "h1.receiver.key";
  ASSERT_TRUE(RevokeKey(receivers, KeyFile::Read(receivers)->plant[0].id(), {UINT64_MAX, UINT64_MAX}));
  for (const char* name : {"h1.receiver.key", "h1.mirror.key", "h1.auditor.key"}) {
    const KeyRing keys = KeyFile::Read(site.path() / name)->export_keys();
    EXPECT_TRUE(ExportReader::Open(RealDisk(), site.path() / "out", "h1", keys)->Next().value()) << name;
  }
  EXPECT_THAT(ExportReader::Open(RealDisk(), site.path() / "out", "h1", Secret::Random()).error().message,
              HasSubstr("is sealed under a key that this key file lacks"));
}

TEST_F(MediaTest, ARangeWithAHoleIsNamedAndLeavesNoFile) {
  EXPECT_EQ(ExportUpTo(0x10000).error().message,
            "the spool does not hold WAL from " + FormatLsn(End(2)) + " to 0/10000");
  EXPECT_FALSE(exists(site.path() / "out") || exists(site.path() / "out.part"));
}

TEST_F(MediaTest, ARunThatTheReceiverHasDisownedIsNeitherExportedNorImported) {
  const Bytes file = ExportUpTo(End(2)).value();
  std::filesystem::remove(site.path() / "out");
  const Speaker plant{99, 1};
  Roll roll;
  roll.NoteTogether(plant, {frames[0].header().place.segment.run, 2});
  for (const auto& [known, refusal] : {std::pair(roll, "has heard two plants"),
                                       std::pair(roll.Naming(plant, {}, kNoon), "the spool does not hold")}) {
    ASSERT_TRUE(RollFile(RealDisk(), site.path() / "receiver").Save(known));
    EXPECT_THAT(ExportUpTo(End(2)).error().message, HasSubstr(refusal));
    catalog.Set({.roll = known});
    EXPECT_THAT(Import(file).error().message, HasSubstr("does not take for the plant's"));
  }
  EXPECT_TRUE(given.Get().empty());
}

TEST(ExportTest, AHoleIsFilledOnlyFromARunThatNoNewerOneContradicts) {
  for (const bool forked : {false, true}) {
    const ImportTarget target;
    const Keys keys = LoadKeys(target.site.path() / "h1.sender.key").value();
    const auto spool = Spool::Open(RealDisk(), target.site.path() / "receiver/spool", keys.verifier).value();
    Bytes wal = Noise(4 * kWalSegment, 1);
    for (const Frame& frame : CutRun(1, wal, 0, 20'000, 1000, *keys.signer)) CHECK(spool->Put(frame));
    wal[9'000] ^= forked;
    for (const Frame& frame : CutRun(2, wal, 15'000, 30'000, 1000, *keys.signer)) {
      FrameHeader later = frame.header();
      later.time += 1h;
      CHECK(spool->Put(Frame::Sign(later, FrameBody(frame), *keys.signer)));
    }
    EXPECT_EQ(Export(target.config, Interval(5'000, 12'000), {}, target.site.path() / "out").has_value(),
              !forked);
  }
}

TEST(ExportTest, AnOlderRunStandsInForARottenFrameUnlessItIsContradicted) {
  for (const bool forked : {false, true}) {
    const ImportTarget target;
    const Keys keys = LoadKeys(target.site.path() / "h1.sender.key").value();
    const Path directory = target.site.path() / "receiver/spool";
    const auto spool = Spool::Open(RealDisk(), directory, keys.verifier).value();
    Bytes wal = Noise(4 * kWalSegment, 1);
    for (const Frame& frame : CutRun(1, wal, 0, 20'000, 1000, *keys.signer)) CHECK(spool->Put(frame));
    wal[9'000] ^= forked;
    std::optional<Frame> rotten;
    for (const Frame& frame : CutRun(2, wal, 0, 30'000, 1000, *keys.signer)) {
      FrameHeader later = frame.header();
      later.time += 1h;
      const Frame signed_later = Frame::Sign(later, FrameBody(frame), *keys.signer);
      CHECK(spool->Put(signed_later));
      if (later.start <= 15'000) rotten = signed_later;
    }
    ASSERT_TRUE(spool->Sync());
    const Path name = Path("receiver/spool") / SegmentFileName(rotten->header().place.segment);
    std::string file = target.site.Read(name);
    file.at(file.find(AsText(rotten->bytes().first(Frame::kHeaderSize))) + Frame::kHeaderSize + 50) ^= 1;
    target.site.Write(name, file);

    const Interval range(5'000, 25'000);
    ASSERT_EQ(Export(target.config, range, {}, target.site.path() / "out").has_value(), !forked);
    if (forked) continue;
    ASSERT_TRUE(target.Import(AsBytes(target.site.Read("out"))));
    EXPECT_TRUE(contains(target.given.Get(), range));
  }
}

// Release 0.3.0 wrote the newest run first.
TEST(ImportTest, AnyPositionIsFoundWhateverTheOrderOfTheFile) {
  const ImportTarget target;
  const Path key_file = target.site.path() / "h1.sender.key";
  const Keys keys = LoadKeys(key_file).value();
  const Bytes wal = Noise(4 * kWalSegment, 1);
  ExportWriter writer("h1", *KeyFile::Read(key_file)->Signing()->ExportKey());
  std::string file(AsText(writer.heading()));
  for (const auto& run :
       {CutRun(2, wal, 15'000, 30'000, 1000, *keys.signer), CutRun(1, wal, 0, 15'000, 1000, *keys.signer)}) {
    for (const Frame& frame : run) file += AsText(writer.Add(frame));
  }
  file += AsText(writer.End());
  ASSERT_TRUE(target.Import(AsBytes(file)));
  EXPECT_EQ(target.given.Get(), Intervals(Interval(0, 30'000)));
}

TEST(ExportTest, ARunForWhichNobodyVouchesIsTakenOnlyIfAllOfItIsProven) {
  enum Case { kProven, kForked, kGoesOn, kApart };
  for (const Case which : {kProven, kForked, kGoesOn, kApart}) {
    const ImportTarget target;
    const Keys keys = LoadKeys(target.site.path() / "h1.sender.key").value();
    const auto spool = Spool::Open(RealDisk(), target.site.path() / "receiver/spool", keys.verifier).value();
    Bytes wal = Noise(5 * kWalSegment, 1);
    const auto put = [&](RunId run, Lsn from, Lsn to) {
      for (const Frame& frame : CutRun(run, wal, from, to, 1000, *keys.signer)) CHECK(spool->Put(frame));
    };
    put(1, 0, 12'000);
    put(2, kWalSegment, which == kGoesOn ? 35'000 : which == kApart ? 15'000 : 20'000);
    wal[19'000] ^= which == kForked;
    put(3, Lsn{2} * kWalSegment, 30'000);
    Roll roll;
    roll.Vouch(3);
    ASSERT_TRUE(RollFile(RealDisk(), target.site.path() / "receiver").Save(roll));
    EXPECT_EQ(Export(target.config, Interval(5'000, 14'000), {}, target.site.path() / "out").has_value(),
              which == kProven)
        << which;
  }
}

TEST_F(MediaTest, AFileCutAtOrJustInsideAFrameIsReported) {
  const Bytes file = ExportUpTo(End(2)).value();
  constexpr size_t kSeal = 32;  // What each entry adds, and so the whole of the end.
  const size_t last = file.size() - 2 * kSeal - frames[2].bytes().size();
  for (const size_t size : {last, last + 1, last + 2}) {
    const Result<> imported = Import(ByteView(file).first(size));
    ASSERT_FALSE(imported);
    EXPECT_THAT(imported.error().message,
                HasSubstr(fmt::format("is damaged or cut short at byte {}.", last)));
  }
  EXPECT_EQ(given.Get(), Intervals(Interval(0, End(1))));
}

TEST_F(MediaTest, AnotherHistoriansExportOrAnotherFileIsRefused) {
  Bytes heading;
  ByteWriter(heading).Text("export");
  ByteWriter(heading).Text("h2");
  EXPECT_THAT(Import(WrapRecord(heading)).error().message,
              HasSubstr(R"(is of historian "h2", and the keys are those of "h1")"));
  EXPECT_THAT(Import(AsBytes("notes")).error().message, HasSubstr("is not a pgdiode export"));
}

TEST(CommandsTest, ARangeMustRunForwards) {
  EXPECT_EQ(FormatLsnRanges(Intervals(ParseLsnRange("0/a0", "1/0").value())), "0/A0 to 1/0");
  EXPECT_EQ(ParseLsnRange("1/0", "1/0").error().message, "--from 1/0 is not before --to 1/0");
}

}  // namespace
}  // namespace pgdiode
