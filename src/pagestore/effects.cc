#include "pagestore/effects.h"

#include <fmt/format.h>

#include "pagestore/file_name.h"
#include "pagestore/page.h"
#include "pagestore/page_image.h"
#include "pgformat/commit_record.h"
#include "pgformat/multixact_records.h"

namespace pgdiode {
namespace {

// A pruning record with one of these flags changes the page's rows.
constexpr uint16_t kPrunesOrFreezes =
    pg::kXlhpHasFreezePlans | pg::kXlhpHasRedirections | pg::kXlhpHasDeadItems | pg::kXlhpHasNowUnusedItems;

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
        kind_(KindOf(header_.info)),
        bytes_(bytes) {}

  bool Read() {
    if (!ReadBlocks()) return false;
    if (header_.rmid > pg::kRmRelmapId && header_.rmid != pg::kRmCommitTsId)
      return true;  // It only writes pages.
    if (header_.rmid == pg::kRmXactId) return ReadTransaction();
    if (header_.rmid == pg::kRmMultixactId) return ReadMultiXact();
    if (header_.rmid == pg::kRmXlogId) ReadXlog();
    if (header_.rmid == pg::kRmSmgrId) ReadStorage();
    if (header_.rmid == pg::kRmDbaseId) ReadDatabase();
    if (header_.rmid == pg::kRmClogId) ReadCommitLog();
    if (header_.rmid == pg::kRmRelmapId) ReadRelationMap();
    if (header_.rmid == pg::kRmCommitTsId) ReadCommitTimes();
    return in_.ok();
  }

 private:
  uint32_t Word() { return ReadNative(in_); }
  // Zeros if the main data is too short.
  template <typename T>
  T Peek() const {
    return Leading<T>(decoded_.main_data()).value_or(T{});
  }

  [[gnu::flatten]] bool ReadBlocks() {
    if (!decoded_.Decode(bytes_, reader_.format_.bkpimage)) return false;
    in_ = ByteReader(decoded_.main_data());
    for (const BlockReference& block : decoded_) Describe(block);
    return true;
  }

  // No other resource manager of PostgreSQL's names a page that it leaves as it is. See hash_xlog.c.
  bool OnlyLocks(const BlockReference& block) const {
    if (block.id == 0)  // The bucket's first page.
      return kind_ == pg::kXlogHashMovePageContents || kind_ == pg::kXlogHashSqueezePage ||
             kind_ == pg::kXlogHashDelete;
    if (block.id != 1 || kind_ != pg::kXlogHashSqueezePage || !reader_.format_.hash_squeeze_skips_unchanged)
      return false;
    const auto squeeze = Peek<pg::XlHashSqueezePage>();
    return squeeze.ntups == 0 && !squeeze.is_prev_bucket_same_wrt;
  }

  void DescribeHeap(const BlockReference& block, effect::Page& page) const {
    switch (kind_ & pg::kXlogHeapOpmask) {
      case pg::kXlogHeapInsert:
        page.clears_bit = Peek<pg::XlHeapInsert>().flags & pg::kXlhInsertAllVisibleCleared;
        break;
      case pg::kXlogHeapDelete:
        page.clears_bit = Peek<pg::XlHeapDelete>().flags & pg::kXlhDeleteAllVisibleCleared;
        break;
      case pg::kXlogHeapUpdate:
      case pg::kXlogHeapHotUpdate: {
        // Block 0 is the new row's page, and block 1 is the old row's if that differs.
        const bool has_old_row = block.id == 1 || decoded_.Find(1) == nullptr;
        const uint8_t flags = Peek<pg::XlHeapUpdate>().flags;
        page.clears_bit = (has_old_row && (flags & pg::kXlhUpdateOldAllVisibleCleared)) ||
                          (block.id == 0 && (flags & pg::kXlhUpdateNewAllVisibleCleared));
        break;
      }
      default:
        return;
    }
    page.all_visible = false;
  }

  void DescribeHeap2(const BlockReference& block, effect::Page& page) const {
    const uint8_t operation = kind_ & pg::kXlogHeapOpmask;
    if (operation == pg::kXlogHeap2MultiInsert) {
      // COPY FREEZE adds rows to a page that stays visible.
      const uint8_t flags = Peek<pg::XlHeapMultiInsert>().flags;
      page.clears_bit = flags & pg::kXlhInsertAllVisibleCleared;
      if ((block.flags & pg::kBkpblockWillInit) || page.clears_bit) page.all_visible = false;
      if (flags & pg::kXlhInsertAllFrozenSet) page.all_visible = true;
    } else if (!reader_.format_.prune_sets_visible) {
      if (operation != pg::kXlogHeap2Visible) return;
      page.all_visible = true;
      if (!block.restores_image) page.how = effect::Page::kMadeVisible;
    } else if (operation >= pg::kXlogHeap2PruneOnAccess && operation <= pg::kXlogHeap2PruneVacuumCleanup) {
      page.backed_up = false;  // Pruning also logs an image of a page that has no LSN yet.
      const uint16_t flags = Peek<pg::XlHeapPrune>().flags;
      if (!(flags & pg::kXlhpVmAllVisible)) return;
      page.all_visible = true;
      if (!block.restores_image && !(flags & kPrunesOrFreezes)) page.how = effect::Page::kMadeVisible;
    }
  }

  void Describe(const BlockReference& block) {
    const uint32_t fork = block.fork();
    if (fork != pg::kMainForknum && fork != pg::kInitForknum) return;
    // A hint that was logged while full_page_writes was off changes nothing.
    if (header_.rmid == pg::kRmXlogId && !(block.flags & pg::kBkpblockHasImage)) return;
    if (header_.rmid == pg::kRmHashId && !block.restores_image && OnlyLocks(block)) return;
    PagedFile& file = reader_.FileOf(block.relation, fork, block.block / kPagesPerSegment);
    Effect written(
        std::in_place_type<effect::Page>);  // To copy one in would stall on the stores that made it.
    auto& page = std::get<effect::Page>(written);
    page.path = file.path;
    page.index = block.block % kPagesPerSegment;
    page.memo = &file.memo;
    page.whole = block.restores_image || (block.flags & pg::kBkpblockWillInit);
    page.backed_up = block.restores_image && header_.rmid >= pg::kRmHeap2Id && header_.rmid <= pg::kRmBtreeId;
    if (header_.rmid == pg::kRmHeapId) DescribeHeap(block, page);
    if (header_.rmid == pg::kRmHeap2Id) DescribeHeap2(block, page);
    // Only an extension's own code knows what it does with a page.
    if (header_.rmid >= pg::kRmMinCustomId) page.how = effect::Page::kUnforeseen;
    if (block.restores_image && !block.has_hole && IsBlankImage(decoded_.ImageOf(block), block.compression))
      page.how = effect::Page::kZeroed;
    sink_(written);
  }

  std::string PathOf(const pg::RelFileLocator& file) const {
    return fmt::format("{}/{}", reader_.DatabasePath(file.tablespace, file.database), file.number);
  }

  bool ReadTransaction() {
    if (header_.IsXact(pg::kXlogXactPrepare)) sink_(effect::Prepared{in_.rest()});
    if (!header_.EndsTransaction()) return true;
    const std::optional<TransactionEnd> end = ParseTransactionEnd(header_.info, in_.rest(), reader_.format_);
    if (!end) return false;
    for (const pg::RelFileLocator file : end->dropped_files) sink_(effect::Drop{PathOf(file)});
    if (end->prepared != 0) sink_(effect::Finished{end->prepared});
    const uint8_t state = header_.Commits() ? pg::kTransactionStatusCommitted : pg::kTransactionStatusAborted;
    End(end->prepared != 0 ? end->prepared : header_.xid, state, end->time);
    for (const uint32_t child : end->subtransactions) End(child, state, end->time);
    return true;
  }

  void End(uint32_t xid, uint8_t state, uint64_t time) {
    const uint32_t shift = xid % 4 * 2;
    Write(kCommitLog, xid / pg::kClogXactsPerPage, xid % pg::kClogXactsPerPage / 4,
          BytesOf(static_cast<uint8_t>(state << shift)), 3 << shift);
    if (state != pg::kTransactionStatusCommitted) return;
    std::array<uint8_t, sizeof time + sizeof(uint16_t)> entry{};
    StoreNative(entry, 0, time);
    StoreNative(entry, sizeof time, decoded_.origin());
    Write(kCommitTimes, xid / pg::kCommitTsXactsPerPage, xid % pg::kCommitTsXactsPerPage * entry.size(),
          entry);
  }

  void ReadXlog() {
    if (header_.IsCheckpoint()) {
      const auto checkpoint = ReadNative<pg::CheckPoint>(in_);
      sink_(effect::Checkpoint{checkpoint.redo, checkpoint.full_page_writes != 0});
    }
    if (header_.ShutsDown() || kind_ == pg::kXlogEndOfRecovery) sink_(effect::Restart{});
    if (kind_ == pg::kXlogParameterChange)
      sink_(effect::CommitTimes{ReadNative<pg::XlParameterChange>(in_).track_commit_timestamp != 0});
    if (kind_ == pg::kXlogFpwChange) sink_(effect::FullPageWrites{in_.U8() != 0});
  }

  void Write(std::string_view log, uint64_t page, uint32_t offset, ByteView value, uint8_t mask = 0xFF,
             bool early = false) {
    sink_(effect::Cells{reader_.LogPath(log, page / pg::kSlruPagesPerSegment),
                        static_cast<uint32_t>(page % pg::kSlruPagesPerSegment * kPageBytes + offset),
                        static_cast<uint32_t>(value.size()), mask, value, early});
  }

  void ZeroPage(std::string_view log, uint64_t page) {
    sink_(effect::Cells{reader_.LogPath(log, page / pg::kSlruPagesPerSegment),
                        static_cast<uint32_t>(page % pg::kSlruPagesPerSegment * kPageBytes), kPageBytes});
  }

  // All that precede `page` go, in a log that counts modulo 2^32 entries.
  void Expire(std::string_view log, uint32_t page, uint32_t entries_per_page) {
    const uint32_t half = (1U << 31) / entries_per_page / pg::kSlruPagesPerSegment;
    sink_(effect::Expiry{log, (page / pg::kSlruPagesPerSegment + half) % (2 * half),
                         page / pg::kSlruPagesPerSegment});
  }

  void ReadCommitLog() {
    if (kind_ == pg::kClogZeropage) ZeroPage(kCommitLog, PageNumber());
    if (kind_ == pg::kClogTruncate) Expire(kCommitLog, Word(), pg::kClogXactsPerPage);
  }

  void ReadCommitTimes() {
    if (kind_ == pg::kCommitTsZeropage) ZeroPage(kCommitTimes, PageNumber());
    if (kind_ == pg::kCommitTsTruncate) Expire(kCommitTimes, Word(), pg::kCommitTsXactsPerPage);
  }

  // The whole of a record that zeroes an SLRU's page. It has 64 bits from version 17 on.
  uint64_t PageNumber() { return in_.rest().size() == sizeof(uint64_t) ? ReadNative<uint64_t>(in_) : Word(); }
  uint32_t OffsetsPerPage() const { return kPageBytes / reader_.format_.multixact_offset_bytes; }

  bool ReadMultiXact() {
    if (kind_ == pg::kXlogMultixactZeroOffPage) ZeroPage(kMultiOffsets, PageNumber());
    if (kind_ == pg::kXlogMultixactZeroMemPage) ZeroPage(kMultiMembers, PageNumber());
    if (kind_ == pg::kXlogMultixactCreateId) {
      const auto create = ParseMultiXactCreate(in_.rest(), reader_.format_);
      if (!create) return false;
      const bool wide = reader_.format_.multixact_offset_bytes == sizeof(uint64_t);
      wide ? CreateMultiXact<uint64_t>(*create) : CreateMultiXact<uint32_t>(*create);
    }
    if (kind_ == pg::kXlogMultixactTruncateId) {
      const auto truncate = ParseMultiXactTruncate(in_.rest(), reader_.format_);
      if (!truncate) return false;
      const auto segment = [](uint64_t member) -> uint32_t {
        return member / pg::kMultixactMembersPerPage / pg::kSlruPagesPerSegment;
      };
      Expire(kMultiOffsets, truncate->oldest_multi / OffsetsPerPage(), OffsetsPerPage());
      sink_(effect::Expiry{kMultiMembers, segment(truncate->first_removed_offset),
                           segment(truncate->oldest_offset)});
    }
    return in_.ok();
  }

  // As RecordNewMultiXact(). Members lie in groups of four status bytes and four xids.
  template <typename Offset>
  void CreateMultiXact(const MultiXactCreate& create) {
    const auto set_offset = [&](uint32_t multi, Offset offset, bool early) {
      Write(kMultiOffsets, multi / OffsetsPerPage(), multi % OffsetsPerPage() * sizeof offset,
            BytesOf(offset), 0xFF, early);
    };
    auto offset = static_cast<Offset>(create.offset);
    set_offset(create.multi, offset, /*early=*/false);
    for (const pg::MultiXactMember member : create.members) {
      const uint64_t page = offset / pg::kMultixactMembersPerPage;
      const uint32_t group = offset % pg::kMultixactMembersPerPage / 4 * 20;
      Write(kMultiMembers, page, group + 4 + offset % 4 * 4, BytesOf(member.xid));
      Write(kMultiMembers, page, group + offset % 4, BytesOf(static_cast<uint8_t>(member.status)));
      ++offset;
    }
    // Every release with offsets of 64 bits writes the next one too.
    set_offset(std::max(create.multi + 1, 1U), std::max<Offset>(offset, 1),
               /*early=*/sizeof offset < sizeof(uint64_t));
  }

  void ReadStorage() {
    if (kind_ == pg::kXlogSmgrCreate) {
      const auto create = ReadNative<pg::XlSmgrCreate>(in_);
      if (create.fork == pg::kMainForknum || create.fork == pg::kInitForknum)
        sink_(effect::Fork{PathOf(create.rlocator) + (create.fork == pg::kInitForknum ? "_init" : "")});
    } else if (kind_ == pg::kXlogSmgrTruncate) {
      const auto truncate = ReadNative<pg::XlSmgrTruncate>(in_);
      if (truncate.flags & pg::kSmgrTruncateHeap)
        sink_(effect::Truncation{PathOf(truncate.rlocator), truncate.blkno});
    }
  }

  void ReadDatabase() {
    if (kind_ == pg::kXlogDbaseCreateFileCopy) {
      const auto copy = ReadNative<pg::XlDbaseCreateFileCopyRec>(in_);
      sink_(effect::Directory{reader_.DatabasePath(copy.tablespace_id, copy.db_id),
                              reader_.DatabasePath(copy.src_tablespace_id, copy.src_db_id)});
    } else if (kind_ == reader_.format_.xlog_dbase_drop) {
      const auto drop = ReadNative<pg::XlDbaseDropRec>(in_);
      for (uint32_t left = drop.ntablespaces; left > 0 && in_.ok(); --left)
        sink_(effect::Directory{reader_.DatabasePath(Word(), drop.db_id)});
    } else {
      const auto create = ReadNative<pg::XlDbaseCreateWalLogRec>(in_);
      const std::string version = fmt::format("{}\n", reader_.format_.major);
      sink_(effect::Whole{reader_.DatabasePath(create.tablespace_id, create.db_id) + "/PG_VERSION",
                          AsBytes(version)});
    }
  }

  void ReadRelationMap() {
    const auto update = ReadNative<pg::XlRelmapUpdate>(in_);
    sink_(effect::Whole{reader_.DatabasePath(update.tsid, update.dbid) + "/pg_filenode.map",
                        in_.Raw(update.nbytes)});
  }

  EffectReader& reader_;
  const Sink& sink_;
  const RecordHeader header_;
  const uint8_t kind_;
  const ByteView bytes_;
  ByteReader in_{ByteView()};  // The main data.
  DecodedRecord decoded_;
};

Result<> EffectReader::Read(ByteView record, const Sink& sink) {
  if (record.size() >= kRecordHeaderBytes && Record(*this, record, sink).Read()) return {};
  return Fail("it is malformed");
}

std::string EffectReader::DatabasePath(uint32_t tablespace, uint32_t database) const {
  if (tablespace == pg::kGlobalTablespaceOid) return "global";
  if (tablespace == pg::kDefaultTablespaceOid) return fmt::format("base/{}", database);
  return fmt::format("pg_tblspc/{}/PG_{}_{}/{}", tablespace, format_.major, catalog_version_, database);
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
    file.path = SegmentOfFork(fmt::format("{}/{}{}", DatabasePath(tablespace, database), number,
                                          fork == pg::kInitForknum ? "_init" : ""),
                              segment);
  }
  return file;
}

const std::string& EffectReader::LogPath(std::string_view directory, uint32_t segment) {
  auto& last = log_paths_[directory];
  if (last.second.empty() || last.first != segment)
    last = {segment, SegmentOfLog(directory, segment,
                                  directory == kMultiMembers && format_.long_member_segment_names)};
  return last.second;
}

bool IsCheckpoint(ByteView record) { return LoadNative<RecordHeader>(record, 0).IsCheckpoint(); }

}  // namespace pgdiode
