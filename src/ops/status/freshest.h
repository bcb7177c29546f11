// Which mirrors a balancer may fall back to while none is live: the freshest of those that answer it.
//
// Only the balancer knows which those are, since a mirror that is cut off cannot tell whether the others have
// gone on or died. So each mirror answers its check with a mark of how far it has got, the balancer passes
// the latest marks on with every check, and the mirror compares itself with them. It keeps no state.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/text/json.h"
#include "pgformat/lsn.h"

namespace pgdiode {

struct FreshnessMark {
  uint32_t historian = 0;  // A hash of its name.
  Lsn replayed = 0;
  int64_t data_from_ms = 0;  // The plant's clock at the last commit, or 0 if that is unknown or repeats.
  int64_t lag_ms = kUnknownLag;
  uint32_t run = 0;  // A hash of the one that its WAL came from, or 0.

  static constexpr int64_t kUnknownLag = 999'999'999'999;

  static FreshnessMark Of(const Json& status);
  // One word: the five fields in decimal, with dots between them.
  std::string Text() const;
};

// A mirror whose last commit is within this of the freshest one's is as good. The plant commits every second.
inline constexpr Duration kAsFresh = 2s;
// A mirror whose last answer is older than this no longer counts.
inline constexpr Duration kAnswerLife = 2s;

// A clock that was set back gives its times twice, so until it has passed them they say nothing of freshness.
class ClockRepeats {
 public:
  // Takes the times of commits, in the order of the log.
  // While they repeat, returns how long ago the last one came, which no clock of the plant's can falsify.
  std::optional<Duration> Note(WallTime commit, Instant now);

 private:
  std::pair<WallTime, Instant> last_;
  WallTime latest_;
  WallTime repeats_until_;
};

// `relayed` is "NOW_" and then "TIME.MARK_" for each answer, with both times in milliseconds by the
// balancer's clock. Its end may be cut off. Returns nothing if it lacks even the first part.
std::optional<bool> IsAmongFreshest(const FreshnessMark& own, std::string_view relayed);

}  // namespace pgdiode
