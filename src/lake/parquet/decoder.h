// Decodes what Writer writes, and refuses all other Parquet. The bytes are untrusted.
//
// It is made to run inside PostgreSQL: it does no I/O, throws nothing, has no state of its own, and none of
// its objects has a destructor. So Memory::allocate may leave by longjmp. Other code can use FileReader.
#pragma once

#include <zstd.h>

#include <span>

#include "lake/parquet/format.h"

namespace pgdiode::parquet {

// The decoder frees nothing. The caller frees all that `allocate` gave, once it has done with the results.
struct Memory {
  // Gives aligned memory, as MemoryContextAlloc does. If it gives null, the decoding fails.
  void* (*allocate)(void* context, size_t bytes);
  void* context;
};

// One column of one row group.
struct Chunk {
  uint64_t offset = 0;
  uint64_t bytes = 0;
  uint32_t crc = 0;
  uint32_t rows = 0;
  uint32_t nulls = 0;
  // The least and the greatest value, if they are known. Bytes compare as memcmp has it, in no collation.
  Value min;
  Value max;

  // False only if no value of the chunk is from `low` to `high`, both included.
  bool MayHold(int64_t low, int64_t high) const {
    return nulls < rows && (!min.present || (min.number <= high && low <= max.number));
  }
  bool MayHold(std::string_view low, std::string_view high) const {
    return nulls < rows && (!min.present || (min.bytes <= high && low <= max.bytes));
  }
};

struct Footer {
  std::span<Field> fields;
  std::span<Chunk> chunks;  // By row group, and then by field.
  size_t groups = 0;
  uint64_t rows = 0;
  uint32_t crc = 0;  // The footer has each chunk's CRC, so this stands for the whole file.

  std::span<const Chunk> Group(size_t group) const {
    return chunks.subspan(group * fields.size(), fields.size());
  }
};

// A chunk's values, by row.
struct Column {
  std::span<uint8_t> present;
  std::span<int64_t> numbers;           // If IsNumber(). 0 for NULL.
  std::span<std::string_view> strings;  // Otherwise.

  Value operator[](size_t row) const {
    if (!present[row]) return {};
    return numbers.empty() ? Value::Of(strings[row]) : Value::Of(numbers[row]);
  }
};

constexpr size_t kEndBytes = 8;

// Given a file's last kEndBytes, says how many of its last bytes DecodeFooter() needs. 0 if it is damaged.
size_t TailBytes(std::string_view end, uint64_t file_bytes);
// The footer points into `tail`. Its chunks all lie within the file.
[[nodiscard]] bool DecodeFooter(std::string_view tail, uint64_t file_bytes, Memory memory, Footer& footer);
// `bytes` are those that `chunk` names. The column does not point into them. `zstd` may be used for any
// number of calls, and no allocation happens while it is at work.
[[nodiscard]] bool DecodeChunk(std::string_view bytes, const Chunk& chunk, Type type, ZSTD_DCtx* zstd,
                               Memory memory, Column& column);

}  // namespace pgdiode::parquet
