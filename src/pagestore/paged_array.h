// Arrays that lie in a BlockFile, of which only a bounded part is in memory. All that share a BlockCache are
// for one thread at a time.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstring>

#include "pagestore/block_file.h"

namespace pgdiode {

// Reading an array returns no error. A block that cannot be read reads as zeros and ignores writes, and the
// cache remembers the failure. So call Check() before acting on what was read.
class BlockCache : public boost::intrusive_ref_counter<BlockCache, boost::thread_unsafe_counter> {
 public:
  using Ptr = boost::intrusive_ptr<BlockCache>;
  static constexpr size_t kCapacity = 8192;  // 32 MB, which are the tags of 128 GB of pages.

  // It keeps all blocks in memory until it has a file.
  static Ptr Make(size_t capacity = kCapacity) { return {new BlockCache(capacity)}; }
  void Attach(BlockFile file);
  // Attaches a file in that directory which has no name, and so does not outlive the process.
  Result<> AttachScratchFile(Disk& disk, const Path& directory);
  BlockFile* file() { return file_ ? &*file_ : nullptr; }

  bool failed() const { return failure_.has_value(); }
  // Returns, and forgets, the failure of a read since the last call.
  Result<> Check();
  // Changed blocks stay in memory while they cannot be written. This fails once they exceed the capacity.
  Result<> Trim();
  // Writes all changed blocks.
  Result<> Flush();
  // The others are read from the file again.
  void DropUnchanged();

 private:
  friend class PagedBytes;
  // A block of which no more is used stays in memory, and is encoded with its array.
  static constexpr size_t kInlineBytes = 128;

  struct Block : boost::intrusive_ref_counter<Block, boost::thread_unsafe_counter>,
                 boost::intrusive::list_base_hook<> {
    Block(BlockCache& owner, BlockRef retained, Bytes content)
        : cache(&owner), stored(retained), bytes(std::move(content)) {}
    Block(const Block&) = delete;
    Block& operator=(const Block&) = delete;
    ~Block();

    Ptr cache;
    BlockRef stored;  // Unless it has changed since, or is inline.
    Bytes bytes;      // Followed by zeros. Empty if it is only stored.
  };

  explicit BlockCache(size_t capacity) : capacity_(capacity) {}
  bool Load(Block& block) { return !block.stored || !block.bytes.empty() || ReadIn(block); }
  bool ReadIn(Block& block);
  void Admit(Block& block);
  void Evict(Block& block);
  Result<> Store(std::span<Block* const> blocks);

  const size_t capacity_;
  std::optional<BlockFile> file_;
  boost::intrusive::list<Block> cached_;  // The oldest first. Inline blocks are not among them.
  std::optional<Error> failure_;
};

// A copy shares the blocks until either changes them.
class PagedBytes {
 public:
  size_t size() const { return size_; }
  // New bytes are zeros.
  void Resize(size_t size);
  void Read(size_t offset, MutableBytes out) const;
  // It grows as needed. `cache` must always be the same.
  void Write(BlockCache& cache, size_t offset, ByteView bytes);

  // A block is stored, or else these bytes and then zeros. They last until the cache is next used.
  struct Place {
    BlockRef stored;
    ByteView bytes;
  };
  Place PlaceOf(size_t block) const;

  // Where its blocks are. The cache must have been flushed.
  void Encode(ByteWriter& out) const;
  static std::optional<PagedBytes> Parse(BlockCache& cache, ByteReader& in);

 private:
  using Block = BlockCache::Block;
  // That block's bytes, at least `size` of them, for this array alone. Null if it cannot be read.
  Bytes* Edit(BlockCache& cache, size_t index, size_t size);

  std::vector<boost::intrusive_ptr<Block>> blocks_;  // Null for zeros.
  size_t size_ = 0;
};

template <typename T>
class PagedArray {
 public:
  static constexpr size_t kPerBlock = BlockRef::kBytes / sizeof(T);

  PagedArray() = default;
  explicit PagedArray(PagedBytes bytes) : bytes_(std::move(bytes)) {}
  PagedArray(BlockCache& cache, std::span<const T> values) { Write(cache, 0, values); }

  size_t size() const { return bytes_.size() / sizeof(T); }
  bool empty() const { return size() == 0; }
  void Resize(size_t size) { bytes_.Resize(size * sizeof(T)); }

  T operator[](size_t index) const {
    T value{};
    bytes_.Read(index * sizeof(T), {reinterpret_cast<uint8_t*>(&value), sizeof value});
    return value;
  }
  std::vector<T> ToVector() const {
    std::vector<T> values(size());
    bytes_.Read(0, {reinterpret_cast<uint8_t*>(values.data()), values.size() * sizeof(T)});
    return values;
  }
  void Set(BlockCache& cache, size_t index, T value) { Write(cache, index, {&value, 1}); }
  void Write(BlockCache& cache, size_t index, std::span<const T> values) {
    bytes_.Write(cache, index * sizeof(T),
                 {reinterpret_cast<const uint8_t*>(values.data()), values.size_bytes()});
  }

  const PagedBytes& bytes() const { return bytes_; }

 private:
  PagedBytes bytes_;
};

// An empty file in that directory which has no name.
Result<std::shared_ptr<File>> OpenScratchFile(Disk& disk, const Path& directory);

}  // namespace pgdiode
