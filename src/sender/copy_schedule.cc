#include "sender/copy_schedule.h"

namespace pgdiode {
namespace {

// A small, busy database outweighs itself within minutes, and each copy costs its plant a checkpoint.
constexpr Duration kLeastInterval = 24h;
// An outage costs at most a few times its length, and the repeats of a year are a handful.
constexpr int kAgeGrowth = 4;
constexpr Duration kFirstRepeat = 10min;

}  // namespace

bool CopySchedule::Due(const Ledger& ledger, Lsn flushed, bool repairable, WallTime wall,
                       bool has_partner) const {
  const Duration age = ledger.clock - ledger.last_copy_clock;
  if (interval == 0s) return false;

  // Nothing says whether the copy arrived. While the spool holds it, repair stands in for a repeat. A
  // patch takes its place there.
  const Ledger::Copies& copies = ledger.copies;
  const Duration waited = ledger.last_copy_clock - copies.needed_at;
  const bool in_doubt = copies.needed_at > 0s && !(repairable && copies.patch_since == 0);
  const bool repeat = in_doubt && age >= std::max(kFirstRepeat, (kAgeGrowth - 1) * waited);
  const auto hour = static_cast<int>(wall.time_since_epoch() / 1h % 24);
  const bool allowed = from_hour <= until_hour ? from_hour <= hour && hour < until_hour
                                               : from_hour <= hour || hour < until_hour;
  // A partner's copy has had only a trickle of repair since the takeover, so it is repeated whatever the
  // interval. That can wait for the hours, unless the partner is gone and the copy has not had a day to
  // arrive.
  const bool partners = copies.last_passes.empty() && ledger.last_copy != 0;
  if (repeat && (partners ? allowed || (age < kLeastInterval && !has_partner) : !interval)) return true;
  if (interval) return age >= *interval;

  const bool pays = age >= kLeastInterval && flushed >= copies.whole_start + copies.whole_bytes;
  return allowed && (pays || age >= kLongestDefaultInterval);
}

}  // namespace pgdiode
