#include "pgext/replay/guesses.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "pgext/replay/huge_pages.h"

namespace pgdiode::replay {

void Guesses::Start() {
  // Four places for each buffer keep collisions rare: 2 MB for 1 GB of buffers.
  const size_t places = std::min<size_t>(std::bit_ceil(size_t{4} * NBuffers), 1 << 26);
  const size_t bytes = places * sizeof(Buffer);
  char* const room = static_cast<char*>(palloc(bytes + kHugePageBytes));
  table_ = reinterpret_cast<Buffer*>(room + -reinterpret_cast<uintptr_t>(room) % kHugePageBytes);
  madvise(table_, bytes, MADV_HUGEPAGE);
  std::fill_n(table_, places, InvalidBuffer);
  mask_ = places - 1;
}

Buffer Guesses::Learn(const DecodedBkpBlock& block) const {
  BufferTag tag;
#if PG_VERSION_NUM >= 160000
  InitBufferTag(&tag, &block.rlocator, block.forknum, block.blkno);
#else
  INIT_BUFFERTAG(tag, block.rnode, block.forknum, block.blkno);
#endif
  const uint32 hash = BufTableHashCode(&tag);
  LWLockAcquire(BufMappingPartitionLock(hash), LW_SHARED);
  const Buffer buffer = BufTableLookup(&tag, hash) + 1;  // It gives -1 for none, and counts from 0.
  LWLockRelease(BufMappingPartitionLock(hash));
  return For(block) = buffer;
}

}  // namespace pgdiode::replay
