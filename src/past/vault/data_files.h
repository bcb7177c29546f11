// Data files hold the blocks of snapshots: lists, groups of pages, and the frames of signed copies.
#pragma once

#include "past/vault/recent.h"
#include "past/vault/snapshot_format.h"

namespace pgdiode::vault {

// Writes blocks to as many data files as they need. After a failure, drop it.
class DataWriter {
 public:
  static constexpr size_t kFileBytes = 256 << 20;

  DataWriter(Period period, size_t file_bytes, bool signed_copy)
      : period_(std::move(period)), file_bytes_(file_bytes), signed_copy_(signed_copy) {}

  // `items` is the number of pages in the block, or 1 for a list.
  Result<BlockAddress> Add(ByteView content, uint32_t items, Compression compression = Compression::kZstd);
  // Makes all blocks so far durable and readable.
  Result<> FinishFile();

  // In order, each with its items.
  const std::vector<std::pair<DataId, uint32_t>>& files() const { return files_; }

 private:
  Period period_;
  size_t file_bytes_;
  bool signed_copy_;
  std::optional<SealedWriter> file_;
  std::vector<std::pair<DataId, uint32_t>> files_;
};

// Whether the file says that a snapshot of the standby wrote it. If so, no signed copy needs it.
bool IsOfStandby(const Period& period, DataId id);

// Thread-safe. It caches up to about 35 MB.
class DataReader {
 public:
  explicit DataReader(Period period) : period_(std::move(period)) {}

  Result<std::shared_ptr<const PieceList>> Pieces(const SnapshotFile& file);
  // Empty beyond the file's last piece.
  Result<std::shared_ptr<const PageList>> Pages(const SnapshotFile& file, uint64_t piece);
  // Fails unless the file has all those bytes.
  Result<> Read(const std::string& path, const SnapshotFile& file, uint64_t offset, MutableBytes out);

 private:
  // Reads a block, and calls `parse`, which returns a std::optional<Value>.
  template <typename Value, typename Parse>
  Result<std::shared_ptr<const Value>> Load(Recent<BlockAddress, Value>& cache, const BlockAddress& address,
                                            Parse parse);
  Result<> ReadPage(PageAddress address, MutableBytes out);

  const Period period_;
  Recent<DataId, SealedReader> files_{64};
  Recent<BlockAddress, PieceList> pieces_{64};
  Recent<BlockAddress, PageList> lists_{256};
  Recent<BlockAddress, SealedReader::Block> groups_{128};
  Recent<BlockAddress, SealedReader::Block> frames_{16};
};

}  // namespace pgdiode::vault
