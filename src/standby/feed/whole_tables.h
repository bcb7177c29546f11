#pragma once

#include <map>

#include "pgformat/record_scanner.h"
#include "pgformat/versions.h"

namespace pgdiode {

inline bool WritesWholePages(uint8_t rmid, uint8_t info) {
  return RecordHeader{.info = info, .rmid = rmid}.IsXlog(pg::kXlogFpi);
}

// The tables that have lost no row since they were created. An index that is built on one leaves nothing out,
// whatever the snapshot. It knows only those whose whole life it has seen, and does no I/O.
class WholeTables {
 public:
  explicit WholeTables(int major_version) : format_(pg::FormatOf(major_version)) {}

  // Whether Note() needs such a record.
  static bool Heeds(uint8_t rmid, uint8_t info);
  void Note(const WalRecord& record, ByteView bytes);
  // Call at the commit that creates it, if its file still has its OID for a number.
  void NoteCreated(uint32_t database, uint32_t table);
  void NoteDropped(uint32_t file) { databases_.erase(file); }
  void Forget() { databases_.clear(); }

  bool Contains(uint32_t database, uint32_t table) const;

 private:
  const pg::Format& format_;
  std::map<uint32_t, uint32_t> databases_;  // By table.
};

}  // namespace pgdiode
