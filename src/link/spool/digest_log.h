#pragma once

#include <mutex>

#include "base/disk.h"
#include "link/wire/frame.h"

namespace pgdiode {

// The last point that a sender shipped of each WAL segment. It outlives the frames, so that a file of the
// plant's archive can be compared with what the sender once read. Thread-safe.
class DigestLog {
 public:
  // Two files hold 65,536 to 131,072 of them: 1 TB of WAL or more, in 10 MB or less.
  static constexpr uint64_t kEntriesPerFile = 1 << 16;

  struct Entry {
    uint64_t system_id = 0;
    WallTime time;
    LogPoint point;  // Without its anchor.
  };

  DigestLog(Disk& disk, const Path& data_dir, uint64_t entries_per_file = kEntriesPerFile)
      : disk_(disk),
        path_(data_dir / "digests"),
        old_path_(data_dir / "digests.old"),
        entries_per_file_(entries_per_file) {}

  // Takes each frame in the order of shipping.
  void Note(const FrameHeader& header);
  // After a failure, the next call writes the same again.
  Result<> Sync();
  // Upwards. Where the log went back, what it had shipped beyond that is left out, and so are damaged
  // entries.
  Result<std::vector<Entry>> Load() const;

 private:
  Result<> Append(const std::vector<Entry>& entries);

  Disk& disk_;
  const Path path_;
  const Path old_path_;
  const uint64_t entries_per_file_;
  std::mutex sync_mutex_;
  std::mutex mutex_;
  std::optional<Entry> last_;  // Of the last frame, unless that is kept already.
  std::vector<Entry> unsynced_;
};

}  // namespace pgdiode
