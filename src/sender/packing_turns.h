#pragma once

#include "base/allowance.h"
#include "base/turnstile.h"

namespace pgdiode {

// Decides whose WAL is packed first when a sender is short of CPU. Left to the kernel, each log's thread
// would get an equal share, and the busiest log would pay for everybody's flood.
//
// Only a few frames are packed at once, which also bounds their working space. They stand in three lines, and
// each line has places of its own, so none can starve another.
struct PackingLines {
  // A holder that has lost its core must not leave other cores idle.
  static constexpr Duration kPatience = 25ms;

  explicit PackingLines(size_t places, Duration patience = kPatience)
      : quiet(places, patience), by_age(places, patience), backlog(places, patience) {}
  static PackingLines& OfProcess();

  Turnstile quiet;   // Frames within a log's allowance, as they come.
  Turnstile by_age;  // The oldest WAL first.
  // Logs that are far behind, as their frames come. By age, they would hold all others up until they were
  // done.
  Turnstile backlog;
};

// One log's place in those lines. For one thread at a time.
class PackingTurns {
 public:
  static constexpr double kAllQuietBytesPerSecond = 64e6;  // Each log's allowance is an equal part of it.
  static constexpr Duration kBacklogAge = 2s;              // With a burst, lag is then still under 3 s.

  // It may be taken on any thread.
  struct Turn {
    Turnstile* line = nullptr;  // Null if the frame is too small to be worth a wait.
    Instant since = Instant::max();

    auto Take(const auto& pack) const { return line ? line->Pass(pack, since) : pack(); }
  };

  explicit PackingTurns(PackingLines& lines = PackingLines::OfProcess()) : lines_(&lines) {}

  // The log's oldest uncut WAL was written at `since`. Until the first call, it counts as a backlog.
  void NoteOldest(Instant since, size_t historians, Instant now);
  // For a frame with so much WAL.
  Turn Next(size_t bytes);
  // Whether other threads should help this log. They are few, and are kept for those whose WAL is oldest.
  bool DeservesHelp() const;

 private:
  bool HasBacklog() const { return !live_ || now_ - since_ >= kBacklogAge; }

  PackingLines* lines_;
  bool live_ = false;
  Instant since_;
  Instant now_;
  double quiet_bytes_per_second_ = 0;
  Allowance quiet_{1s};
};

}  // namespace pgdiode
