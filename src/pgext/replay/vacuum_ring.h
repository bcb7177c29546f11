// Keeps a vacuum of cold pages within a ring of buffers, as it was on the plant. Otherwise the pages that
// replay reads first would push out those that it needs next, and the whole table would come from the disk.
#pragma once

#include <array>

#include "pgext/compat/server.h"

namespace pgdiode::replay {

class VacuumRing {
 public:
  // Call it before a record is replayed. If that is a vacuum's, and its page follows the last one in its file
  // and is in no buffer, this reads the page into the ring.
  void ReadFor(XLogReaderState* reader);

 private:
  // PostgreSQL's largest ring has 16 MB. Each turn costs a sync of pg_control and one of the images, so we
  // use several side by side.
  static constexpr int kRings = 4, kRingBuffers = (16 << 20) / BLCKSZ;

  bool FollowsLastPage(const DecodedBkpBlock& block);

  std::array<BufferAccessStrategy, kRings> rings_{};
  uint32 reads_ = 0;
  Buffer last_read_ = InvalidBuffer;
  std::array<BlockNumber, 61> last_blocks_{};  // By the file's number.
};

}  // namespace pgdiode::replay
