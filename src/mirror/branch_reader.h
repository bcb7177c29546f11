#pragma once

#include <deque>

#include "base/thread.h"
#include "mirror/holdings.h"
#include "standby/feed/wal_feed.h"

namespace pgdiode {

// A frame that continues the branch.
struct AcceptedFrame {
  FrameHeader header;
  Frame::Opened opened;
};

// Gives out the WAL of a branch. What the spool turns out to have lost is noted in the holdings. Thread-safe.
class BranchReader {
 public:
  BranchReader(Spool& spool, Guarded<Holdings>& holdings) : spool_(spool), holdings_(holdings) {}

  // Keeps frames that are about to be read, so that they need not be unpacked again.
  void Expect(std::vector<AcceptedFrame> frames);

  // Nothing if `from` is at the tip or beyond it, or has been lost.
  Result<std::optional<WalFeed::Chunk>> Read(Lsn from);

 private:
  struct Cache {
    Spool::Cursor cursor;
    std::deque<AcceptedFrame> fresh;  // In order, with gaps.
    size_t fresh_bytes = 0;

    std::optional<Bytes> Take(const FrameHeader& header);
  };

  Spool& spool_;
  Guarded<Holdings>& holdings_;
  Guarded<Cache> cache_;
};

}  // namespace pgdiode
