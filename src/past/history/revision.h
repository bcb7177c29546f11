// What becomes of a slice when the plant's rows for it have been read again, or an operator decides on it.
#pragma once

#include "past/history/row_match.h"
#include "past/history/schedule.h"
#include "past/history/shelf.h"

namespace pgdiode::history {

// For one step, whose slices it takes in the order of time. No row's keys and time ever leave a slice's
// files.
class Reviser {
 public:
  struct Circumstances {
    Moment moment;
    Micros plant_keeps = 0;
    bool table_is_absent = false;
    // Writes the plant's rows of an earlier slice to a file.
    std::function<Result<RowFile>(const Reading&)> read;
    // See PlantTable::IsFilled().
    std::function<Result<bool>(const Reading&, const TableColumn&)> is_filled;
    bool is_look = false;  // Ages then count as of the next midnight.
  };
  Reviser(Shelf& shelf, Circumstances circumstances, const std::stop_token& stop)
      : shelf_(shelf), at_(std::move(circumstances)), stop_(stop) {}

  // If this is the plant's oldest slice, the columns whose values have changed throughout it. The days that
  // the plant has dropped would have changed too. In a pattern, any changed value of a column with a new
  // type counts too.
  struct Rewritten {
    uint32_t id = 0;  // See List::KnownColumn.
    std::optional<std::pair<uint32_t, int32_t>> former_type;
  };
  Result<std::vector<Rewritten>> FindRewritten(const Reading& reading, const RowFile& read);
  // Lists the slice's new state. `read` has no rows if the plant has none.
  Result<> TakeIn(const Reading& reading, const RowFile& read);
  // For a slice whose rows the plant's table does not give. Each later step tries it again.
  Result<> TakeInUnread(const Reading& reading, const Error& why);
  // 0.6.0 took a shorter retention of a few keys for corrections. This disputes the days that it has thinned
  // so.
  Result<> BringBackEarlyRetentions();

 private:
  using Role = RowFile::Role;

  Slice Listed(const Reading& reading) const;
  bool MayBeDropped(const Slice& slice) const { return slice.from < at_.moment.time - at_.plant_keeps; }
  std::vector<const Slice*> EarlierOnPlant(const Slice& slice) const;
  bool HasRetentionReached(const Slice& slice) const;
  bool IsOldestOnPlant(const Slice& slice) const;
  Result<KeySet> EarlierKeys(const Slice& slice);
  Result<std::optional<RowMatch>> MatchIfSound(const RowFile& file, const RowFile& other,
                                               const RowMatcher::Options& options = {}) const;
  Result<> AddPart(Slice& slice, const RowFile& file, const RowMatch& match, int fates, Role role);
  Result<RowFile> Without(RowFile rows, const Slice& slice, Role last_role, int fates);

  Result<bool> IsLate(const Slice& before, const RowFile& read) const;
  Result<Slice> WithLateRows(const Slice& before, const Reading& reading, const RowFile& read);
  Result<Slice> WithPlantsRows(const Slice& before, const Reading& reading, const RowFile& read);
  Result<bool> IsBackfilled(const Slice& before, const Reading& reading, const RowFile& read,
                            const RowMatch& match);
  Result<int> RetainedFates(const Slice& before, const Reading& reading, const RowFile& read,
                            const RowMatch& match);
  Result<> AddRemoved(Slice& slice, const Slice& before, const Reading& reading, const RowMatch& match,
                      int fates);
  enum class Recurrence { kNone, kRetention, kCleanup };
  Result<Recurrence> FindRecurrence(const Slice& slice, const RowFile& removed, bool has_first_rows);
  Result<> BringBack(Slice earlier, const RowFile& removed, bool is_retention);
  Result<> CompareMended(Slice& slice);

  Shelf& shelf_;
  const Circumstances at_;
  const std::stop_token& stop_;
  const RowMatcher matcher_{shelf_.files(), shelf_.list(), stop_};
  std::map<Micros, KeySet> keys_on_plant_;  // By their slices' starts.
  std::set<std::string> written_;           // For the slice under way.
};

// Ends the dispute, and keeps or leaves out the vanished and the late rows.
Slice Settle(Slice slice, bool keep);

// Disputes each day that has a time from `from` up to `to`, whether or not it has rows.
Result<> DisputeDays(Shelf& shelf, Micros from, Micros to, const std::string& why);

}  // namespace pgdiode::history
