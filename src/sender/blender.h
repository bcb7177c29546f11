#pragma once

#include "base/thread.h"
#include "link/spool/run_writer.h"
#include "link/wire/recipe.h"
#include "sender/sent_log.h"

namespace pgdiode {

// Repeats the log at every age from a second to some days, for the bandwidth of three repeats.
//
// A *tap* follows the log at a fixed age, and each tap is less than twice as old as the last. So an outage is
// covered in less time than it lasted. The taps of one *strand* are XORed into one blend. Neighbours are in
// different strands, which lets a receiver take blends apart. If the link cannot carry every strand, they
// share one blend.
//
// Add() is thread-safe. The rest is for one thread at a time.
class Blender {
 public:
  static constexpr int kStrands = 3;  // And one more for log that is over a day old.
  // A small blend needs relatively more symbols: 2.4 times its size at 25, and 1.35 at 1,000. So after one,
  // its strand rests for up to this long.
  static constexpr Duration kLongestRest = 2s;
  static std::vector<Duration> TapAges();  // The youngest first.

  // Only the newest `reach` bytes are blended, since a blend is useless to a receiver that has evicted a
  // part.
  Blender(Spool& spool, const FrameLimits& limits, uint64_t reach, Instant now);

  // In the order of sending.
  void Add(const SentLog::Piece& piece);

  // Moves the taps on to their ages, and blends nothing.
  void Skip(Instant now);

  Instant due();
  // Whether the strands have lately had to share, or are about to.
  bool Short(Instant now);
  struct Blend {
    Recipe recipe;
    Bytes symbols;
    // Segments that a tap has now left, and when it had poured the last of all their frames.
    std::vector<std::pair<SegmentId, Instant>> passed;
  };
  // The next blend, if one is due. It waits for the disk. While `thrifty`, strands that share go on sharing.
  std::optional<Blend> Next(Instant now, bool thrifty);

 private:
  struct Tap {
    Duration age;
    int strand = 0;
    std::optional<uint64_t> offset;  // Of the next frame.
    Instant due;
    Spool::Cursor cursor;
    SymbolRange poured;  // With no hole, from the start of a segment.
    Instant poured_at;
  };

  void Pour(Tap& tap, uint64_t until, uint32_t room, Instant now, Blend& blend);
  void NotePoured(Tap& tap, const SymbolRange& place, Instant now, Blend& blend) const;
  std::optional<Frame> Read(Tap& tap, uint64_t until, uint64_t& after);

  Spool& spool_;
  const FrameLimits limits_;
  const Instant started_;
  Guarded<SentLog> sent_;
  std::vector<Tap> taps_;
  Instant sharing_until_;
  std::array<Instant, 4> rests_until_{};  // For each strand.
};

}  // namespace pgdiode
