// Turns one column of one row group into pages, in whichever encoding compresses best.
#pragma once

#include <zstd.h>

#include <string>
#include <vector>

#include "lake/parquet/format.h"

namespace pgdiode::parquet {

struct EncodedChunk {
  Encoding encoding = Encoding::kPlain;
  std::string pages;
  size_t dictionary_bytes = 0;  // Of the first page, if that is a dictionary.
  size_t plain_bytes = 0;       // Of all pages, uncompressed.
};

class ChunkEncoder {
 public:
  explicit ChunkEncoder(Type type) : type_(type) {}

  // The value must fit the type. It is copied.
  void Add(const Value& value);
  // What has been added takes about this much memory.
  size_t bytes() const { return plain_.size() + present_.size() + ends_.size() * sizeof(uint32_t); }

  // Both need at least one row. With `basic_encodings`, only PLAIN and RLE_DICTIONARY are tried.
  EncodedChunk Encode(ZSTD_CCtx* zstd, bool basic_encodings) const;
  std::string Statistics() const;  // In Thrift.

 private:
  // These count only values that are not NULL.
  std::string_view PlainValue(size_t index) const;
  std::vector<int64_t> Numbers() const;
  std::string Split() const;
  struct Dictionary;
  Dictionary BuildDictionary() const;

  Type type_;
  std::vector<uint8_t> present_;
  std::string plain_;           // The values in PLAIN, except that a bool has a byte.
  std::vector<uint32_t> ends_;  // Of each value in plain_.
};

}  // namespace pgdiode::parquet
