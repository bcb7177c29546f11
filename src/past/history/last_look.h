// The plant may write rows of an old day, and its retention take them, between two midnights. This finds such
// a retention in the WAL, so that the step can look at the moment before it first.
#pragma once

#include <bitset>
#include <unordered_map>

#include "past/history/changed_pages.h"
#include "pgformat/decoded_record.h"
#include "pgformat/record_scanner.h"

namespace pgdiode::history {

class LastLook {
 public:
  // `zones` and `watched` are the last step's, and `files` the table's today. The plant may drop the days
  // before `droppable_until`. What it wrote before `written_from` has been seen, and so have the moments up
  // to `seen_until`.
  struct Since {
    int64_t droppable_until = 0;
    Lsn written_from = 0;
    Lsn seen_until = 0;
  };
  LastLook(std::span<const PageDays::Zone> zones, std::span<const uint32_t> watched,
           const std::set<ChangedPages::File>& files, Since since);

  // `before` is the end of the record before.
  void NoteRows(const WalRecord& record, Lsn before, uint8_t change, const DecodedRecord& decoded);
  void NoteLock(Lsn before, uint32_t xid, uint32_t relation);

  // The first such moment.
  std::optional<Lsn> position() const;

 private:
  // An offset beyond these shares its place, which can only cost a needless look.
  using Offsets = std::bitset<320>;
  struct File {
    bool is_gone = true;
    bool has_younger_days = false;
    std::set<uint32_t> droppable_ranges;
    std::unordered_map<uint32_t, std::array<Offsets, PageDays::kRangePages>> written;  // By range.
    std::optional<Lsn> locked_at;  // By the first transaction that did so after its last write.
  };
  struct Deleter {
    bool has_taken_old_rows = false;
    std::optional<Lsn> first_new_row;
  };

  const Since since_;
  std::set<uint32_t> databases_;
  std::map<uint64_t, File> files_;
  std::map<uint32_t, uint64_t> files_by_oid_;
  std::unordered_map<uint32_t, Deleter> deleters_;  // These two are by their transactions.
  std::unordered_map<uint32_t, Lsn> first_locks_;
};

}  // namespace pgdiode::history
