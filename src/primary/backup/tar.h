// Reads a tar archive as it streams, with libarchive.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/result.h"

struct archive;

namespace pgdiode {

struct TarEntry {
  enum class Kind { kFile, kDirectory, kOther /* A link or a device, say. */ };

  std::string path;  // As read, it has no "./" before it and no "/" after.
  Kind kind = Kind::kFile;
  int64_t size = 0;
};

class TarReader {
 public:
  // Gives the next piece, valid until the next call, or an empty one at the end.
  using Source = std::function<Result<ByteView>()>;

  explicit TarReader(Source source);
  TarReader(const TarReader&) = delete;
  ~TarReader();

  // Skips what is left of the current entry. After the last, it reads the source to its end.
  Result<std::optional<TarEntry>> Next();
  // The next piece of the current entry, valid until the next call, or an empty one at its end.
  Result<ByteView> Read();

 private:
  Result<ByteView> Pull();
  tl::unexpected<Error> Failure() const;

  Source source_;
  archive* archive_;
  bool opened_ = false;
  bool source_ended_ = false;
  std::optional<Error> source_error_;
  int64_t offset_ = 0;  // In the current entry.
};

}  // namespace pgdiode
