#include "pagestore/patch.h"

#include <gmock/gmock.h>

#include <random>

#include "base/thread.h"
#include "pagestore/control_file.h"
#include "pagestore/copy_check.h"
#include "pgformat/native.h"
#include "tests/fixtures/table_pages.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using testing::HasSubstr;
namespace fs = std::filesystem;
using Files = std::map<std::string, Bytes>;

constexpr Lsn kBase = 5000;
constexpr const char* kTable = "base/5/100";

MutableBytes Page(Bytes& file, size_t block) {
  return MutableBytes(file).subspan(block * kPageBytes, kPageBytes);
}

CopyPiece PieceOf(const std::string& path, ByteView file, uint32_t index, Lsn base) {
  CopyPiece piece{path, file.size(), index};
  ByteWriter(piece.bytes).Raw(file.subspan(piece.offset(), piece.size()));
  piece.LeaveOutBefore(base);
  return piece;
}

CopySource CopyOf(const Files& files, Lsn base) {
  Bytes copy;
  CopyListing listing;
  for (const auto& [path, file] : files) {
    listing.files[path] = file.size();
    for (uint32_t index = 0; index == 0 || index * CopyPiece::kBytes < file.size(); ++index)
      ByteWriter(copy).Raw(PieceOf(path, file, index, base).Encode());
  }
  ByteWriter(copy).Raw(listing.Encode());
  return [copy]() mutable { return std::exchange(copy, {}); };
}

TEST(CopyPieceTest, OnlyOldSoundPagesWithAMaskAreLeftOut) {
  Bytes file = TablePages(6, kBase - 1, 1);
  StoreNative<uint32_t>(Page(file, 1), 4, kBase);
  StoreNative<uint32_t>(Page(file, 2), 4, 1);                // Written without WAL.
  StoreNative<uint16_t>(Page(file, 3), 16, kPageBytes - 8);  // Another kind of index.
  for (uint32_t block = 0; block < 6; ++block) SetChecksum(Page(file, block), block);
  Page(file, 4)[100] ^= 1;
  EXPECT_EQ(PieceOf(kTable, file, 0, kBase).left_out, PieceMap(0b100001));
  for (const char* path : {"base/5/100_vm", "base/5/100_fsm", "base/5/100_init", "pg_xact/0000"})
    EXPECT_EQ(PieceOf(path, file, 0, kBase).bytes, file) << path;
  EXPECT_EQ(PieceOf(kTable, file, 0, 0).bytes, file);
}

TEST(CopyPieceTest, APageThatMayServeAPrimaryGetsThePlantsFlag) {
  const Bytes own = TablePages(1, kBase - 1, 1);
  Bytes flagged = own;
  SetAllVisible(flagged, true);
  SetChecksum(flagged, 0);
  CopyPiece piece = PieceOf(kTable, flagged, 0, kBase);
  ASSERT_TRUE(piece.Settle(own, [](ByteView) { return true; }));
  piece.Retouch(own);
  EXPECT_TRUE(piece.bytes == flagged);
}

TEST(CopyPieceTest, RecordsAreFoundHoweverTheBytesAreCut) {
  const CopyPiece piece = PieceOf(kTable, TablePages(129, 2000, 1), 1, kBase);
  CopyParser parser;
  for (const uint8_t byte : piece.Encode()) {
    ASSERT_EQ(parser.Next().value(), std::nullopt);
    parser.Add({&byte, 1});
  }
  EXPECT_EQ(parser.Next().value(), CopyRecord(piece));
  EXPECT_EQ(parser.position(), piece.Encode().size());
}

TEST(CopyPieceTest, StrayPathsAndWrongSizesAreRefused) {
  const auto error = [](const Bytes& record) {
    CopyParser parser;
    parser.Add(record);
    return parser.Next().error().message;
  };
  EXPECT_THAT(error(CopyPiece{"base/5/../../../x"}.Encode()), HasSubstr("does not belong"));
  EXPECT_THAT(error(CopyPiece{std::string("\0\xF3", 2)}.Encode()), HasSubstr("\"\\x00"));
  EXPECT_THAT(error(CopyListing{.directories = {"/etc"}}.Encode()), HasSubstr("does not belong"));
  EXPECT_THAT(error(CopyPiece{kTable, 10}.Encode()), HasSubstr("malformed"));
  EXPECT_THAT(error(CopyPiece{kTable, 10, 1}.Encode()), HasSubstr("malformed"));
  EXPECT_THAT(error(CopyListing{}.Encode()), HasSubstr("incomplete"));
}

Result<> ProveCopy(const Path& pgdata, const CopySums& sums, KnownTags known = {}) {
  TRY(TrimToListing(pgdata, sums));
  return CopyCheck(pgdata, std::move(known)).Prove(sums, [](uint64_t, uint64_t) {}, {});
}

class PatchTest : public testing::Test {
 protected:
  PatchTest() {
    server_.Stop();
    const std::string control = RealDisk().ReadFile(server_.data_directory() / "global/pg_control").value();
    mirror_["global/pg_control"] = Bytes(control.begin(), control.end());
    plant_ = mirror_;
    plant_["backup_label"] = {1, 2, 3};
  }

  void Store(const Files& files) const {
    fs::remove_all(pgdata_);
    for (const auto& [path, file] : files) {
      fs::create_directories((pgdata_ / path).parent_path());
      CHECK(RealDisk().Open(pgdata_ / path, Disk::Mode::kWrite).value()->Write(0, file));
    }
  }

  Files Load() const {
    Files files;
    for (const auto& entry : fs::recursive_directory_iterator(pgdata_)) {
      if (entry.is_directory()) continue;
      ByteWriter(files[entry.path().lexically_relative(pgdata_)])
          .Raw(AsBytes(RealDisk().ReadFile(entry).value()));
    }
    return files;
  }

  Result<CheckedPatch> Check() const {
    Store(mirror_);
    return CheckedPatch::Store(CopyOf(plant_, kBase), pgdata_, patch_);
  }

  PostgresServer server_;
  const Path pgdata_ = server_.data_directory() / "mirror";
  const Path patch_ = server_.data_directory() / "patch";
  Files mirror_ = {{kTable, TablePages(200, 2000, 1)}, {"pg_xact/0000", {0b01'10'00'01}}};
  Files plant_;
};

TEST_F(PatchTest, ItCanBeAppliedAgainWhateverAPowerCutHasLeft) {
  std::ranges::copy(TablePages(20, kBase, 2), plant_[kTable].begin());
  SetAllVisible(Page(mirror_[kTable], 150), true);
  SetChecksum(Page(mirror_[kTable], 150), 150);
  plant_[kTable].resize(160 * kPageBytes);
  plant_["base/5/101"] = TablePages(3, kBase + 1, 3);
  plant_["base/5/102"] = {};
  plant_["pg_xact/0000"] = {0b01'10'01'01, 1};
  mirror_["base/5/100.1"] = mirror_["base/6/7"] = mirror_["pg_wal/old"] = TablePages(1, 2000, 4);
  ASSERT_TRUE(Check().value().Confirm(UINT64_MAX));
  EXPECT_EQ(Load(), mirror_);
  EXPECT_LT(fs::file_size(patch_), 26 * kPageBytes);

  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    Files left = mirror_;
    for (const auto& [path, file] : plant_) {
      if (seed == 0 || random() % 4 == 0) continue;
      Bytes& torn = left[path];
      if (random() % 2 == 0) torn.resize(file.size());
      for (size_t at = 0; at + 512 <= std::min(torn.size(), file.size()); at += 512) {
        if (random() % 2 == 0) std::copy_n(&file[at], 512, &torn[at]);
      }
    }
    Store(left);
    ASSERT_TRUE(ApplyPatch(patch_, pgdata_, {}));
    ASSERT_TRUE(Load() == plant_) << seed;
  }
}

TEST_F(PatchTest, NothingIsRemovedThroughALink) {
  ASSERT_TRUE(Check());
  fs::create_directory_symlink(server_.data_directory() / "pg_xact", pgdata_ / "pg_wal");
  ASSERT_TRUE(ApplyPatch(patch_, pgdata_, {}));
  EXPECT_TRUE(fs::exists(server_.data_directory() / "pg_xact/0000"));
  EXPECT_FALSE(fs::is_symlink(pgdata_ / "pg_wal"));
}

TEST_F(PatchTest, OtherContentRotAndAShortFileAreRefused) {
  const Bytes sound = mirror_[kTable];
  mirror_[kTable] = TablePages(200, 2000, 9);
  EXPECT_EQ(Check().error().message, "it builds on pages in MiB 0 of base/5/100 that differ here");
  mirror_[kTable] = sound;
  Page(mirror_[kTable], 130)[kRow + 21] ^= 1;  // A hint, which no digest covers.
  EXPECT_EQ(Check().error().message, "block 130 of base/5/100 fails its checksum here");
  mirror_[kTable] = Bytes(sound.begin(), sound.end() - kPageBytes);
  EXPECT_EQ(Check().error().code, kMisfit);
}

TEST_F(PatchTest, ATransactionThatEndedOtherwiseIsRefused) {
  for (const uint8_t outcomes : {0b01'10'00'00, 0b01'10'00'10, 0b01'01'00'01}) {
    plant_["pg_xact/0000"] = {outcomes};
    EXPECT_THAT(Check().error().message, HasSubstr("did not end so on the plant"));
  }
}

TEST_F(PatchTest, HintsThatNoFileOfOutcomesCoversAreDropped) {
  const MutableBytes page = Page(mirror_[kTable], 7);
  StoreNative<uint32_t>(page, 4, kBase);
  page[kRow + 21] |= 1;
  SetChecksum(page, 7);
  ASSERT_TRUE(Check() && ApplyPatch(patch_, pgdata_, {}));
  Bytes table = Load()[kTable];
  EXPECT_EQ(Page(table, 7)[kRow + 21] & 1, 0);
  EXPECT_EQ(StateOfPage(Page(table, 7), 7), PageState::kSound);
}

TEST_F(PatchTest, AHintOnAnOldPageStaysOnlyIfOurOwnOutcomesBearItOut) {
  mirror_["pg_xact/0000"] = {0, 0b00'10'01};  // 4 has committed, 5 has aborted, and 6 has not ended.
  plant_["pg_xact/0000"] = {0, 0b01'10'01};
  struct Case {
    size_t field;  // xmin or xmax.
    uint32_t xid;
    uint8_t hint;
    bool stays;
  };
  const std::vector<Case> cases = {{0, 4, 1, true},  {0, 5, 2, true},       {0, 5, 1, false},
                                   {0, 6, 1, false}, {0, 6, 2, false},      {4, 4, 4, true},
                                   {4, 5, 8, true},  {4, 4, 8, false},      {4, 6, 4, false},
                                   {4, 6, 8, false}, {0, 1 << 20, 1, false}};
  for (size_t block = 0; block < cases.size(); ++block) {
    for (Files* files : {&plant_, &mirror_}) {
      const MutableBytes page = Page((*files)[kTable], block);
      StoreNative(page, kRow + cases[block].field, cases[block].xid);
      if (files == &mirror_) page[kRow + 21] = cases[block].hint;
      SetChecksum(page, block);
    }
  }
  ASSERT_TRUE(Check() && ApplyPatch(patch_, pgdata_, {}));
  Bytes table = Load()[kTable];
  for (size_t block = 0; block < cases.size(); ++block)
    EXPECT_EQ((Page(table, block)[kRow + 21] & cases[block].hint) != 0, cases[block].stays) << block;
}

TEST_F(PatchTest, PagesThatOnlyBecameVisibleTakeNoRoomAndAreNotWritten) {
  for (uint32_t block = 0; block < 130; ++block) {
    const MutableBytes page = Page(plant_[kTable], block);
    SetAllVisible(page, true);
    SetChecksum(page, block);
  }
  ASSERT_TRUE(Check() && ApplyPatch(patch_, pgdata_, {}));
  EXPECT_LT(fs::file_size(patch_), 2 * kPageBytes);
  EXPECT_TRUE(Load()[kTable] == mirror_[kTable]);
  EXPECT_EQ(ReadVisiblePages(patch_).value(), (VisiblePages{{kTable, {~PieceMap(), PieceMap(0b11)}}}));
}

TEST_F(PatchTest, APageThatRotsBeforeItIsRetouchedIsNotTakenForKnown) {
  SetAllVisible(Page(mirror_[kTable], 150), true);
  SetChecksum(Page(mirror_[kTable], 150), 150);
  Store(mirror_);
  Sleep(2100ms, {});  // So that its stamp is trusted.
  CheckedPatch patch = CheckedPatch::Store(CopyOf(plant_, kBase), pgdata_, patch_).value();
  KnownTags known = patch.Confirm(UINT64_MAX).value();
  CHECK(RealDisk()
            .Open(pgdata_ / kTable, Disk::Mode::kWrite)
            .value()
            ->Write(150 * kPageBytes + kRow + 24, AsBytes("x")));
  ASSERT_TRUE(ApplyPatch(patch_, pgdata_, {}));
  EXPECT_EQ(ProveCopy(pgdata_, patch.sums(), std::move(known)).error().code, kDamaged);
}

TEST_F(PatchTest, OneThatRotsWhileItWaitsIsRefusedBeforeAnythingIsWritten) {
  CheckedPatch patch = Check().value();
  CHECK(RealDisk().Open(patch_, Disk::Mode::kWrite).value()->Write(1000, AsBytes("rot")));
  EXPECT_EQ(patch.Confirm(UINT64_MAX).error().code, kDamaged);
}

TEST_F(PatchTest, AfterARestartEveryFileIsHeldAgainstWhatThePlantSigned) {
  plant_["base/5/100.1"] = TablePages(1, kBase, 3);  // The server would never see it.
  CheckedPatch patch = Check().value();
  ASSERT_TRUE(patch.Confirm(UINT64_MAX) && ApplyPatch(patch_, pgdata_, {}));
  const Path saved = server_.data_directory() / "sums";
  ASSERT_TRUE(SumsFile::Open(saved).value().Append({patch.sums().pieces}));
  CHECK(RealDisk().Open(saved, Disk::Mode::kWrite).value()->Write(fs::file_size(saved), AsBytes("torn")));
  const auto prove = [&] { return ProveCopy(pgdata_, SumsFile::Open(saved).value().found()); };
  EXPECT_EQ(prove().error().code, kDamaged) << "it has no listing yet";
  ASSERT_TRUE(SumsFile::Open(saved).value().Append({.listing = patch.sums().listing}));
  ASSERT_TRUE(prove());

  const Files sound = Load();
  EXPECT_FALSE(sound.contains("base/5/100.1"));
  for (const auto& [path, file] : sound) {
    Files harmed = sound;
    harmed[path].back() ^= 1;
    Store(harmed);
    EXPECT_THAT(prove().error().message, HasSubstr(path + " has changed"));
    harmed.erase(path);
    Store(harmed);
    EXPECT_EQ(prove().error().code, kDamaged) << path;
  }
  Files more = sound;
  more["base/5/100_init"] = {1};
  Store(more);
  ASSERT_TRUE(prove());
  EXPECT_TRUE(Load() == sound);
}

TEST_F(PatchTest, WhatTheStandbyWritesAfterTheCheckIsCheckedToo) {
  CheckedPatch patch = Check().value();
  CHECK(RealDisk().Open(pgdata_ / kTable, Disk::Mode::kWrite).value()->Write(0, TablePages(1, kBase, 9)));
  EXPECT_EQ(patch.Confirm(UINT64_MAX).error().code, kMisfit);
}

TEST_F(PatchTest, HintsAndMarksThatTheStandbyWritesAfterTheCheckAreDroppedToo) {
  CheckedPatch patch = Check().value();
  Bytes page = TablePages(1, kBase, 1);
  page[kRow + 21] |= 1;
  SetAllVisible(page, true);
  SetChecksum(page, 0);
  CHECK(RealDisk().Open(pgdata_ / kTable, Disk::Mode::kWrite).value()->Write(0, page));
  ASSERT_TRUE(patch.Confirm(UINT64_MAX) && ApplyPatch(patch_, pgdata_, {}));
  Bytes table = Load()[kTable];
  EXPECT_EQ(Page(table, 0)[kRow + 21] & 1, 0);
  EXPECT_FALSE(IsAllVisible(Page(table, 0)));
  EXPECT_EQ(StateOfPage(Page(table, 0), 0), PageState::kSound);
}

}  // namespace
}  // namespace pgdiode
