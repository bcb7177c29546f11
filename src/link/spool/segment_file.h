// A segment file is a header that caches its index, then each symbol at its own offset, with holes where
// symbols are missing. docs/internals/spool-format.md has the layout.
#pragma once

#include <functional>

#include "base/disk.h"
#include "link/spool/segment_index.h"

namespace pgdiode {

constexpr uint64_t kSegmentHeaderSize = 4096;

std::string SegmentFileName(const SegmentId& id);
std::optional<SegmentId> ParseSegmentFileName(const std::string& name);

inline uint64_t SymbolOffset(uint32_t symbol, uint32_t symbol_size) {
  return kSegmentHeaderSize + uint64_t{symbol} * symbol_size;
}

// Opens a segment file, and makes its directory again if somebody has removed that. Fails if the directory's
// parent is missing too, since that may be on a disk that is no longer mounted.
Result<std::shared_ptr<File>> OpenToWrite(Disk& disk, const Path& path);

// Returns nullopt if the header is missing or damaged.
Result<std::optional<SegmentIndex>> ReadSegmentIndex(File& file, const Path& path);
Result<> WriteSegmentIndex(File& file, const SegmentIndex& index);

// `symbols` holds the bytes of `range`. Returns the frame at their start, if it is whole and its header names
// that place.
std::optional<Frame> FrameAt(const SymbolRange& range, ByteView symbols);

// Checks that `symbols`, the bytes of `range`, are whole frames from end to end, and zeroes their padding,
// which no checksum covers.
[[nodiscard]] bool CleanFrames(const SymbolRange& range, MutableBytes symbols);

// Finds the frames outside `known`, which is an index of the file that may lack some, or be empty. Only their
// checksums are checked. The search goes on inside a frame that `take` turns down.
using FrameVisitor = std::function<bool(const Frame&)>;
Result<> FindFrames(File& file, const SegmentId& id, const SegmentIndex& known, const FrameVisitor& take);
// As FindFrames(), but returns the headers of the frames whose signatures `verifier` accepts.
Result<std::vector<FrameHeader>> ScanSegment(File& file, const SegmentId& id, const SegmentIndex& known,
                                             const Verifier& verifier);

}  // namespace pgdiode
