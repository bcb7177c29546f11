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
// different strands, which lets a receiver take blends apart. A link that cannot carry every strand gets
// fewer, down to one that all taps share.
//
// Add() is thread-safe. The rest is for one thread at a time.
class Blender {
 public:
  // A small blend needs relatively more symbols: 2.4 times its size at 25, and 1.35 at 1,000. So after one,
  // its strand rests for up to this long.
  static constexpr Duration kLongestRest = 2s;
  static std::vector<Duration> TapAges();  // The youngest first.
  // The size of a blend that is on time, for a log of so many symbols a second.
  static double UsualSymbols(double symbols_per_second);

  // Only the newest `reach` bytes are blended, since a blend is useless to a receiver that has evicted a
  // part.
  Blender(Spool& spool, const FrameLimits& limits, uint64_t reach, Instant now);

  // In the order of sending.
  void Add(const SentLog::Piece& piece);

  // Moves the taps on to their ages, and blends nothing.
  void Skip(Instant now);

  Instant due();
  // Whether its blends have lately been late.
  bool Short(Instant now);
  // For how long the youngest tap has been due. That is for ever if, since the last call, log has left the
  // reach before that tap came to it.
  Duration Behind(Instant now);
  struct Blend {
    Recipe recipe;
    Bytes symbols;
    // Segments that a tap has now left, and when it had poured the last of all their frames.
    std::vector<std::pair<SegmentId, Instant>> passed;
  };
  // The next blend, if one is due, of as many `strands` as the link affords. It waits for the disk.
  std::optional<Blend> Next(Instant now, int strands);

 private:
  struct Tap {
    Duration age;
    int strand = 0;
    std::optional<uint64_t> offset;  // Of the next frame.
    std::optional<uint64_t> timed;   // The offset that `sent` is the time of.
    Instant sent;
    Instant due;
    Instant rests_until;
    Spool::Cursor cursor;
    SymbolRange poured;  // With no hole, from the start of a segment.
    Instant poured_at;
  };

  int StrandOf(const Tap& tap, int strands) const;
  void Pour(Tap& tap, uint64_t until, uint32_t room, Instant now, Blend& blend);
  void NotePoured(Tap& tap, const SymbolRange& place, Instant now, Blend& blend) const;
  std::optional<Frame> Read(Tap& tap, uint64_t until, uint64_t& after);

  Spool& spool_;
  const FrameLimits limits_;
  const Instant started_;
  Guarded<SentLog> sent_;
  std::vector<Tap> taps_;
  Instant sharing_until_;
  bool outrun_ = false;  // For Behind().
};

}  // namespace pgdiode
