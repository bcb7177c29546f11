#pragma once

#include "link/spool/spool.h"

namespace pgdiode {

// How large frames and segments may be. The link's loss budget and the spool's quota decide.
struct FrameLimits {
  uint32_t symbol_size = kMaxSymbolSize;
  uint32_t target_symbols = 64;
  uint32_t max_symbols = 100;
  uint32_t segment_symbols = kMaxSegmentSymbols;
  size_t log_content = kMaxFrameContent;   // The most that TargetContent() gives.
  size_t copy_content = kMaxFrameContent;  // In a base copy's frame, which gathers in memory.
  Effort effort = Effort::kQuick;
};

// Makes the frames of one run: sizes them, gives each its place, and signs it.
class RunWriter {
 public:
  RunWriter(RunId run, const FrameLimits& limits, Signer signer)
      : limits_(limits), signer_(std::move(signer)), next_{{run, 0}, 0, 0, limits.symbol_size} {}

  // How much content should fill a frame, to judge by the last ones.
  size_t TargetContent() const;

  // False if it would make too large a frame. TargetContent() is then smaller than its content.
  [[nodiscard]] bool Fits(const FrameBody& body);
  // Fills in the header's place.
  Frame Sign(FrameHeader header, const FrameBody& body);

  Effort effort() const { return limits_.effort; }
  RunId run() const { return next_.segment.run; }

 private:
  FrameLimits limits_;
  Signer signer_;
  SymbolRange next_;
  double ratio_ = 1;  // Of content to its compressed size.
};

}  // namespace pgdiode
