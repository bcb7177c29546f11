#pragma once

#include "past/vault/wal_format.h"

namespace pgdiode::vault {

// The clocks of the mirror that writes a vault.
struct KeeperTime {
  Duration age{};  // As in WalSummary. It is counted by a clock that nobody can set.
  WallTime wall;
};

// Adds WAL to a period. After any failure, drop it and Resume(). For one thread at a time.
class WalWriter {
 public:
  struct Limits {
    size_t block_bytes = 1 << 20;
    size_t file_bytes = 64 << 20;
    // A tool that copies only finished files is at most this far behind.
    Duration file_age = 5min;
  };

  // For an empty period. `start` is the first byte of a WAL segment. Frames update the context.
  WalWriter(Period period, WalContext context, Lsn start, const Limits& limits);
  // Finishes the file that was being written. Null if the period has no WAL, or if its end is damaged.
  // Fails with kVaultUnreadable if its end cannot be read.
  static Result<std::unique_ptr<WalWriter>> Resume(const Period& period, const Limits& limits);

  // Takes the frame that holds the byte at end(). It must be the plant's, and of this period's history.
  Result<> Add(const Frame& frame, const KeeperTime& now);
  // The plant has said that at `time`, by its own clock, all its commits lay before `committed`.
  void NoteQuiet(Lsn committed, WallTime time, const KeeperTime& now);
  // Makes all that durable, and visible to readers. Call it about once a second.
  Result<> Sync(const KeeperTime& now);
  // The same, and finishes the file.
  Result<> Close(const KeeperTime& now);

  const Period& period() const { return period_; }
  const WalLayout& layout() const { return context_.layout; }
  Lsn end() const { return block_.summary.end; }
  Lsn record_end() const { return block_.summary.record_end; }
  RunId run() const { return context_id_.run; }  // Of the last frame.
  WallTime latest_time() const { return block_.summary.clocks.back().latest(); }

 private:
  static Result<std::unique_ptr<WalWriter>> Reopen(const Period& period, const Limits& limits);

  Result<> UpdateContext(const Frame& frame, const FrameNotes& notes, const KeeperTime& now);
  void BeginBlockAfter(const WalSummary& last);
  Result<> WriteBlock(const KeeperTime& now);
  Result<> FinishFile();

  const Period period_;
  const Limits limits_;
  WalContext context_;
  ContextId context_id_;
  bool context_lost_ = false;  // Its file cannot be read, so the next frame gets a new one.
  CommitScanner scanner_;
  Lsn last_commit_end_;  // Or later.
  Duration last_frame_age_{};

  WalBlock block_;
  size_t block_bytes_ = 0;
  bool block_changed_ = false;

  uint32_t file_number_ = 0;
  std::optional<SealedWriter> file_;
  WalEntries file_blocks_;
  bool file_changed_ = false;
};

// `files` are all those of the volume.
Result<> WriteCatalogue(const Period& period, uint32_t volume, const WalEntries& files);

}  // namespace pgdiode::vault
