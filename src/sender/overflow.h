#pragma once

#include <deque>

#include "base/disk.h"

namespace pgdiode {

// A queue of bytes on disk, for what is too much to keep in memory. Its file has no name, so it goes when the
// queue is empty or the process ends.
class Overflow {
 public:
  // Error::code of every failure, after which the queue is of no use.
  static constexpr const char* kFailed = "overflow";

  // The file has that `path` for a moment.
  Overflow(Disk& disk, Path path) : disk_(&disk), path_(std::move(path)) {}

  Result<> Push(ByteView bytes);
  // What one Push() gave. Fails if the disk has changed it.
  Result<Bytes> Pop();
  bool empty() const { return pieces_.empty(); }

 private:
  struct Piece {
    uint64_t offset = 0;
    size_t size = 0;
    uint32_t crc = 0;
  };

  Result<> Write(const Piece& piece, ByteView bytes);

  Disk* disk_;
  Path path_;
  std::shared_ptr<File> file_;
  std::deque<Piece> pieces_;
};

}  // namespace pgdiode
