#pragma once

#include "pagestore/paged_array.h"
#include "pagestore/write_marks.h"

namespace pgdiode {

// The mirror's side of WriteMarks. No root leads to the blocks that it writes, so a start finds them free.
class MarkSpiller {
 public:
  static constexpr uint32_t kBuffersPerEpoch = 4096;  // 16 MB, which are the marks of up to 32 GB of pages.

  // `marks` must outlive this.
  MarkSpiller(WriteMarks& marks, BlockCache& blocks) : marks_(marks), blocks_(&blocks) {}
  MarkSpiller(const MarkSpiller&) = delete;
  MarkSpiller& operator=(const MarkSpiller&) = delete;
  ~MarkSpiller();

  // Does nothing until the epoch has so many buffers. After a failure all marks are still there, but one with
  // the code kDamaged means that some cannot be read.
  Result<> Spill(uint32_t least_buffers);

 private:
  Result<> SpillBatch(size_t side, uint32_t end);
  void ReleaseCleared();

  WriteMarks& marks_;
  const BlockCache::Ptr blocks_;
  uint64_t epoch_ = 0;
  bool spilling_ = false;                                                // The last epoch's buffers.
  uint32_t next_buffer_ = 0;                                             // Of those.
  std::array<std::vector<uint32_t>, WriteMarks::kFileChunks> retained_;  // Blocks, by chunk and file.
};

}  // namespace pgdiode
