#pragma once

#include "base/disk.h"
#include "pagestore/block_ref.h"

namespace pgdiode {

// A copy-on-write file of blocks, under one small root that is replaced atomically. No block is overwritten
// while it is retained, or while a root that may be on the disk can lead to it. For one thread at a time.
class BlockFile {
 public:
  static constexpr size_t kMaxRootBytes = 4000;
  // How many blocks to write and sync together. Scattered, they take a disk of 3,000 IOPS 85 ms.
  static constexpr size_t kBatch = 256;

  // For an empty file. `path` is for messages.
  BlockFile(std::shared_ptr<File> file, Path path) : file_(std::move(file)), path_(std::move(path)) {}
  // Call it first on any other, and then retain each block that the root leads to. Fails with kDamaged if
  // neither copy of the root is whole.
  Result<Bytes> ReadRoot();
  // Afterwards, even after a power cut, the file has this root; after a failure, this or an earlier one. All
  // blocks that it leads to must be retained during the call.
  Result<> Commit(ByteView root);

  // After a Commit(): whether `other` has that root too, as it must if it is the same file.
  Result<bool> SharesRootWith(File& other);
  // Copies all blocks into that empty file and syncs it. If that succeeds, it is used from then on.
  Result<> MoveTo(std::shared_ptr<File> other);

  // Stores each, padded with zeros, and syncs. The caller must release them.
  Result<std::vector<BlockRef>> Write(std::span<const ByteView> blocks);
  // Fails with kDamaged if the block fails its checksum, or stays unreadable.
  Result<Bytes> Read(BlockRef block);

  // False if the file has no such block.
  bool Retain(uint32_t number);
  // A root on the disk can lead to the blocks that are now in use. None is reused before the next Commit().
  void ProtectUsedBlocks();
  void Release(uint32_t number);

 private:
  static constexpr uint32_t kRoots = 2;
  struct Slot {
    uint32_t users = 0;
    bool committed = false;  // A root that may be on the disk can lead to it.
  };

  uint32_t Allocate();

  std::shared_ptr<File> file_;
  Path path_;
  std::vector<Slot> slots_{kRoots};
  uint32_t first_free_ = kRoots;  // No earlier block is free.
  uint64_t sequence_ = 0;         // Of the newest root that may be on the disk.
  uint32_t sound_root_ = 1;       // This copy is not overwritten until the other has been synced.
  uint32_t unreadable_ = 0;       // The block whose read failed last, and how often in a row.
  int failed_reads_ = 0;
};

}  // namespace pgdiode
