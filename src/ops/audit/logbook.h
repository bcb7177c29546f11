// A node's lasting record of what an auditor will ask about. It is a file of JSON lines that only grows, and
// each line holds the hash of the one before. docs/audit.md lists the events.
#pragma once

#include <deque>
#include <functional>
#include <iosfwd>

#include "base/disk.h"
#include "base/thread.h"

namespace pgdiode {

// Thread-safe, and several processes may append to one file.
class Logbook {
 public:
  static constexpr const char* kFileName = "logbook";

  struct Entry {
    std::string time;
    std::string event;
    std::string text;
  };

  Logbook(Disk& disk, const Path& data_dir) : disk_(disk), path_(data_dir / kFileName) {}

  // Never waits for the disk.
  void Note(const std::string& event, const std::string& text);
  // Makes all that was noted durable. After a failure it is kept for the next call.
  Result<> Flush();

  struct Contents {
    std::vector<Entry> entries;
    std::vector<size_t> torn;     // Lines that a crash or a full disk cut short.
    std::vector<size_t> altered;  // Lines that are not what the next one remembers.
    std::string head;             // The hash of the last line, which vouches for them all.

    size_t faults() const { return torn.size() + altered.size(); }
  };
  static Contents Parse(std::string_view text);
  // The same for a logbook of any size: its entries go to `each`, and are not kept. It stops early in a file
  // with kMaxFaults lines that are torn or altered.
  static Contents Read(std::istream& lines, const std::function<void(Entry)>& each);
  static constexpr size_t kMaxFaults = 100'000;

 private:
  Disk& disk_;
  const Path path_;
  Guarded<std::deque<Entry>> waiting_;
  std::mutex flush_mutex_;
  std::string failed_lines_;  // What the last Flush() may have written, if it failed, and where.
  uint64_t failed_from_ = 0;
};

}  // namespace pgdiode
