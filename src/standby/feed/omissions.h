#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "pgformat/decoded_record.h"
#include "pgformat/record_scanner.h"

namespace pgdiode {

// A place in the WAL, and the last transaction that had committed there.
struct Moment {
  Lsn position = 0;
  uint32_t commit = 0;
  bool operator<(const Moment& other) const { return position < other.position; }
};

// Finds the records after which an index lacks rows that an older snapshot has, though its file is the same.
// The summary of a BRIN range, and the split or vacuum of a hash bucket, leave out the rows that none of the
// plant's own readers can see. Both are frequent, so one counts only if rows were deleted or updated: in
// those pages of any table, or in that hash index's table.
// A GIN scan loses its way if a page that was freed under it is used again, for which the plant waits only
// for its own readers. It does no I/O.
class OmissionFinder {
 public:
  struct Omission {
    std::array<uint32_t, 3> index{};  // Its file, as in BlockReference.
    Moment deleted;                   // It can be the record's own end.
  };

  explicit OmissionFinder(int major_version) : format_(pg::FormatOf(major_version)) {}

  // Whether Note() needs that record.
  bool Heeds(uint8_t rmid, uint8_t info) const {
    return rmid == pg::kRmHeapId    ? Deletes(info) || hashes_
           : rmid == pg::kRmHeap2Id ? hashes_
           : rmid == pg::kRmGinId   ? FreesGinPage(info) || TakesGinPage(info)
                                    : rmid == pg::kRmHashId || rmid == pg::kRmBrinId;
  }
  static bool DeletesRow(uint8_t rmid, uint8_t info) { return rmid == pg::kRmHeapId && Deletes(info); }
  std::optional<Omission> Note(const WalRecord& record, ByteView bytes);
  // For a transaction, and for each of its subtransactions.
  void NoteEnd(uint32_t xid, std::optional<Moment> committed);
  // For a commit whose subtransactions are not known.
  void NoteAnyCommitted(Moment committed);
  // For one whose earlier records Note() may not have had.
  void NoteUnseenCommitted(Moment committed);

 private:
  // Tables and stretches of pages share slots, which can only make a deletion seem later than it was.
  static constexpr uint32_t kTableSlots = 1 << 12, kPageSlots = 1 << 16, kPagesPerSlot = 8;

  struct Range {
    uint32_t first = 0;
    uint32_t pages = 0;
  };
  struct Insertion {
    uint32_t xid = 0;
    uint32_t table = 0;  // Its file's number.
  };
  // Of a GIN index. A scan that may still hold it sees neither of these transactions as ended.
  struct FreePage {
    uint32_t next_xid = 0;                // The plant lets that one end before it uses the page again.
    std::shared_ptr<Moment> next_commit;  // At position 0 until there is one.
  };

  static bool Deletes(uint8_t info) {
    const uint8_t operation = info & pg::kXlogHeapOpmask;
    return operation == pg::kXlogHeapDelete || operation == pg::kXlogHeapUpdate ||
           operation == pg::kXlogHeapHotUpdate;
  }
  // The pending list's pages are safe to free, since a scan keeps its own locked.
  static bool FreesGinPage(uint8_t info) { return KindOf(info) == pg::kXlogGinDeletePage; }
  // A new posting tree, a split, and a page for the pending list.
  static bool TakesGinPage(uint8_t info) {
    const uint8_t operation = KindOf(info);
    return operation == pg::kXlogGinCreatePtree || operation == pg::kXlogGinSplit ||
           operation == pg::kXlogGinInsertListpage;
  }
  static uint32_t SlotOfPage(uint32_t page) { return kTableSlots + page / kPagesPerSlot % kPageSlots; }

  void NoteRows(const WalRecord& record, const BlockReference& page, const DecodedRecord& named);
  void NoteFreed(const BlockReference& page, ByteView data);
  Moment BeforeReuse(const DecodedRecord& named, Lsn end);
  Moment BeforeSplit(uint32_t xid) const;
  Moment BeforeSummary(uint8_t operation, const BlockReference& page, const DecodedRecord& named,
                       ByteView data);

  const pg::Format& format_;
  bool hashes_ = false;                          // The plant has a hash index.
  std::array<Insertion, 256> inserted_{};        // The latest of recent transactions, if `hashes_`.
  std::map<uint32_t, std::set<uint32_t>> open_;  // The slots in which each transaction has deleted.
  std::vector<Moment> deleted_ = std::vector<Moment>(kTableSlots + kPageSlots);
  Moment last_deleted_;
  Moment unseen_;                                                           // It counts for every slot.
  std::map<std::array<uint32_t, 3>, Range> summarizing_;                    // By index.
  std::map<std::array<uint32_t, 3>, Moment> reported_;                      // Only a later deletion is news.
  std::map<std::pair<std::array<uint32_t, 3>, uint32_t>, FreePage> freed_;  // By index and page.
  std::optional<FreePage> forgotten_;    // It counts for every page, since `freed_` was full then.
  std::shared_ptr<Moment> next_commit_;  // If a FreePage waits for it.
};

}  // namespace pgdiode
