#pragma once

#include <vector>

#include "base/intervals.h"
#include "link/wire/copy_basis.h"

namespace pgdiode {

// What the frames of a run say about it.
struct RunFacts {
  bool is_copy = false;
  uint64_t system_id = 0;
  WallTime time;           // The latest in any frame.
  Lsn log_start = 0;       // For a copy: the first WAL that it needs.
  uint64_t copy_size = 0;  // For a copy, once its last frame is here.
  CopyBasis basis;

  bool is_patch() const { return basis.since != 0; }
  static RunFacts Of(const FrameHeader& header);
  void Merge(const RunFacts& other);
  void Write(ByteWriter& out) const;
  static RunFacts Read(ByteReader& in);
};

// When a sender last sent and last repaired a segment, by its spool clock. Zero means never.
struct Stamps {
  Duration sent{};
  Duration repaired{};
};

// Frames that follow one another with no hole.
struct Stretch {
  uint32_t first = 0;  // Symbols.
  uint32_t end = 0;
  uint64_t start = 0;  // Positions.
  uint64_t stop = 0;
};

// Which frames a segment file holds. It is a cache of what a scan of the file would find.
struct SegmentIndex {
  uint32_t symbol_size = 0;
  RunFacts facts;
  Stamps stamps;
  std::vector<Stretch> stretches;  // In order.

  void Add(const FrameHeader& header);
  bool Holds(uint32_t first, uint32_t end) const;
  bool Overlaps(uint32_t first, uint32_t end) const;
  Intervals Symbols() const;
  uint64_t stop() const { return stretches.empty() ? 0 : stretches.back().stop; }

  // Leaves out the stretches that do not fit in a file's header. A scan finds those.
  Bytes Encode() const;
  static std::optional<SegmentIndex> Parse(ByteView bytes);
};

}  // namespace pgdiode
