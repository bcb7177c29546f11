// Which moment of the vault comes next, and what is read there. It does no I/O.
#pragma once

#include "past/history/list.h"
#include "past/vault/vault.h"

namespace pgdiode::history {

// A moment to restore.
struct Visit {
  uint32_t period = 0;
  Micros time = 0;
  // Set if the vault breaks off here, as at a gap or a fork. The changes are then taken in, and no day
  // closed.
  std::optional<Lsn> last_position;

  auto operator<=>(const Visit&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
};

// 0.6.0 missed changes of the days that it had read, so the vault's last moment is due after such a step.
inline bool IsOfAnEarlierRelease(const Step& step) { return step.moment.period_name.empty(); }
// The next midnight. 0 before the first step.
Micros DueAt(const List& list);
// Nothing if the vault does not reach that far yet, or this machine's clock `now` does not.
std::optional<Visit> NextVisit(const List& list, const std::vector<VaultSpan>& spans, Micros now);

// Enough to notice that a slice's rows have changed.
struct Tally {
  uint64_t rows = 0;
  uint64_t sum = 0;  // Of the hashes of their times and versions.

  std::string Text() const { return fmt::format("{}:{:x}", rows, sum); }
};
// The plant's rows, by the number since 1970 of each 24th of a day. Earlier rows are in the first, and those
// after kYear2100 in that time's.
using Census = std::map<int64_t, Tally>;
using Days = std::set<int64_t>;  // By their numbers since 1970.
inline constexpr int kParts = 24;
Micros StartOfPart(int64_t part, Micros day);

// A day with more rows is cut into its parts, so that no sort is larger than that of an hour.
inline constexpr uint64_t kBusyRows = 100'000'000;

struct Reading {
  enum class Purpose { kDraft, kClose, kRevise };  // The last is for a slice that is closed already.

  Micros from = 0;
  Micros to = 0;
  Purpose purpose = Purpose::kDraft;
  Tally tally;
  bool unseen = false;  // The plant may have removed rows that no draft has.
  // See deletions.h. DELETEs have taken no more of its rows since the last step, if the WAL tells.
  std::optional<uint64_t> most_deleted;
  bool has_moved_rows = false;  // An UPDATE seems to have put some in another slice.

  // Whether UPDATEs have taken some of so many rows as it has lost.
  bool HasLostByUpdate(uint64_t lost) const { return has_moved_rows || lost > most_deleted.value_or(lost); }
};

class StepPlan {
 public:
  // `changed` has each day whose rows may have changed since the last step, or is nothing if any may have.
  StepPlan(const Series& series, const List& list, const Moment& moment, bool breaks_off,
           const std::optional<Days>& changed = Days());

  // The times that the census must cover.
  const std::vector<std::pair<Micros, Micros>>& ranges() const { return ranges_; }
  // In the order of time. It leaves out what an interrupted step has done.
  std::vector<Reading> Readings(const Census& census, bool table_is_absent = false) const;
  // To record once they are done.
  const Step& step() const { return step_; }

 private:
  bool IsOwed(const Slice& slice) const;
  std::optional<Reading> ReadingOf(Micros from, Micros to, const Tally& tally, bool table_is_absent) const;

  const Series& series_;
  const List& list_;
  const Step before_;
  Step step_;
  std::vector<std::pair<Micros, Micros>> ranges_;
};

}  // namespace pgdiode::history
