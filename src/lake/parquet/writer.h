#pragma once

#include <span>

#include "base/disk.h"
#include "base/owned.h"
#include "lake/parquet/chunk_encoder.h"

namespace pgdiode::parquet {

struct WriterOptions {
  // A scan reads or skips whole row groups. Groups of 4,096 rows take 2 to 22% more space.
  size_t group_rows = 16'384;
  // Leaves out the two encodings that some readers lack or misread, such as fastparquet. It is off because
  // slow readings then take up to four times the space. See journal/history-in-parquet.md.
  bool basic_encodings = false;
};

// Writes a Parquet file from front to back. It holds one row group and the footer in memory.
// With one version of zstd, the same rows give the same bytes. After a failure, throw it away.
class Writer {
 public:
  // A row group ends early once its values take this much.
  static constexpr size_t kGroupBytes = 16 << 20;

  // `file` must be empty. It, and the names of the fields, must outlive the writer.
  Writer(File& file, std::vector<Field> fields, WriterOptions options = {});

  // Takes a value for each field, which must fit its type. Fails if one has over kMaxValueBytes.
  Result<> AddRow(std::span<const Value> row);
  // Writes the rest, and does not sync it.
  Result<> Finish();

 private:
  void BeginGroup();
  Result<> WriteGroup();
  Result<> Append(std::string_view bytes);

  File& file_;
  const std::vector<Field> fields_;
  const WriterOptions options_;
  Owned<ZSTD_CCtx, ZSTD_freeCCtx> zstd_{ZSTD_createCCtx()};
  std::vector<ChunkEncoder> chunks_;
  size_t group_rows_ = 0;
  uint64_t end_ = kMagic.size();
  uint64_t rows_ = 0;
  size_t groups_ = 0;
  std::string group_entries_;  // For the footer.
};

}  // namespace pgdiode::parquet
