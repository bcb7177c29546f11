#include <gmock/gmock.h>

#include "past/vault/doubts.h"
#include "past/vault/page_group.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/vault_fixture.h"

namespace pgdiode::vault {
namespace {

class SnapshotTest : public testing::Test {
 protected:
  SnapshotTest() {
    table_ = TablePages(300, 5000, 1);
    plant_.Work(1);
  }

  void EditPage(uint32_t block, const std::function<void(MutableBytes)>& edit) {
    const MutableBytes page = MutableBytes(table_).subspan(block * kPageBytes, kPageBytes);
    edit(page);
    SetChecksum(page, block);
  }
  Snapshot Take(const std::set<DataId>& damaged = {}) {
    plant_.wal.Append(WalHistory::kHeap, Noise(10, 1));
    return Snapshot::Load(period_, plant_.TakeSnapshot(period_, damaged).value()).value();
  }
  TestFiles Read(const Snapshot& snapshot) {
    DataReader reader(period_);
    TestFiles files;
    for (const auto& [path, file] : snapshot.index.files)
      EXPECT_TRUE(reader.Read(path, file, 0, files[path] = Bytes(file.stamp.bytes)));
    return files;
  }
  // Stores the files under this stamp, and checks the result.
  Snapshot Pass(const Snapshot& parent, uint64_t inode, uint64_t changed_ns,
                const ChangedPieces* changed = nullptr) {
    PassPlan plan;
    for (const auto& [path, bytes] : plant_.files)
      plan.files[path] = {{inode, changed_ns, bytes.size()}, 0, bytes.size()};
    pieces_read_.clear();
    const auto read = [&](CopyPiece& piece) -> Result<bool> {
      if (piece.path == kTestTable) pieces_read_.push_back(piece.index);
      piece.bytes = Copy(ByteView(plant_.files[piece.path]).subspan(piece.offset(), piece.size()));
      return true;
    };
    SnapshotWriter writer(period_, parent, start_, {});
    Snapshot snapshot = writer.Finish(StorePass(plan, changed, read, writer).value()).value();
    EXPECT_TRUE(Read(snapshot) == plant_.files);
    return snapshot;
  }
  // The table's pages that are not in a signed frame.
  std::vector<size_t> StoredAgain(const Snapshot& snapshot) {
    DataReader reader(period_);
    std::vector<size_t> pages;
    for (size_t page = 0; page < table_.size() / kPageBytes; ++page) {
      const auto list = reader.Pages(snapshot.index.files.at(kTestTable), page / kPagesPerPiece).value();
      if (list->pages[page % kPagesPerPiece].address.kind == PageAddress::kInGroup) pages.push_back(page);
    }
    return pages;
  }

  MemoryDisk disk_;
  const Period period_ = Period::Create(TestStore(disk_)).value();
  TestPlant plant_;
  Bytes& table_ = plant_.files[kTestTable];
  Lsn start_ = UINT64_MAX;             // For Pass().
  std::vector<uint32_t> pieces_read_;  // Of the table, by the last Pass().
};

TEST_F(SnapshotTest, OnlyPagesThatDifferFromTheSignedCopyAreStored) {
  plant_.SendCopy(period_).value();
  EditPage(7, [](MutableBytes page) { ++page[kRow + 24]; });
  EditPage(200, [](MutableBytes page) { SetAllVisible(page, true); });
  const TestFiles without_hint = plant_.files;
  EditPage(9, [](MutableBytes page) { page[kRow + 21] |= 1; });
  const Snapshot snapshot = Take();
  EXPECT_THAT(StoredAgain(snapshot), testing::ElementsAre(7, 200));
  EXPECT_TRUE(Read(snapshot) == without_hint);
}

TEST_F(SnapshotTest, APageThatHasChangedSinceTheStartKeepsItsOwnLsn) {
  const Snapshot parent = Snapshot::Load(period_, plant_.SendCopy(period_).value()).value();
  EditPage(7, [](MutableBytes page) { ++page[0]; });  // It is as it was, but for its LSN.
  start_ = PageLsn(ByteView(table_).subspan(7 * kPageBytes, kPageBytes)) - 8;
  EXPECT_THAT(StoredAgain(Pass(parent, 1, 1)), testing::ElementsAre(7));
}

TEST_F(SnapshotTest, OnlyThoseWithAWithheldPageAreInDoubtUntilItProvesRight) {
  MirrorPages mirror{{{kTestTable, Intervals(Interval(7, 8))}}, true, [&](const std::string&, uint64_t page) {
                       return Copy(ByteView(table_).subspan(page * kPageBytes, kPageBytes));
                     }};
  const auto doubted = [&] {
    EXPECT_TRUE(ReviewDoubts(period_, mirror));
    return period_.DoubtedSnapshots().value();
  };
  const auto flip = [&](int bit) { EditPage(7, [&](MutableBytes page) { page[kRow + 24] ^= bit; }); };
  plant_.SendCopy(period_).value();
  Take();
  EXPECT_THAT(doubted(), testing::IsEmpty()) << "the plant has signed that page";
  flip(1);
  Take();
  flip(2);
  Take();
  Take();
  const std::vector<SnapshotId> ids = period_.Snapshots().value();
  EXPECT_THAT(doubted(), testing::ElementsAre(ids[3], ids[4]));
  mirror.withheld.clear();
  flip(2);
  EXPECT_EQ(doubted().size(), 2) << "the mirror was repaired";
  flip(2);
  EXPECT_THAT(doubted(), testing::IsEmpty());

  mirror.lacks_images = true;
  mirror.withheld = {{kTestTable, Intervals(Interval(7, 8))}};
  EXPECT_THAT(doubted(), testing::ElementsAre(ids[2], ids[3], ids[4])) << "an earlier form may be wrong too";
  mirror.withheld.clear();
  flip(4);
  EXPECT_EQ(doubted().size(), 3);
  flip(4);
  EXPECT_THAT(doubted(), testing::IsEmpty());
  ASSERT_TRUE(DoubtFrom(period_, ids[2]));
  EXPECT_EQ(doubted().size(), 3);
}

TEST_F(SnapshotTest, ATornPageDoesNotStandInForTheSoundOne) {
  table_[5 * kPageBytes + 4] ^= 1;  // In its LSN, which the mask leaves out.
  Take();
  table_[5 * kPageBytes + 4] ^= 1;
  EXPECT_TRUE(Read(Take()) == plant_.files);
}

TEST_F(SnapshotTest, FilesMayGrowShrinkComeAndGo) {
  std::mt19937_64 random(1);
  const Bytes whole = table_;
  for (int round = 0; round < 12; ++round) {
    table_ = Copy(ByteView(whole).first(random() % 300 * kPageBytes));
    plant_.files.erase("pg_xact/0000");
    if (round % 3 != 0) plant_.files["pg_xact/0000"] = Noise(random() % 30'000, 1);
    const Snapshot snapshot = Take();
    ASSERT_TRUE(Read(snapshot) == plant_.files);
    Bytes part(table_.size() / 2);
    const SnapshotFile& file = snapshot.index.files.at(kTestTable);
    ASSERT_TRUE(DataReader(period_).Read(kTestTable, file, table_.size() / 3, part));
    EXPECT_EQ(part, Copy(ByteView(table_).subspan(table_.size() / 3, part.size())));
    EXPECT_FALSE(DataReader(period_).Read(kTestTable, file, table_.size(), part = Bytes(1)));
  }
}

TEST_F(SnapshotTest, AFileIsReadOnlyIfItsStampHasChanged) {
  const Snapshot first = Pass({}, 1, 1);
  Pass(first, 1, 1);
  EXPECT_THAT(pieces_read_, testing::IsEmpty());
  Pass(first, 1, 2);
  EXPECT_THAT(pieces_read_, testing::ElementsAre(0, 1, 2));
  Pass(Pass({}, 1, 0), 1, 0);
  EXPECT_THAT(pieces_read_, testing::ElementsAre(0, 1, 2));
}

TEST_F(SnapshotTest, OfAChangedFileOnlyThePiecesThatTheWalChangesAreRead) {
  const Snapshot first = Pass({}, 1, 1);
  ChangedPieces changed;
  changed.Note(effect::Page{kTestTable, 130});
  EditPage(130, [](MutableBytes page) { ++page[kRow + 24]; });
  Pass(first, 1, 2, &changed);
  EXPECT_THAT(pieces_read_, testing::ElementsAre(1));
  table_.resize(table_.size() + kPageBytes);
  Pass(first, 1, 2, &changed);
  EXPECT_THAT(pieces_read_, testing::ElementsAre(1, 2));
  Pass(first, 2, 2, &changed);
  EXPECT_THAT(pieces_read_, testing::ElementsAre(0, 1, 2));
  for (const Effect& effect : std::vector<Effect>{effect::Fork{kTestTable}, effect::Truncation{kTestTable},
                                                  effect::Drop{kTestTable}, effect::Directory{"base/5"}}) {
    ChangedPieces remade;
    remade.Note(effect);
    Pass(first, 1, 2, &remade);
    EXPECT_THAT(pieces_read_, testing::ElementsAre(0, 1, 2));
  }
}

TEST_F(SnapshotTest, AStampVouchesOnlyForAFileThatWasReadWhole) {
  const Snapshot first = Pass({}, 1, 1);
  const ChangedPieces none;
  const Snapshot second = Pass(first, 1, 2, &none);
  EditPage(130, [](MutableBytes page) { ++page[kRow + 24]; });  // This is the write that gave it stamp 2.
  Pass(second, 1, 2);
  EXPECT_THAT(pieces_read_, testing::ElementsAre(0, 1, 2));
}

TEST_F(SnapshotTest, LastingPagesMoveOutOfAFileThatIsMostlyUnused) {
  const DataId first = Take().summary.data.begin()->first;
  plant_.Work(250);
  EXPECT_TRUE(Take().summary.data.contains(first));
  plant_.Pass(24h);
  const Snapshot later = Take();
  EXPECT_FALSE(later.summary.data.contains(first));
  EXPECT_TRUE(Read(later) == plant_.files);
}

TEST_F(SnapshotTest, TheNextSnapshotDoesWithoutADamagedFile) {
  const DataId first = Take().summary.data.begin()->first;
  const Snapshot next = Take({first});
  ASSERT_TRUE(disk_.Remove(period_.PathOf(DataName(first))));
  EXPECT_TRUE(Read(next) == plant_.files);
}

TEST_F(SnapshotTest, ACopyInTwoPassesFromAPlantWithoutChecksumsGivesWhatAMirrorHas) {
  const auto pass_bytes = [&](Lsn leave_out_before) {
    std::vector<CopyPiece> pieces = PiecesOf(plant_.files);
    for (CopyPiece& piece : pieces) {
      piece.unsummed = true;
      for (size_t at = 8; piece.path == kTestTable && at < piece.bytes.size(); at += kPageBytes)
        StoreNative<uint16_t>(piece.bytes, at, 0);
      if (piece.index < 2) piece.LeaveOutBefore(leave_out_before);
    }
    return CopyBytes(pieces, ListingOf(plant_.files));
  };
  constexpr uint64_t kSent = 2 * CopyPiece::kBytes + 12'345;
  std::vector<Frame> frames = CopyFrames(1, {true}, pass_bytes(0), {.start = 6000});
  std::erase_if(frames, [&](const Frame& frame) { return frame.header().start >= kSent; });
  EditPage(3, [](MutableBytes page) { SetAllVisible(page, true); });
  EditPage(130, [](MutableBytes page) {
    StoreNative<uint32_t>(page, 4, 7000);
    ++page[kRow + 24];
  });
  const SnapshotId id{1, 9000, 8000, true};
  std::ranges::copy(CopyFrames(2, {true, 1, kSent}, pass_bytes(6000), id), std::back_inserter(frames));

  // In small files, some pages straddle two.
  for (const size_t file_bytes : {size_t{1000}, DataWriter::kFileBytes}) {
    SignedCopyWriter writer(period_, {{1, kSent}, {2}}, {.file_bytes = file_bytes});
    for (const Frame& frame : frames) ASSERT_TRUE(writer.Add(frame));
    const NewSnapshot& stored = writer.stored().value();
    EXPECT_EQ(stored.id, id);
    EXPECT_TRUE(Read(stored.snapshot) == plant_.files);
    EXPECT_EQ(StoredAgain(stored.snapshot).size() > 1, file_bytes == 1000);
    ASSERT_TRUE(stored.snapshot.Publish(period_, id));
    size_t count = 0;
    EXPECT_TRUE(ForEachCopyFrame(period_, id, [&](const Frame& frame) -> Result<> {
      return AsText(frame.bytes()) == AsText(frames.at(count++).bytes()) ? Result<>() : Fail("it differs");
    }));
    EXPECT_EQ(count, frames.size());
  }
}

TEST_F(SnapshotTest, APatchOrAPassWithoutItsParentIsNoSignedCopy) {
  for (const CopyBasis& basis : {CopyBasis{true, 0, 0, 5000}, CopyBasis{true, 9, 100}}) {
    SignedCopyWriter writer(period_, {{1}}, {});
    EXPECT_FALSE(writer.Add(CopyFrames(1, basis, ListingOf(plant_.files).Encode(), {}).front()));
  }
}

TEST(PageGroupTest, AnyPagesComeBack) {
  for (uint16_t rows = 0; rows < 200; rows += 7) {
    Bytes pages = Noise(2 * kPageBytes + rows, rows);
    const auto upper = static_cast<uint16_t>(kPageBytes - rows * 32);
    StoreNative<std::array<uint16_t, 3>>(pages, 12,
                                         {static_cast<uint16_t>(24 + 4 * rows), upper, kPageBytes});
    for (uint32_t row = 0; row < rows; ++row) StoreNative<uint32_t>(pages, 24 + 4 * row, 30 << 17);
    const Bytes encoded = EncodePageGroup(pages);
    EXPECT_EQ(ParsePageGroup(encoded), pages);
    EXPECT_EQ(AsText(encoded).find(AsText(pages).substr(kPageBytes - 64, 64)) == std::string::npos,
              rows >= 16);
  }
}

}  // namespace
}  // namespace pgdiode::vault
