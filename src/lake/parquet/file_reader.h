// The decoder, for code that runs outside PostgreSQL.
#pragma once

#include <memory_resource>

#include "base/disk.h"
#include "base/owned.h"
#include "lake/parquet/decoder.h"

namespace pgdiode::parquet {

inline constexpr const char* kDamaged = "damaged Parquet";  // An Error::code.

// Memory for the decoder, which is freed as a whole.
class Arena {
 public:
  Memory memory() const;
  // The memory that it gives is not initialised.
  std::span<char> Allocate(size_t bytes) const { return {static_cast<char*>(pool_->allocate(bytes)), bytes}; }

 private:
  std::unique_ptr<std::pmr::monotonic_buffer_resource> pool_ =
      std::make_unique<std::pmr::monotonic_buffer_resource>();
};

// Reads a file that Writer wrote. It holds the footer and one row group in memory.
class FileReader {
 public:
  static Result<FileReader> Open(Disk& disk, const Path& path);

  const Footer& footer() const { return footer_; }
  // Gives a column for each field. They are valid until the next call.
  Result<std::vector<Column>> ReadGroup(size_t group);

 private:
  FileReader() = default;
  Result<std::string_view> Read(uint64_t offset, size_t bytes, const Arena& arena) const;
  tl::unexpected<Error> Damaged(std::string_view part) const;

  Path path_;
  std::shared_ptr<File> file_;
  Owned<ZSTD_DCtx, ZSTD_freeDCtx> zstd_{ZSTD_createDCtx()};
  Arena footer_arena_;
  Arena group_arena_;
  Footer footer_;
};

}  // namespace pgdiode::parquet
