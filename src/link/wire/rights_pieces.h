// A report of rights crosses in pieces, each in the notes of one WAL frame. docs/internals/wire-format.md has
// the layout.
#pragma once

#include <deque>
#include <optional>

#include "base/bytes.h"
#include "pgformat/rights.h"

namespace pgdiode {

// Less than an inventory may take, and no frame carries both.
inline constexpr size_t kMaxRightsPiece = 16'000;

std::deque<Bytes> CutIntoPieces(const RightsReport& report);

// All the pieces, each sized, and the reverse.
Bytes JoinPieces(const RightsReport& report);
std::optional<RightsReport> ParseJoinedPieces(ByteView bytes);

// Puts reports together again. One that lacks a piece is dropped.
class RightsAssembler {
 public:
  // Returns a report with its last piece.
  std::optional<RightsReport> Add(ByteView piece);

 private:
  Bytes packed_;
};

}  // namespace pgdiode
