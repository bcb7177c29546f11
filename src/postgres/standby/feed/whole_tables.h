#pragma once

#include <map>

#include "postgres/wal/record_scanner.h"

namespace pgdiode {

inline bool WritesWholePages(uint8_t rmid, uint8_t info) {
  constexpr uint8_t kWholePages = 0xB0;  // XLOG_FPI, from catalog/pg_control.h.
  return rmid == RecordHeader::kXlog && (info & RecordHeader::kKindMask) == kWholePages;
}

// The tables that have lost no row since they were created. An index that is built on one leaves nothing out,
// whatever the snapshot. It knows only those whose whole life it has seen, and does no I/O.
class WholeTables {
 public:
  explicit WholeTables(int major_version) : major_version_(major_version) {}

  // Whether Note() needs such a record.
  static bool Heeds(uint8_t rmid, uint8_t info);
  void Note(const WalRecord& record, ByteView bytes);
  // Call at the commit that creates it, if its file still has its OID for a number.
  void NoteCreated(uint32_t database, uint32_t table);
  void NoteDropped(uint32_t file) { databases_.erase(file); }
  void Forget() { databases_.clear(); }

  bool Contains(uint32_t database, uint32_t table) const;

 private:
  const int major_version_;
  std::map<uint32_t, uint32_t> databases_;  // By table.
};

}  // namespace pgdiode
