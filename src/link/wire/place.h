// The names of symbols. A name never has two contents, because a run's identity is random and is used once.
#pragma once

#include <fmt/core.h>

#include <compare>
#include <cstdint>
#include <string>

#include "base/bytes.h"

namespace pgdiode {

using RunId = uint64_t;  // Zero means none.

inline std::string FormatRun(RunId run) { return fmt::format("{:016x}", run); }

// A segment of 1,408-byte symbols holds about 16 MiB.
constexpr uint32_t kMaxSegmentSymbols = 12000;
constexpr uint32_t kMinSymbolSize = 640;
constexpr uint32_t kMaxSymbolSize = 1408;

struct SegmentId {
  RunId run = 0;
  uint32_t number = 0;

  auto operator<=>(const SegmentId&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
};

// Consecutive symbols of one segment. Ranges on the wire begin and end where frames do.
struct SymbolRange {
  SegmentId segment;
  uint32_t first = 0;
  uint32_t count = 0;
  uint32_t symbol_size = 0;  // The same for a whole run.

  uint32_t end() const { return first + count; }
  size_t bytes() const { return size_t{count} * symbol_size; }
  SymbolRange Part(uint32_t from, uint32_t to) const { return {segment, from, to - from, symbol_size}; }
  bool Valid() const {
    return segment.run != 0 && count > 0 && end() <= kMaxSegmentSymbols && symbol_size >= kMinSymbolSize &&
           symbol_size <= kMaxSymbolSize;
  }

  void Write(ByteWriter& out) const {
    out.U64(segment.run);
    out.U32(segment.number);
    out.U16(first);
    out.U16(count);
    out.U16(symbol_size);
  }
  static SymbolRange Read(ByteReader& in) { return {{in.U64(), in.U32()}, in.U16(), in.U16(), in.U16()}; }

  auto operator<=>(const SymbolRange&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
};

}  // namespace pgdiode
