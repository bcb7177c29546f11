// How the library sees each record that replay applies.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "builtin_calls.h"

// From access/xlogrecord.h and access/xlogreader.h, of versions 14 to 18. Most are only the start of
// PostgreSQL's structure.
namespace pgdiode {
struct ReplayedHeader {
  uint32_t length, xid;
  uint64_t previous;
  uint8_t info;
  uint32_t crc;
};
struct ReaderOf14 {
  std::array<uint64_t, 7> unused;
  const ReplayedHeader* header;
  const uint32_t* data;
};
struct DecodedRecord {
  std::array<uint64_t, 5> unused;
  ReplayedHeader header;
  uint32_t origin, top_xid;
  const uint32_t* data;
};
struct ReaderFrom15 {
  std::array<uint64_t, 13> unused;
  const DecodedRecord* record;
};
struct ParsedPrepare {  // From access/xact.h.
  struct List {
    uint32_t count;
    const char* items;
  };
  std::array<uint32_t, 5> unused;
  uint32_t subtransaction_count;
  const uint32_t* subtransactions;
  std::array<List, 3> lists;    // Files, statistics from version 15 on, and messages for caches.
  std::array<char, 1024> room;  // For the rest, which is about 300 bytes.
};
using Redo = void(const void* reader);
}  // namespace pgdiode

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern pgdiode::Redo* RmgrTable[];  // NOLINT(modernize-avoid-c-arrays): as its pointers.
[[gnu::weak]] void RegisterCustomRmgr();          // From version 15 on.
[[gnu::weak]] extern int standbyState;            // 0 unless replay takes locks.
[[gnu::weak]] void ParsePrepareRecord(uint8_t info, const void* data, pgdiode::ParsedPrepare* parsed);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {

inline constexpr size_t kXlog = 0, kTransaction = 1, kDatabase = 4, kStandby = 8;  // From access/rmgrlist.h.
inline constexpr int kDeadLocks = 1000, kAfterDeadLocks = 1001;  // The order of two constructors.

// Whether a record of kXlog is a shutdown checkpoint or the end of a recovery. None of the plant's sessions
// outlives it.
inline bool BeginsRun(uint8_t kind) { return kind == 0x00 || kind == 0x90; }

struct ReplayedRecord {
  uint8_t kind;
  const uint32_t* data;
};

[[gnu::visibility("hidden")]] inline ReplayedRecord RecordOf(const void* reader) {
  constexpr uint8_t kKindMask = 0xF0;
  if (&RegisterCustomRmgr == nullptr) {
    const auto* old = static_cast<const ReaderOf14*>(reader);
    return {static_cast<uint8_t>(old->header->info & kKindMask), old->data};
  }
  const DecodedRecord* record = static_cast<const ReaderFrom15*>(reader)->record;
  return {static_cast<uint8_t>(record->header.info & kKindMask), record->data};
}

// Returns the function that it replaces. From access/xlog_internal.h: it is the second pointer of an entry.
[[gnu::visibility("hidden")]] inline Redo* WrapRedo(size_t manager, Redo* ours) {
  Redo*& redo = RmgrTable[manager * (&RegisterCustomRmgr == nullptr ? 7 : 8) + 1];
  MakeWritable(static_cast<void*>(&redo));
  return std::exchange(redo, ours);
}

}  // namespace pgdiode
