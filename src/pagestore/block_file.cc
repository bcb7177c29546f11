#include "pagestore/block_file.h"

#include "link/spool/state_file.h"
#include "pagestore/control_file.h"

namespace pgdiode {
namespace {

constexpr uint8_t kVersion = 2;  // A head of version 1 has no Manifest::Head::map_only_after.
constexpr int kMaxFailedReads = 5;

}  // namespace

Result<Bytes> BlockFile::ReadRoot() {
  slots_.resize(std::clamp<uint64_t>(TRY(file_->Size()) / BlockRef::kBytes, kRoots, INT32_MAX));
  std::optional<Bytes> root;
  for (uint32_t copy = 0; copy < kRoots; ++copy) {
    Bytes block(BlockRef::kBytes);
    TRY(file_->Read(copy * BlockRef::kBytes, block));
    const std::optional<ByteView> record = TRY(UnwrapRecord(block, path_));
    if (!record) continue;
    ByteReader in(*record);
    if (const uint8_t version = in.U8(); version > kVersion) {
      return Fail(fmt::format("{} is a page map of version {}, and this release reads version {}",
                              path_.string(), version, kVersion),
                  "run the release that wrote it, or a later one");
    }
    if (const uint64_t sequence = in.U64(); sequence > sequence_) {
      sequence_ = sequence;
      sound_root_ = copy;
      root.emplace(in.rest().begin(), in.rest().end());
    }
  }
  if (!root) return FailDamaged(path_.filename().string() + " is damaged, so nothing can be checked");
  // A process that was killed may have left this root unsynced, and the blocks of the last are now free.
  TRY(file_->Sync());
  return std::move(*root);
}

Result<> BlockFile::Commit(ByteView root) {
  CHECK(root.size() <= kMaxRootBytes);
  Bytes content;
  ByteWriter out(content);
  out.U8(kVersion);
  out.U64(++sequence_);
  out.Raw(root);
  Bytes block = WrapRecord(content);
  block.resize(BlockRef::kBytes);

  ProtectUsedBlocks();
  for (uint32_t written = 0; written < kRoots; ++written, sound_root_ ^= 1) {
    TRY(file_->Write((sound_root_ ^ 1) * BlockRef::kBytes, block));
    TRY(file_->Sync());
  }
  for (Slot& slot : slots_) slot.committed = slot.users > 0;
  first_free_ = kRoots;
  return {};
}

Result<bool> BlockFile::SharesRootWith(File& other) {
  Bytes ours(BlockRef::kBytes);
  Bytes theirs(BlockRef::kBytes);
  TRY(file_->Read(0, ours));
  TRY(other.Read(0, theirs));
  return ours == theirs;
}

Result<> BlockFile::MoveTo(std::shared_ptr<File> other) {
  const uint64_t size = TRY(file_->Size());
  Bytes batch;
  for (uint64_t at = 0; at < size; at += batch.size()) {
    batch.resize(std::min<uint64_t>(kBatch * BlockRef::kBytes, size - at));
    TRY(file_->Read(at, batch));
    TRY(other->Write(at, batch));
  }
  TRY(other->Sync());
  file_ = std::move(other);
  return {};
}

uint32_t BlockFile::Allocate() {
  while (first_free_ < slots_.size() && (slots_[first_free_].users > 0 || slots_[first_free_].committed))
    ++first_free_;
  if (first_free_ == slots_.size()) slots_.emplace_back();
  slots_[first_free_].users = 1;
  return first_free_++;
}

Result<std::vector<BlockRef>> BlockFile::Write(std::span<const ByteView> blocks) {
  std::vector<BlockRef> refs;
  const Result<> written = [&]() -> Result<> {
    for (const ByteView bytes : blocks) {
      std::array<uint8_t, BlockRef::kBytes> block{};
      CHECK(bytes.size() <= block.size());
      std::ranges::copy(bytes, block.begin());
      refs.push_back({Allocate(), Crc32c(block)});
      TRY(file_->Write(refs.back().number * BlockRef::kBytes, block));
    }
    return blocks.empty() ? Result<>() : file_->Sync();
  }();
  if (written) return refs;
  for (const BlockRef& ref : refs) Release(ref.number);
  return Fail(written.error());
}

Result<Bytes> BlockFile::Read(BlockRef block) {
  Bytes bytes(BlockRef::kBytes);
  if (!block) return bytes;
  if (const Result<> read = file_->Read(block.number * BlockRef::kBytes, bytes); !read) {
    if (std::exchange(unreadable_, block.number) != block.number) failed_reads_ = 0;
    return ++failed_reads_ < kMaxFailedReads ? Fail(read.error()) : FailDamaged(read.error().message);
  }
  if (unreadable_ == block.number) unreadable_ = 0;
  if (Crc32c(bytes) == block.crc) return bytes;
  return FailDamaged(
      fmt::format("{} fails its checksum at block {}", path_.filename().string(), block.number));
}

bool BlockFile::Retain(uint32_t number) {
  if (number < kRoots || number >= slots_.size()) return false;
  ++slots_[number].users;
  return true;
}

void BlockFile::ProtectUsedBlocks() {
  for (Slot& slot : slots_) slot.committed |= slot.users > 0;
}

void BlockFile::Release(uint32_t number) {
  CHECK(slots_.at(number).users > 0);
  --slots_[number].users;
  if (slots_[number].users == 0 && !slots_[number].committed) first_free_ = std::min(first_free_, number);
}

}  // namespace pgdiode
