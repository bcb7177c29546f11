#pragma once

#include "pgformat/record_scanner.h"

namespace pgdiode {

// What `wal` says of its cluster, if `start` is the first byte of a segment.
std::optional<WalLayout> LayoutOfSegment(Lsn start, ByteView wal);

// Looks for rot in the WAL of frames. A signature does not rule it out, since earlier releases signed
// what they read. A copy is a cheap snapshot.
class WalProver {
 public:
  // Fails as RecordScanner::Prove() says. After that, and if `start` is not where the last call ended, WAL
  // passes unread until a call begins with a segment.
  Result<> Add(Timeline timeline, Lsn start, ByteView wal);

  // Whether it has seen the start of a record that begins at or before `lsn`, and has yet to see its end.
  bool Awaits(Lsn lsn) const;

 private:
  std::optional<RecordScanner> scanner_;
  Lsn first_record_ = 0;  // The least position at which one that it sees whole can begin.
};

}  // namespace pgdiode
