#pragma once

#include <deque>

#include "base/clock.h"
#include "link/wire/place.h"

namespace pgdiode {

// When each part of the log was sent, to within a fiftieth of its age, so memory grows only with the
// logarithm of the log's length. The runs are laid end to end in the order of sending, and an *offset* is a
// place in that line.
class SentLog {
 public:
  struct Piece {
    RunId run = 0;
    uint64_t start = 0;  // Positions.
    uint64_t stop = 0;
    uint64_t bytes = 0;  // In the spool.
    Instant first;       // When its start and its stop were sent.
    Instant last;
    uint64_t offset = 0;  // Of `start`. Add() fills it in.

    uint64_t end() const { return offset + (stop - start); }
  };

  // It remembers the newest `reach` bytes.
  explicit SentLog(uint64_t reach) : reach_(reach) {}

  void Add(Piece piece);

  // The offsets that it remembers.
  uint64_t begin() const;
  uint64_t end() const { return pieces_.empty() ? 0 : pieces_.back().end(); }
  // Where the log stood at `when`.
  uint64_t SentBy(Instant when) const;
  // These need an offset from begin() up to end().
  const Piece& PieceAt(uint64_t offset) const;
  Instant TimeOf(uint64_t offset) const;

  size_t size() const { return pieces_.size(); }

 private:
  void Coarsen();

  uint64_t reach_;
  std::deque<Piece> pieces_;
  uint64_t bytes_ = 0;
  size_t coarsen_at_ = 0;
};

}  // namespace pgdiode
