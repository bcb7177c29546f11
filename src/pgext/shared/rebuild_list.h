// The plant's latest rebuilds, in the order of the WAL. readers/rebuild_guard.h posts each one before replay
// is sent it, and sessions check themselves against them in stale_snapshots.cc.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace pgdiode {

struct RebuildList {
  static constexpr uint64_t kEntries = 1 << 15;

  struct Entry {
    uint64_t after;     // It counts once replay is here.
    uint32_t latest;    // The last transaction to commit before that.
    uint32_t must_see;  // A snapshot to which this one has yet to commit is too old.
    // So is a transaction that began before replay was here, unless its snapshot sees `author`, if any.
    uint64_t safe_from;
    uint32_t author;
    uint32_t database;  // 0 for any.
    uint32_t relation;  // By OID, or 0 for any.
    // If this is set, `relation` is the number of a file, and the entry is of whichever relation has that
    // now.
    uint32_t tablespace;
    // If set, `author` made the file `locked_file` at `locked_from`, and had this relation locked from then
    // on. The last transaction to commit before that was `locked_after`.
    uint64_t locked_from;
    uint32_t locked_after;
    uint32_t locked_file;
    bool only_copies;  // Each file that `author` made holds the same rows as the one that it replaces.
    // What a transaction that is too old must not do with the relation.
    enum Peril : uint8_t {
      kOpening,
      kScanning,
      kEndingAScan,  // The file is the same as before, and changes even under a scan.
      kNothing,
    } peril;
  };

  void Post(const Entry& entry) {
    entries[posted % kEntries] = entry;
    ++posted;
  }
  // False if it has been overwritten.
  bool Read(uint64_t number, Entry& entry) const {
    entry = entries[number % kEntries];
    std::atomic_thread_fence(std::memory_order_acquire);
    return posted < number + kEntries;
  }

  std::atomic<uint64_t> posted;
  std::array<Entry, kEntries> entries;
};

}  // namespace pgdiode
