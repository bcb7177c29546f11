#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/result.h"
#include "base/thread.h"
#include "primary/backup/backup_pace.h"
#include "primary/backup/backup_watch.h"
#include "primary/backup/tar.h"

namespace pgdiode {

// Carries a backup from the thread that reads it, as BackupPace says, to one that may block for as long as it
// likes.
class BackupBuffer {
 public:
  BackupBuffer(const BackupPace& pace, const BackupWatch& watch,
               std::function<Result<bool>()> command_may_wait, std::stop_token stop)
      : command_may_wait_(std::move(command_may_wait)), stop_(std::move(stop)), pace_(pace), watch_(watch) {}

  struct Chunk {
    std::optional<TarEntry> begins;  // The bytes of later chunks are this entry's.
    Bytes bytes;

    uint64_t size() const { return bytes.size() + (begins ? 512 : 0); }  // As the server sent it.
  };

  // For the reader. It returns when the next chunk should be read.
  Result<> Put(Chunk chunk);
  // The same for bytes of a file that is not sent, which take the server just as long.
  Result<> PassOver(uint64_t bytes, bool begins_file);
  void End(Result<> outcome);

  // The next chunk, or nothing at the end. The reader's failure comes at once.
  Result<std::optional<Chunk>> Take();
  // The most that it has held at once.
  uint64_t peak_bytes() const { return peak_bytes_; }

 private:
  struct Shared {
    std::deque<Chunk> chunks;
    uint64_t taken = 0;
    std::optional<Result<>> outcome;
  };

  Result<> Ask();

  const std::function<Result<bool>()> command_may_wait_;
  const std::stop_token stop_;
  Guarded<Shared> shared_;
  Signal put_;
  std::atomic<uint64_t> peak_bytes_ = 0;

  // The reader's alone.
  BackupPace pace_;
  BackupWatch watch_;
  uint64_t read_ = 0;
};

}  // namespace pgdiode
