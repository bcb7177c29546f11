#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/result.h"
#include "base/thread.h"
#include "postgres/client/backup_pace.h"

namespace pgdiode {

// Carries a backup from the thread that reads it, as BackupPace says, to one that may block for as long as it
// likes.
class BackupBuffer {
 public:
  BackupBuffer(uint64_t bytes_per_second, std::function<bool()> command_may_wait, std::stop_token stop)
      : command_may_wait_(std::move(command_may_wait)), stop_(std::move(stop)), pace_(bytes_per_second) {}

  // For the reader. It returns when the next piece should be read.
  Result<> Put(ByteView piece);
  void End(Result<> outcome);

  // The next piece, or an empty one at the end. The reader's failure comes at once.
  Result<Bytes> Take();
  // The most that it has held at once.
  uint64_t peak_bytes() const { return peak_bytes_; }

 private:
  struct Shared {
    std::deque<Bytes> pieces;
    uint64_t taken = 0;
    std::optional<Result<>> outcome;
  };

  const std::function<bool()> command_may_wait_;
  const std::stop_token stop_;
  Guarded<Shared> shared_;
  Signal put_;
  std::atomic<uint64_t> peak_bytes_ = 0;

  // The reader's alone.
  BackupPace pace_;
  uint64_t read_ = 0;
};

}  // namespace pgdiode
