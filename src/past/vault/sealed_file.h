// Each file of a vault is a header, blocks that are sealed one by one, and a last block called the trailer.
// A block opens only at its own offset, in a file of its own name, in its own period.
#pragma once

#include "past/vault/period.h"

namespace pgdiode::vault {

// Of a `.snapshot` file. All other files have version 1. Version 3 has the layout of 2, but its tables may
// lack PD_ALL_VISIBLE, of which an earlier release would restore a primary with wrong index-only scans.
inline constexpr uint8_t kFormatVersion = 3;
inline constexpr uint32_t kFirstBlock = 49;  // The offset after the header.

enum class Compression : uint8_t { kNone, kZstd };

// After a failure, the file must be abandoned: a second write at one offset would reuse a nonce.
class SealedWriter {
 public:
  // Until Finish(), the file's name ends in `suffix`.
  static Result<SealedWriter> Create(const Period& period, const std::string& name,
                                     const char* suffix = kUnfinished);

  // Returns the block's offset.
  Result<uint32_t> Add(ByteView content, Compression compression = Compression::kZstd);
  // Makes the blocks so far durable, under the unfinished name.
  Result<> Sync();
  // Afterwards the whole file is durable under its own name.
  Result<> Finish(ByteView trailer);

  uint32_t size() const { return size_; }

 private:
  SealedWriter(const Period& period, const std::string& name, const char* suffix, const Secret& key)
      : store_(period.store()), path_(period.PathOf(name)), draft_(period.PathOf(name + suffix)), key_(key) {}

  Result<Bytes> Seal(ByteView content, Compression compression, bool trailer) const;
  Result<> Append(ByteView bytes);

  Store store_;
  Path path_;
  Path draft_;
  Secret key_;
  std::shared_ptr<File> file_;
  uint32_t size_ = 0;
  Sha256 sum_;
  bool name_synced_ = false;
};

// Whatever is missing, or is not as it was written, fails with kVaultDamaged. An error of the disk is
// kVaultUnreadable. Thread-safe.
class SealedReader {
 public:
  static Result<SealedReader> Open(const Period& period, const std::string& name, const char* suffix = "");

  struct Block {
    Bytes content;
    uint32_t next = 0;  // The offset after it.
  };
  Result<Block> Read(uint32_t offset) const { return Unseal(offset, false); }
  Result<Bytes> ReadTrailer() const;
  // Calls `visit` for each block but the trailer.
  Result<> ForEachBlock(const std::function<Result<>(const Block&)>& visit) const;

  uint8_t version() const { return version_; }
  uint64_t size() const { return size_; }
  File& file() const { return *file_; }
  tl::unexpected<Error> Malformed() const { return period_.Damaged(name_, "is malformed"); }

 private:
  SealedReader(Period period, std::string name, const Secret& key, std::shared_ptr<File> file, uint64_t size,
               uint8_t version)
      : period_(std::move(period)),
        name_(std::move(name)),
        key_(key),
        file_(std::move(file)),
        size_(size),
        version_(version) {}

  Result<uint32_t> ReadNumber(uint64_t offset) const;
  Result<Block> Unseal(uint32_t offset, bool trailer) const;

  Period period_;
  std::string name_;
  Secret key_;
  std::shared_ptr<File> file_;
  uint64_t size_;
  uint8_t version_;
};

}  // namespace pgdiode::vault
