// WAL without a database: the records of a sample over and over, with the links, CRCs and page headers that
// each new position calls for. Frames are packed one by one, so the repetition does not make them smaller.
#pragma once

#include "base/disk.h"
#include "pgformat/headers.h"

namespace pgdiode::headroom {

// Whole records, each with its padding, one after another.
struct Sample {
  // The sound records of the WAL segments in `directory`, up to about a gigabyte.
  static Result<Sample> Read(const Path& directory);
  // Records that no packing can shrink.
  static Sample Noise(uint64_t seed);

  Bytes records;
};

class EndlessWal {
 public:
  static constexpr WalLayout kLayout{.system_id = 7001};
  static constexpr Lsn kBegin = kLayout.segment_bytes;

  // The sample must outlive it.
  explicit EndlessWal(const Sample& sample) : records_(sample.records) {}

  // The next `size` bytes, valid until the next call.
  ByteView Next(size_t size);
  Lsn position() const { return position_; }

 private:
  void WriteRecord();
  void BeginPage(size_t remaining);
  Lsn end() const { return position_ + written_.size() - taken_; }

  ByteView records_;
  ByteView rest_;  // Of this lap.
  Lsn position_ = kBegin;
  Lsn previous_ = 0;
  Bytes record_;
  Bytes written_;
  size_t taken_ = 0;  // Of `written_`.
};

}  // namespace pgdiode::headroom
