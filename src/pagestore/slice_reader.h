#pragma once

#include <memory>

#include "base/disk.h"
#include "pagestore/comparison.h"

namespace pgdiode {

// Reads a standby's files, which it may be writing.
class SliceReader {
 public:
  enum class From {
    kCache,
    kDisk,  // Where the file system allows it. The cache neither hides rot nor loses readers' pages.
  };

  explicit SliceReader(Path pgdata) : pgdata_(std::move(pgdata)) {}

  // The result lasts until the next call, and as long as `path`. A disk that cannot give it fails with
  // kDamaged.
  Result<Slice> Read(std::string_view path, uint32_t first_page, From from);
  // The bytes of the last slice.
  MutableBytes buffer() { return buffer_->bytes; }

 private:
  struct alignas(4096) Buffer {
    std::array<uint8_t, Slice::kBytes> bytes;
  };

  const Path pgdata_;
  const std::unique_ptr<Buffer> buffer_ = std::make_unique<Buffer>();
};

}  // namespace pgdiode
