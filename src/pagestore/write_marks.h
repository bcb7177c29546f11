// The standby's library includes this too, and links with nothing but the C library. So all of it is inline.
#pragma once

#include <algorithm>
#include <atomic>

#include "pagestore/block_reader.h"

namespace pgdiode {

// A mark of 32 bits for each page that one postmaster has written, and 0 for any other. It lies in shared
// memory that begins as zeros, and nobody waits for anybody.
//
// The server puts marks in buffers, one for each chunk of a file. The mirror bounds their memory by spilling:
// it begins a new epoch, which has buffers of its own, merges those of the last into blocks of the page map,
// and frees them. So a page's mark is in the first of three places that has one: this epoch's buffer, the
// last epoch's, and the block.
class WriteMarks {
 public:
  using Mark = uint32_t;
  static constexpr uint32_t kMaxFiles = 1 << 24, kFilePages = 131072;
  static constexpr uint32_t kChunkPages = BlockRef::kBytes / sizeof(Mark);
  static constexpr uint32_t kFileChunks = kFilePages / kChunkPages;

  // False if there is no room, which takes 16 GB of marks that the mirror has failed to spill.
  [[nodiscard]] bool Set(uint32_t file, uint32_t page, Mark mark) {
    const size_t side = Enter();
    Epoch& epoch = epochs_[side];
    const uint32_t id = ChunkOf(file, page);
    std::atomic<uint32_t>& place = chunks_[id].buffers[side];
    if (uint32_t none = 0; place == none) {
      if (const uint64_t index = epoch.used++; index < kMaxBuffers) {
        epoch.chunk_of[index] = id;
        place.compare_exchange_strong(none, static_cast<uint32_t>(index + 1));
      }
    }
    const uint32_t buffer = place;
    if (buffer != 0) epoch.buffers[buffer - 1][page % kChunkPages].store(mark, std::memory_order_release);
    const bool had_room = buffer != 0 || epoch.used <= kMaxBuffers;  // The chunk may just have been cleared.
    --epoch.writers;
    return had_room;
  }

  // Nothing if its block cannot be read.
  std::optional<Mark> Get(uint32_t file, uint32_t page, BlockReader& reader, BlockReader::Wait wait) const {
    const Chunk& chunk = chunks_[ChunkOf(file, page)];
    for (;;) {
      const uint64_t epoch = epoch_;
      Mark mark = 0;
      for (const size_t side : {epoch % 2, (epoch + 1) % 2}) {
        const uint32_t buffer = chunk.buffers[side];
        if (mark == 0 && buffer != 0) mark = epochs_[side].buffers[buffer - 1][page % kChunkPages];
      }
      const BlockRef block = chunk.spilled;
      const auto found = mark != 0 ? mark : reader.Get<Mark>(block, page % kChunkPages, wait);
      // Otherwise the buffer or the block may have been put to another use.
      if (epoch_ == epoch && chunk.spilled.load() == block) return found;
    }
  }

  // Whether any page of that page's chunk may have a mark.
  bool HasChunk(uint32_t file, uint32_t page) const {
    const Chunk& chunk = chunks_[ChunkOf(file, page)];
    return chunk.buffers[0] != 0 || chunk.buffers[1] != 0 || chunk.spilled.load();
  }
  void ClearChunk(uint32_t file, uint32_t page) {
    if (!HasChunk(file, page)) return;
    Chunk& chunk = chunks_[ChunkOf(file, page)];
    for (std::atomic<uint32_t>& buffer : chunk.buffers) buffer = 0;
    // No block, but unlike any value before, so that a spill which is under way fails.
    chunk.spilled = {0, ++clearings_ << 1 | 1};
  }

 private:
  friend class MarkSpiller;
  static constexpr uint32_t kMaxBuffers = 1 << 22;

  struct Chunk {
    std::array<std::atomic<uint32_t>, 2> buffers;  // By the epoch's parity. 1 + an index, or 0.
    std::atomic<BlockRef> spilled;
  };
  struct Epoch {
    alignas(BlockRef::kBytes) std::array<std::array<std::atomic<Mark>, kChunkPages>, kMaxBuffers> buffers;
    std::array<uint32_t, kMaxBuffers> chunk_of;
    std::atomic<uint64_t> used;
    std::atomic<uint32_t> writers;  // The processes that are in Set().
  };

  // The first chunks of all files lie together, since most files are small.
  static uint32_t ChunkOf(uint32_t file, uint32_t page) { return page / kChunkPages * kMaxFiles + file; }
  size_t Enter() {
    for (;;) {
      const uint64_t epoch = epoch_;
      ++epochs_[epoch % 2].writers;
      if (epoch_ == epoch) return epoch % 2;
      --epochs_[epoch % 2].writers;
    }
  }

  std::array<Epoch, 2> epochs_;
  std::array<Chunk, size_t{kMaxFiles} * kFileChunks> chunks_;
  std::atomic<uint64_t> epoch_;
  std::atomic<uint32_t> clearings_;
};

}  // namespace pgdiode
