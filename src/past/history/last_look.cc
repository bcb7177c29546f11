#include "past/history/last_look.h"

namespace pgdiode::history {
namespace {

// Where the record has put rows in its first block.
void MarkWritten(const WalRecord& record, ByteView data, auto& offsets) {
  const auto mark = [&](size_t offset) { offsets.set(offset % offsets.size()); };
  if (record.rmid == pg::kRmHeapId) {
    if ((record.info & pg::kXlogHeapOpmask) == pg::kXlogHeapInsert) {
      if (const auto insert = Leading<pg::XlHeapInsert>(data)) mark(insert->offnum);
    } else if (const auto update = Leading<pg::XlHeapUpdate>(data)) {
      mark(update->new_offnum);
    }
  } else if ((record.info & pg::kXlogHeapInitPage) != 0) {
    offsets.set();
  } else {
    ByteReader in(data);  // An xl_heap_multi_insert: its flags, a count and the offsets.
    ReadNative<uint16_t>(in);
    for (auto left = ReadNative<uint16_t>(in); left > 0 && in.ok(); --left) mark(ReadNative<uint16_t>(in));
  }
}

}  // namespace

LastLook::LastLook(std::span<const PageDays::Zone> zones, std::span<const uint32_t> watched,
                   const std::set<ChangedPages::File>& files, Since since)
    : since_(since) {
  for (const auto& [database, file] : files) {
    databases_.insert(database);
    files_[file].is_gone = false;
  }
  for (const PageDays::Zone& zone : zones) {
    File& file = files_[zone.file];
    file.has_younger_days |= zone.day >= since.droppable_until;
    for (uint32_t range = zone.first_page / PageDays::kRangePages;
         zone.day < since.droppable_until && range <= zone.last_page / PageDays::kRangePages; ++range)
      file.droppable_ranges.insert(range);
  }
  for (size_t at = 0; at + 1 < watched.size(); at += 2) {
    if (files_.contains(watched[at])) files_by_oid_[watched[at + 1]] = watched[at];
  }
}

void LastLook::NoteRows(const WalRecord& record, Lsn before, uint8_t change, const DecodedRecord& decoded) {
  const BlockReference* const block = decoded.Find(0);
  if (record.start < since_.written_from || block == nullptr || !databases_.contains(block->relation[1]))
    return;
  const auto found = files_.find(block->relation[2]);
  if (found == files_.end()) return;
  File& file = found->second;
  const uint32_t range = block->block / PageDays::kRangePages;
  const uint32_t page = block->block % PageDays::kRangePages;
  if ((change & (ChangedPages::kAdded | ChangedPages::kUpdatedInto)) != 0) {
    MarkWritten(record, decoded.main_data(), file.written[range][page]);
    file.locked_at.reset();
  }
  const auto deletion = Leading<pg::XlHeapDelete>(decoded.main_data());
  if (change != ChangedPages::kDeleted || !deletion || before <= since_.seen_until) return;
  const auto written = file.written.find(range);
  if (written != file.written.end() && written->second[page].test(deletion->offnum % Offsets().size())) {
    std::optional<Lsn>& first = deleters_[record.xid].first_new_row;
    first = first.value_or(before);
  } else if (file.droppable_ranges.contains(range)) {
    deleters_[record.xid].has_taken_old_rows = true;
  }
}

void LastLook::NoteLock(Lsn before, uint32_t xid, uint32_t relation) {
  // No server could read the table once the transaction has locked a partition's parent.
  const Lsn first = first_locks_.try_emplace(xid, before).first->second;
  const auto own = files_by_oid_.find(relation);
  if (own == files_by_oid_.end() || first <= since_.seen_until) return;
  File& file = files_.at(own->second);
  if (!file.written.empty()) file.locked_at = file.locked_at.value_or(first);
}

std::optional<Lsn> LastLook::position() const {
  std::set<Lsn> found;
  // A transaction that takes no old row is no retention.
  for (const auto& [xid, deleter] : deleters_) {
    if (deleter.has_taken_old_rows && deleter.first_new_row) found.insert(*deleter.first_new_row);
  }
  for (const auto& [number, file] : files_) {
    if (file.is_gone && !file.has_younger_days && file.locked_at) found.insert(*file.locked_at);
  }
  return found.empty() ? std::nullopt : std::optional(*found.begin());
}

}  // namespace pgdiode::history
