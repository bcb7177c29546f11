#include "pagestore/paged_array.h"

#include <mutex>

namespace pgdiode {
namespace {

constexpr size_t kBlockBytes = BlockRef::kBytes;
constexpr uint8_t kStored = 0xFF;  // In place of an inline block's length.

}  // namespace

Result<std::shared_ptr<File>> OpenScratchFile(Disk& disk, const Path& directory) {
  static std::mutex naming;
  const std::scoped_lock lock(naming);
  const Path path = directory / "pgdiode.scratch";
  TRY(disk.Remove(path));
  auto file = TRY(disk.Open(path, Disk::Mode::kWrite));
  TRY(disk.Remove(path));
  return file;
}

BlockCache::Block::~Block() {
  if (is_linked()) cache->Evict(*this);
  if (stored) cache->file()->Release(stored.number);
}

void BlockCache::Attach(BlockFile file) {
  CHECK(!file_);
  file_ = std::move(file);
}

Result<> BlockCache::AttachScratchFile(Disk& disk, const Path& directory) {
  Attach({TRY(OpenScratchFile(disk, directory)), "a scratch file"});
  return {};
}

Result<> BlockCache::Check() {
  std::optional<Error> failure = std::exchange(failure_, std::nullopt);
  return failure ? Fail(std::move(*failure)) : Result<>();
}

bool BlockCache::ReadIn(Block& block) {
  // Or a value that was derived from the zeros of a failed read could be written.
  if (failure_) return false;
  Result<Bytes> bytes = file()->Read(block.stored);
  if (!bytes) {
    failure_ = bytes.error();
    return false;
  }
  block.bytes = std::move(*bytes);
  Admit(block);
  return true;
}

void BlockCache::Admit(Block& block) {
  std::ignore = Trim();  // A full disk must not stop the checks.
  cached_.push_back(block);
}

void BlockCache::Evict(Block& block) {
  cached_.erase(cached_.iterator_to(block));
  block.bytes = Bytes();
}

Result<> BlockCache::Trim() {
  while (file_ && cached_.size() > capacity_) {
    std::vector<Block*> changed;
    for (size_t left = std::min(BlockFile::kBatch, cached_.size()); left > 0; --left) {
      if (Block& oldest = cached_.front(); oldest.stored) {
        Evict(oldest);
      } else {
        changed.push_back(&oldest);
        cached_.splice(cached_.end(), cached_, cached_.begin());
      }
    }
    TRY(Store(changed));
    for (Block* block : changed) Evict(*block);
  }
  return {};
}

Result<> BlockCache::Flush() {
  std::vector<Block*> changed;
  for (Block& block : cached_) {
    if (!block.stored) changed.push_back(&block);
    if (changed.size() == BlockFile::kBatch) TRY(Store(std::exchange(changed, {})));
  }
  return Store(changed);
}

void BlockCache::DropUnchanged() {
  for (auto next = cached_.begin(); next != cached_.end();) {
    if (Block& block = *next++; block.stored) Evict(block);
  }
}

Result<> BlockCache::Store(std::span<Block* const> blocks) {
  std::vector<ByteView> contents;
  contents.reserve(blocks.size());
  for (const Block* block : blocks) contents.emplace_back(block->bytes);
  const std::vector<BlockRef> refs = TRY(file()->Write(contents));
  for (size_t i = 0; i < refs.size(); ++i) blocks[i]->stored = refs[i];
  return {};
}

void PagedBytes::Resize(size_t size) {
  if (const size_t last = size / kBlockBytes; size < size_ && size % kBlockBytes != 0 && blocks_[last]) {
    Bytes* bytes = Edit(*blocks_[last]->cache, last, 0);
    if (bytes == nullptr) return;
    bytes->resize(std::min(bytes->size(), size % kBlockBytes));
  }
  blocks_.resize((size + kBlockBytes - 1) / kBlockBytes);
  size_ = size;
}

void PagedBytes::Read(size_t offset, MutableBytes out) const {
  CHECK(offset + out.size() <= size_);
  while (!out.empty()) {
    const size_t at = offset % kBlockBytes;
    const MutableBytes part = out.first(std::min(out.size(), kBlockBytes - at));
    Block* block = blocks_[offset / kBlockBytes].get();
    ByteView held = block != nullptr && block->cache->Load(*block) ? block->bytes : ByteView();
    held = held.subspan(std::min(at, held.size()));
    std::fill(std::copy_n(held.begin(), std::min(held.size(), part.size()), part.begin()), part.end(), 0);
    offset += part.size();
    out = out.subspan(part.size());
  }
}

void PagedBytes::Write(BlockCache& cache, size_t offset, ByteView bytes) {
  if (offset + bytes.size() > size_) Resize(offset + bytes.size());
  while (!bytes.empty()) {
    const size_t at = offset % kBlockBytes;
    const ByteView part = bytes.first(std::min(bytes.size(), kBlockBytes - at));
    if (Bytes* block = Edit(cache, offset / kBlockBytes, at + part.size()))
      std::ranges::copy(part, block->data() + at);
    offset += part.size();
    bytes = bytes.subspan(part.size());
  }
}

Bytes* PagedBytes::Edit(BlockCache& cache, size_t index, size_t size) {
  boost::intrusive_ptr<Block>& block = blocks_[index];
  CHECK(!block || block->cache == &cache);
  if (block && !cache.Load(*block)) return nullptr;
  if (!block || block->use_count() > 1) block = new Block(cache, {}, block ? block->bytes : Bytes());
  if (block->stored) cache.file()->Release(std::exchange(block->stored, {}).number);
  if (block->bytes.size() < size) block->bytes.resize(size > BlockCache::kInlineBytes ? kBlockBytes : size);
  if (!block->is_linked() && block->bytes.size() > BlockCache::kInlineBytes) cache.Admit(*block);
  return &block->bytes;
}

PagedBytes::Place PagedBytes::PlaceOf(size_t block) const {
  return blocks_.at(block) ? Place{blocks_[block]->stored, blocks_[block]->bytes} : Place{};
}

void PagedBytes::Encode(ByteWriter& out) const {
  out.U32(size_);
  for (size_t block = 0; block < blocks_.size(); ++block) {
    if (const Place place = PlaceOf(block); place.stored) {
      out.U8(kStored);
      out.U32(place.stored.number);
      out.U32(place.stored.crc);
    } else {
      CHECK(place.bytes.size() <= BlockCache::kInlineBytes);
      out.U8(place.bytes.size());
      out.Raw(place.bytes);
    }
  }
}

std::optional<PagedBytes> PagedBytes::Parse(BlockCache& cache, ByteReader& in) {
  PagedBytes array;
  array.size_ = in.U32();
  for (size_t at = 0; at < array.size_ && in.ok(); at += kBlockBytes) {
    if (const uint8_t length = in.U8(); length == kStored) {
      const BlockRef stored{in.U32(), in.U32()};
      if (!cache.file()->Retain(stored.number)) return std::nullopt;
      array.blocks_.emplace_back(new Block(cache, stored, {}));
    } else {
      if (length > std::min(BlockCache::kInlineBytes, array.size_ - at)) return std::nullopt;
      const ByteView bytes = in.Raw(length);
      array.blocks_.emplace_back(bytes.empty() ? nullptr
                                               : new Block(cache, {}, {bytes.begin(), bytes.end()}));
    }
  }
  return in.ok() ? std::optional(std::move(array)) : std::nullopt;
}

}  // namespace pgdiode
