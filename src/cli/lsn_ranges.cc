#include "cli/lsn_ranges.h"

#include "pgformat/lsn.h"

namespace pgdiode {

Result<Interval> ParseLsnRange(const std::string& from, const std::string& to) {
  const Lsn lower = TRY(ParseLsn(from));
  const Lsn upper = TRY(ParseLsn(to));
  if (lower >= upper) return Fail(fmt::format("--from {} is not before --to {}", from, to));
  return Interval(lower, upper);
}

std::string FormatLsnRanges(const Intervals& ranges) {
  std::string text;
  for (const Interval& range : ranges) {
    text += fmt::format("{}{} to {}", text.empty() ? "" : ", ", FormatLsn(range.lower()),
                        FormatLsn(range.upper()));
  }
  return text;
}

}  // namespace pgdiode
