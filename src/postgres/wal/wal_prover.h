#pragma once

#include "postgres/wal/record_scanner.h"

namespace pgdiode {

// Looks for rot in the WAL of frames. A signature does not rule it out, since earlier releases signed
// what they read. A copy is a cheap snapshot.
class WalProver {
 public:
  // Fails as RecordScanner::Prove() says. After that, and if `start` is not where the last call ended, WAL
  // passes unread until a call begins with a segment.
  Result<> Add(Timeline timeline, Lsn start, ByteView wal);

 private:
  std::optional<RecordScanner> scanner_;
};

}  // namespace pgdiode
