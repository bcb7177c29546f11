#pragma once

#include "pgformat/record_scanner.h"

namespace pgdiode {

// Finds where a standby first knows which transactions are running, and so can let readers in. A transaction
// with over 64 subtransactions puts that off until it ends. It follows ProcArrayApplyRecoveryInfo() in
// storage/ipc/procarray.c, which is the same from version 14 to 19.
class FirstSnapshot {
 public:
  // For a replay that begins at `redo`.
  FirstSnapshot(const WalLayout& layout, Lsn redo);

  // Takes the bytes at position(), which begins at the start of that segment.
  Result<> Feed(ByteView wal);
  Lsn position() const { return scanner_.position(); }
  bool found() const { return found_; }

 private:
  bool Completes(const WalRecord& record);

  RecordScanner scanner_;
  Lsn redo_;
  std::optional<uint32_t> pending_next_xid_;  // Of the first list that was incomplete.
  bool found_ = false;
};

}  // namespace pgdiode
