#include "postgres/files/effects.h"

#include <fmt/format.h>

#include "postgres/files/file_name.h"
#include "postgres/files/page.h"
#include "postgres/files/page_image.h"
#include "postgres/files/record_blocks.h"
#include "postgres/wal/headers.h"
#include "postgres/wal/native.h"

namespace pgdiode {
namespace {

// From access/rmgrlist.h.
enum Manager : uint8_t {
  kXlog = 0,
  kTransaction = 1,
  kStorage = 2,
  kClog = 3,
  kDatabase = 4,
  kMultiXact = 6,
  kRelationMap = 7,
  kHeap2 = 9,
  kHeap = 10,
  kBtree = 11,
  kHash = 12,
  kCommitTs = 18,
  kFirstCustom = 128,
};

// From common/relpath.h.
constexpr uint32_t kMainFork = 0, kInitFork = 3;

// From access/hash_xlog.h.
constexpr uint8_t kMove = 0x70, kSqueeze = 0x80, kDelete = 0x90;

// From access/xact.h and catalog/pg_tablespace.dat.
constexpr uint32_t kHasDatabase = 1, kHasChildren = 2, kHasFiles = 4, kHasInvalidations = 8;
constexpr uint32_t kWasPrepared = 16, kHasOrigin = 32, kHasStatistics = 256;
constexpr uint8_t kCommitted = 1, kAborted = 2;  // From access/clog.h.
constexpr uint32_t kDefaultTablespace = 1663, kGlobalTablespace = 1664;

// Entries in a page of each log, which has 32 pages to a segment.
constexpr uint32_t kLogPages = 32;
constexpr uint32_t kXactsPerPage = 32768, kTimesPerPage = 819, kOffsetsPerPage = 2048, kMembersPerPage = 1636;

template <typename T>
ByteView BytesOf(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof value};
}

}  // namespace

class EffectReader::Record {
 public:
  Record(EffectReader& reader, ByteView bytes, const Sink& sink)
      : reader_(reader),
        sink_(sink),
        header_(LoadNative<RecordHeader>(bytes, 0)),
        kind_(header_.info & RecordHeader::kKindMask),
        in_(bytes.subspan(kRecordHeaderBytes)) {}

  bool Read() {
    if (!ReadBlocks()) return false;
    if (header_.rmid > kRelationMap && header_.rmid != kCommitTs) return true;  // It only writes pages.
    if (header_.rmid == kTransaction) ReadTransaction();
    if (header_.rmid == kStorage) ReadStorage();
    if (header_.rmid == kDatabase) ReadDatabase();
    if (header_.rmid == kClog) ReadCommitLog();
    if (header_.rmid == kMultiXact) ReadMultiXact();
    if (header_.rmid == kRelationMap) ReadRelationMap();
    if (header_.rmid == kXlog && kind_ <= 0x10) ReadCheckpoint();
    // A shutdown's checkpoint, and a promotion.
    if (header_.rmid == kXlog && (kind_ == 0x00 || kind_ == 0x90)) sink_(effect::Restart{});
    if (header_.rmid == kXlog && kind_ == 0x60) ReadParameters();
    if (header_.rmid == kXlog && kind_ == 0x80) sink_(effect::FullPageWrites{in_.U8() != 0});
    if (header_.rmid == kCommitTs && kind_ == 0x00) ZeroPage(kCommitTimes, Word());
    if (header_.rmid == kCommitTs && kind_ == 0x10) Expire(kCommitTimes, Word(), kTimesPerPage);
    return in_.ok();
  }

 private:
  uint32_t Word() { return ReadNative(in_); }

  // Leaves `in_` at the main data.
  [[gnu::flatten]] bool ReadBlocks() {
    if (!named_.Read(in_, reader_.major_)) return false;
    for (const BlockReference& block : named_) Describe(block);
    return true;
  }

  // No other resource manager of PostgreSQL's names a page that it leaves as it is. See hash_xlog.c.
  bool OnlyLocks(const BlockReference& block) const {
    if (block.id == 0)
      return kind_ == kMove || kind_ == kSqueeze || kind_ == kDelete;  // The bucket's first page.
    if (block.id != 1 || kind_ != kSqueeze || reader_.major_ < 17) return false;
    ByteReader squeeze = in_;
    squeeze.Raw(8);
    const bool gets_tuples = ReadNative<uint16_t>(squeeze) > 0;
    squeeze.Raw(1);
    const bool gets_link = squeeze.U8() != 0;
    return !gets_tuples && !gets_link;
  }

  // For an insert, a delete or an update, from access/heapam_xlog.h. In an update, block 0 is the new row's
  // page, and block 1 is the old row's if that differs.
  bool ClearsBit(const BlockReference& block, uint8_t operation) const {
    constexpr uint8_t kOldPage = 1;
    constexpr uint8_t kNewPage = 2;
    ByteReader data = in_;
    data.Raw(operation == 0x00 ? 2 : 7);
    const uint8_t flags = data.U8();
    if (operation < 0x20 || block.id == 1) return flags & kOldPage;
    const bool moves = named_.Find(1) != nullptr;
    return flags & (moves ? kNewPage : kOldPage | kNewPage);
  }

  void Describe(const BlockReference& block) {
    const uint32_t fork = block.fork();
    if (fork != kMainFork && fork != kInitFork) return;
    // A hint that was logged while full_page_writes was off changes nothing.
    if (header_.rmid == kXlog && !(block.flags & BlockReference::kHasImage)) return;
    if (header_.rmid == kHash && !block.restores_image && OnlyLocks(block)) return;
    PagedFile& file = reader_.FileOf(block.relation, fork, block.block / kPagesPerSegment);
    Effect written(
        std::in_place_type<effect::Page>);  // To copy one in would stall on the stores that made it.
    auto& page = std::get<effect::Page>(written);
    page.path = file.path;
    page.index = block.block % kPagesPerSegment;
    page.memo = &file.memo;
    page.whole = block.restores_image || (block.flags & BlockReference::kWillInit);
    page.backed_up = block.restores_image && header_.rmid >= kHeap2 && header_.rmid <= kBtree;
    const uint8_t operation = kind_ & 0x70;
    if (header_.rmid == kHeap && (operation <= 0x20 || operation == 0x40)) {
      page.all_visible = false;  // An insert, a delete or an update.
      page.clears_bit = ClearsBit(block, operation);
    } else if (header_.rmid == kHeap2 && operation == 0x50) {
      // COPY FREEZE adds rows to a page that stays visible.
      page.clears_bit = ByteReader(in_.rest()).U8() & 1;
      if ((block.flags & BlockReference::kWillInit) || page.clears_bit) page.all_visible = false;
    } else if (header_.rmid == kHeap2 && operation == 0x40) {
      page.all_visible = true;
      if (!block.restores_image) page.how = effect::Page::kMadeVisible;
    }
    // Only an extension's own code knows what it does with a page.
    if (header_.rmid >= kFirstCustom) page.how = effect::Page::kUnforeseen;
    if (block.restores_image && !block.has_hole && IsBlankImage(named_.ImageOf(block), block.compression))
      page.how = effect::Page::kZeroed;
    sink_(written);
  }

  std::string Relation() {
    const uint32_t tablespace = Word();
    const uint32_t database = Word();
    return fmt::format("{}/{}", reader_.DatabasePath(tablespace, database), Word());
  }

  std::string Database() {
    const uint32_t database = Word();
    return reader_.DatabasePath(Word(), database);
  }

  void ReadTransaction() {
    const uint8_t operation = kind_ & 0x70;
    const bool commits = operation == 0x00 || operation == 0x30;
    if (operation == 0x10) sink_(effect::Prepared{in_.rest()});
    if (!commits && operation != 0x20 && operation != 0x40) return;
    auto time = ReadNative<uint64_t>(in_);
    const uint32_t parts = kind_ & 0x80 ? Word() : 0;
    const auto count = [&](uint32_t part) -> size_t { return parts & part ? Word() : 0; };
    if (parts & kHasDatabase) in_.Raw(8);
    ByteReader children(in_.Raw(count(kHasChildren) * 4));
    for (size_t files = count(kHasFiles); files > 0 && in_.ok(); --files) sink_(effect::Drop{Relation()});
    in_.Raw(count(kHasStatistics) * (reader_.major_ >= 18 ? 16 : 12));
    in_.Raw(count(kHasInvalidations) * 16);
    const uint32_t xid = parts & kWasPrepared ? Word() : header_.xid;
    if (parts & kWasPrepared) sink_(effect::Finished{xid});
    // The time at its origin comes last, and takes the place of the plant's.
    if ((parts & kHasOrigin) && in_.rest().size() >= sizeof time)
      time = LoadNative<uint64_t>(in_.rest().last(sizeof time), 0);
    const uint8_t state = commits ? kCommitted : kAborted;
    End(xid, state, time);
    while (!children.rest().empty()) End(ReadNative(children), state, time);
  }

  void End(uint32_t xid, uint8_t state, uint64_t time) {
    const uint32_t shift = xid % 4 * 2;
    Write(kCommitLog, xid / kXactsPerPage, xid % kXactsPerPage / 4,
          BytesOf(static_cast<uint8_t>(state << shift)), 3 << shift);
    if (state != kCommitted) return;
    std::array<uint8_t, sizeof time + sizeof(uint16_t)> entry{};
    StoreNative(entry, 0, time);
    StoreNative(entry, sizeof time, named_.origin());
    Write(kCommitTimes, xid / kTimesPerPage, xid % kTimesPerPage * entry.size(), entry);
  }

  // From CheckPoint in catalog/pg_control.h.
  void ReadCheckpoint() {
    const auto redo = ReadNative<Lsn>(in_);
    in_.Raw(8);
    sink_(effect::Checkpoint{redo, in_.U8() != 0});
  }

  // From xl_parameter_change in access/xlog_internal.h.
  void ReadParameters() {
    in_.Raw(25);
    sink_(effect::CommitTimes{in_.U8() != 0});
  }

  void Write(std::string_view log, uint32_t page, uint32_t offset, ByteView value, uint8_t mask = 0xFF,
             bool early = false) {
    sink_(effect::Cells{reader_.LogPath(log, page / kLogPages),
                        static_cast<uint32_t>(page % kLogPages * kPageBytes + offset),
                        static_cast<uint32_t>(value.size()), mask, value, early});
  }

  void ZeroPage(std::string_view log, uint32_t page) {
    sink_(effect::Cells{reader_.LogPath(log, page / kLogPages),
                        static_cast<uint32_t>(page % kLogPages * kPageBytes), kPageBytes});
  }

  // All that precede `page` go, in a log that counts modulo 2^32 entries.
  void Expire(std::string_view log, uint32_t page, uint32_t entries_per_page) {
    const uint32_t half = (1U << 31) / entries_per_page / kLogPages;
    sink_(effect::Expiry{log, (page / kLogPages + half) % (2 * half), page / kLogPages});
  }

  void ReadCommitLog() {
    if (kind_ == 0x00) ZeroPage(kCommitLog, Word());
    if (kind_ == 0x10) Expire(kCommitLog, Word(), kXactsPerPage);
  }

  // From access/multixact.h and multixact.c. Members lie in groups of four flag bytes and four xids.
  void ReadMultiXact() {
    if (kind_ == 0x00) ZeroPage(kMultiOffsets, Word());
    if (kind_ == 0x10) ZeroPage(kMultiMembers, Word());
    if (kind_ == 0x20) {
      const auto set_offset = [&](uint32_t multi, uint32_t offset, bool early) {
        Write(kMultiOffsets, multi / kOffsetsPerPage, multi % kOffsetsPerPage * 4, BytesOf(offset), 0xFF,
              early);
      };
      const uint32_t multi = Word();
      uint32_t member = Word();
      set_offset(multi, member, /*early=*/false);
      for (uint32_t left = Word(); left > 0 && in_.ok(); --left, ++member) {
        const uint32_t page = member / kMembersPerPage;
        const uint32_t group = member % kMembersPerPage / 4 * 20;
        Write(kMultiMembers, page, group + 4 + member % 4 * 4, BytesOf(Word()));
        Write(kMultiMembers, page, group + member % 4, BytesOf(static_cast<uint8_t>(Word())));
      }
      set_offset(std::max(multi + 1, 1U), std::max(member, 1U), /*early=*/true);
    }
    if (kind_ == 0x30) {
      in_.Raw(8);
      Expire(kMultiOffsets, Word() / kOffsetsPerPage, kOffsetsPerPage);
      sink_(effect::Expiry{kMultiMembers, Word() / kMembersPerPage / kLogPages,
                           Word() / kMembersPerPage / kLogPages});
    }
  }

  // From catalog/storage_xlog.h.
  void ReadStorage() {
    if (kind_ == 0x10) {
      const std::string relation = Relation();
      const uint32_t fork = Word();
      if (fork == kMainFork || fork == kInitFork)
        sink_(effect::Fork{relation + (fork == kInitFork ? "_init" : "")});
    } else if (kind_ == 0x20) {
      const uint32_t blocks = Word();
      const std::string relation = Relation();
      if (Word() & 1) sink_(effect::Truncation{relation, blocks});
    }
  }

  // From commands/dbcommands_xlog.h.
  void ReadDatabase() {
    if (kind_ == 0x00) {
      sink_(effect::Directory{Database(), Database()});
    } else if (kind_ == 0x10 && reader_.major_ >= 15) {
      const std::string version = fmt::format("{}\n", reader_.major_);
      sink_(effect::Whole{Database() + "/PG_VERSION", AsBytes(version)});
    } else {
      const uint32_t database = Word();
      for (uint32_t left = Word(); left > 0 && in_.ok(); --left)
        sink_(effect::Directory{reader_.DatabasePath(Word(), database)});
    }
  }

  void ReadRelationMap() {
    const std::string path = Database() + "/pg_filenode.map";
    sink_(effect::Whole{path, in_.Raw(Word())});
  }

  EffectReader& reader_;
  const Sink& sink_;
  const RecordHeader header_;
  const uint8_t kind_;
  ByteReader in_;
  RecordBlocks named_;
};

Result<> EffectReader::Read(ByteView record, const Sink& sink) {
  if (record.size() >= kRecordHeaderBytes && Record(*this, record, sink).Read()) return {};
  return Fail("it is malformed");
}

std::string EffectReader::DatabasePath(uint32_t tablespace, uint32_t database) const {
  if (tablespace == kGlobalTablespace) return "global";
  if (tablespace == kDefaultTablespace) return fmt::format("base/{}", database);
  return fmt::format("pg_tblspc/{}/PG_{}_{}/{}", tablespace, major_, catalog_version_, database);
}

EffectReader::PagedFile& EffectReader::FileOf(const std::array<uint32_t, 3>& relation, uint32_t fork,
                                              uint32_t segment) {
  PagedFile*& latest = by_number_[relation[2] % by_number_.size()];
  if (latest == nullptr || latest->key != std::tie(relation[0], relation[1], relation[2], fork, segment))
    latest = &LookUp(relation, fork, segment);
  return *latest;
}

[[gnu::noinline]] EffectReader::PagedFile& EffectReader::LookUp(const std::array<uint32_t, 3>& relation,
                                                                uint32_t fork, uint32_t segment) {
  const auto [tablespace, database, number] = relation;
  const FileKey key{tablespace, database, number, fork, segment};
  if (files_.size() > 4096) {
    files_.clear();
    by_number_ = {};
  }
  PagedFile& file = files_[key];
  if (file.path.empty()) {
    file.key = key;
    file.path = SegmentOfFork(
        fmt::format("{}/{}{}", DatabasePath(tablespace, database), number, fork == kInitFork ? "_init" : ""),
        segment);
  }
  return file;
}

const std::string& EffectReader::LogPath(std::string_view directory, uint32_t segment) {
  auto& last = log_paths_[directory];
  if (last.second.empty() || last.first != segment) last = {segment, SegmentOfLog(directory, segment)};
  return last.second;
}

bool IsCheckpoint(ByteView record) {
  const auto header = LoadNative<RecordHeader>(record, 0);
  return header.rmid == kXlog && (header.info & RecordHeader::kKindMask) <= 0x10;
}

}  // namespace pgdiode
