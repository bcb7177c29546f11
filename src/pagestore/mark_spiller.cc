#include "pagestore/mark_spiller.h"

#include <sys/mman.h>

namespace pgdiode {
namespace {

constexpr uint32_t kMaxFiles = WriteMarks::kMaxFiles;

}  // namespace

MarkSpiller::~MarkSpiller() {
  for (const std::vector<uint32_t>& blocks : retained_) {
    for (const uint32_t block : blocks) {
      if (block != 0) blocks_->file()->Release(block);
    }
  }
}

Result<> MarkSpiller::Spill(uint32_t least_buffers) {
  if (!spilling_) {
    if (marks_.epochs_[epoch_ % 2].used < least_buffers) return {};
    marks_.epoch_ = ++epoch_;
    spilling_ = true;
    next_buffer_ = 0;
  }
  const size_t side = (epoch_ + 1) % 2;
  WriteMarks::Epoch& last = marks_.epochs_[side];
  if (last.writers != 0) return {};
  const auto used = static_cast<uint32_t>(std::min<uint64_t>(last.used, WriteMarks::kMaxBuffers));
  while (next_buffer_ < used)
    TRY(SpillBatch(side, std::min<uint32_t>(used, next_buffer_ + BlockFile::kBatch)));

  if (madvise(&last.buffers, sizeof last.buffers, MADV_REMOVE) != 0) {
    for (auto& buffer : std::span(last.buffers).first(used)) std::ranges::fill(buffer, 0);
  }
  last.used = 0;
  spilling_ = false;
  ReleaseCleared();
  return {};
}

Result<> MarkSpiller::SpillBatch(size_t side, uint32_t end) {
  struct Merged {
    uint32_t chunk = 0;
    BlockRef before;
    Bytes marks;
  };
  const WriteMarks::Epoch& last = marks_.epochs_[side];
  BlockFile& file = *blocks_->file();
  std::vector<Merged> batch;
  std::vector<ByteView> contents;
  for (uint32_t buffer = next_buffer_; buffer < end; ++buffer) {
    const uint32_t id = last.chunk_of[buffer] % marks_.chunks_.size();  // The standby wrote it.
    // In this order, which is the opposite of ClearChunk()'s.
    const BlockRef before = marks_.chunks_[id].spilled;
    if (marks_.chunks_[id].buffers[side] != buffer + 1) continue;
    Bytes marks = TRY(file.Read(before));
    for (size_t page = 0; page < WriteMarks::kChunkPages; ++page) {
      const WriteMarks::Mark mark = last.buffers[buffer][page];
      if (mark != 0) memcpy(&marks[page * sizeof mark], &mark, sizeof mark);
    }
    batch.push_back({id, before, std::move(marks)});
    contents.emplace_back(batch.back().marks);
  }
  const std::vector<BlockRef> written = TRY(file.Write(contents));
  for (size_t i = 0; i < batch.size(); ++i) {
    WriteMarks::Chunk& chunk = marks_.chunks_[batch[i].chunk];
    chunk.spilled.compare_exchange_strong(batch[i].before, written[i]);
    chunk.buffers[side] = 0;
    std::vector<uint32_t>& by_file = retained_[batch[i].chunk / kMaxFiles];
    by_file.resize(std::max<size_t>(by_file.size(), batch[i].chunk % kMaxFiles + 1));
    uint32_t& retained = by_file[batch[i].chunk % kMaxFiles];
    if (const uint32_t block = std::exchange(retained, written[i].number)) file.Release(block);
  }
  next_buffer_ = end;
  return {};
}

// Frees the blocks of files that have been cut or removed.
void MarkSpiller::ReleaseCleared() {
  for (uint32_t index = 0; index < retained_.size(); ++index) {
    for (uint32_t id = index * kMaxFiles; uint32_t & block : retained_[index]) {
      if (block != 0 && marks_.chunks_[id].spilled.load().number != block)
        blocks_->file()->Release(std::exchange(block, 0));
      ++id;
    }
  }
}

}  // namespace pgdiode
