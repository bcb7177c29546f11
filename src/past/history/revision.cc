#include "past/history/revision.h"

namespace pgdiode::history {
namespace {

using Role = RowFile::Role;

constexpr std::string_view kUnread = "its rows could not be read: ";
constexpr const char* kRecurs = "rows vanish from each day at the same age, as by an early retention";
constexpr const char* kUpdated = ", and an UPDATE may have given them other times or keys";
constexpr int kRecursWithinDays = 35;  // A monthly job recurs too.

void Add(Slice& slice, RowFile file, Role role) {
  file.role = role;
  if (file.rows > 0 && (role != Role::kReplaced || std::ranges::count(slice.files, file) == 0))
    slice.files.push_back(std::move(file));
}

RowFile OwnRows(const Slice& slice) {
  const auto own = std::ranges::find(slice.files, Role::kRows, &RowFile::role);
  return own == slice.files.end() ? RowFile() : *own;
}

// Since the last look.
uint64_t CountLost(const Slice& before, const RowMatch& match) {
  return before.RowsOnPlant() - std::min(before.RowsOnPlant(), match.Count(~RowMatch::kGone));
}

void AddDamaged(Slice& slice, const RowFile& file) {
  Add(slice, file, Role::kDamaged);
  slice.dispute =
      fmt::format("its file {}.parquet is damaged, so rows may have vanished unseen", file.sha256);
}

}  // namespace

Slice Reviser::Listed(const Reading& reading) const {
  const auto listed = shelf_.list().slices().find(reading.from);
  return listed == shelf_.list().slices().end() ? Slice{reading.from, reading.to} : listed->second;
}

// The last day before it that has rows, as far as the plant has not dropped that. The nearest comes first.
std::vector<const Slice*> Reviser::EarlierOnPlant(const Slice& slice) const {
  const auto& slices = shelf_.list().slices();
  std::vector<const Slice*> earlier;
  for (auto each = std::make_reverse_iterator(slices.lower_bound(slice.from)); each != slices.rend();
       ++each) {
    const Slice& other = each->second;
    const Micros reach =
        earlier.empty() ? slice.from - at_.plant_keeps : earlier[0]->to - shelf_.list().day();
    if (other.dropped || other.from == 0 || other.to <= reach) break;
    if (other.RowsOnPlant() > 0) earlier.push_back(&other);
  }
  return earlier;
}

// Of all keys, or of some.
bool Reviser::HasRetentionReached(const Slice& slice) const {
  const std::vector<const Slice*> earlier = EarlierOnPlant(slice);
  return earlier.empty() || std::ranges::any_of(earlier, &Slice::HasOutlastedRows);
}

Result<KeySet> Reviser::EarlierKeys(const Slice& slice) {
  std::erase_if(keys_on_plant_,
                [&](const auto& keys) { return keys.first < slice.from - shelf_.list().day(); });
  KeySet all;
  for (const Slice* earlier : EarlierOnPlant(slice)) {
    if (!keys_on_plant_.contains(earlier->from)) {
      const RowFile own = OwnRows(*earlier);
      Result<KeySet> keys = own.rows == earlier->RowsOnPlant() ? matcher_.KeysOf(own) : Fail("it has others");
      if (!keys) {
        const RowFile read = TRY(at_.read({earlier->from, earlier->to, {}, {earlier->RowsOnPlant()}}));
        keys = matcher_.KeysOf(read);
        if (!earlier->Has(read.sha256)) TRY(shelf_.files().Remove(read.sha256));
      }
      keys_on_plant_[earlier->from] = TRY(keys);
    }
    all.insert(keys_on_plant_[earlier->from].begin(), keys_on_plant_[earlier->from].end());
  }
  return all;
}

// Nothing if one of the two is damaged.
Result<std::optional<RowMatch>> Reviser::MatchIfSound(const RowFile& file, const RowFile& other,
                                                      const RowMatcher::Options& options) const {
  Result<RowMatch> match = matcher_.Match(file, other, options);
  if (match) return std::move(*match);
  const auto is_sound = [&](const RowFile& one) { return one.rows == 0 || shelf_.files().Verify(one); };
  if (stop_.stop_requested() || (is_sound(file) && is_sound(other))) return Fail(match.error());
  return std::nullopt;
}

Result<> Reviser::AddPart(Slice& slice, const RowFile& file, const RowMatch& match, int fates, Role role) {
  Add(slice, TRY(matcher_.Extract(file, match, fates)), role);
  return {};
}

// Those of `rows` that have one of these fates in each of the slice's files up to that role.
Result<RowFile> Reviser::Without(RowFile rows, const Slice& slice, Role last_role, int fates) {
  for (const RowFile& file : slice.files) {
    if (file.role > last_role) continue;
    if (const auto match = TRY(MatchIfSound(rows, file))) rows = TRY(matcher_.Extract(rows, *match, fates));
    written_.insert(rows.sha256);
  }
  return rows;
}

// A stray row of a wrong clock may outlast the days that the plant has dropped.
bool Reviser::IsOldestOnPlant(const Slice& slice) const {
  const auto& slices = shelf_.list().slices();
  for (auto each = slices.find(slice.from); each != slices.begin();) {
    if ((--each)->second.dropped || each->first == 0) break;
    if (each->second.RowsOnPlant() > 0) return false;
  }
  return true;
}

Result<std::vector<Reviser::Rewritten>> Reviser::FindRewritten(const Reading& reading, const RowFile& read) {
  const List& list = shelf_.list();
  const Slice slice = Listed(reading);
  const RowFile own = OwnRows(slice);
  std::vector<Rewritten> columns;
  if (slice.dropped || slice.from == 0 || own.rows == 0 || read.rows == 0 || !list.table()) return columns;
  const bool is_oldest = IsOldestOnPlant(slice);
  // The server of the past compares a single table's altered columns.
  const bool may_be_altered = own.table == 0 && slice.closed;
  const auto all = is_oldest || may_be_altered ? TRY(MatchIfSound(own, read)) : std::nullopt;
  if (!all || (!is_oldest && !all->former_type)) return columns;
  const bool has_new_keys = all->new_rows > 0 && all->Count(RowMatch::kGoneFirst) > 0 &&
                            !TRY(IsBackfilled(slice, reading, read, *all));
  const bool has_new_values = all->Count(RowMatch::kChanged) > 0 || !all->has_same_columns;
  const std::vector<int32_t>& order = list.table()->attnums;
  for (const List::KnownColumn& known : list.columns()) {
    const bool is_key = std::ranges::count(order, known.column.attnum) > 0;
    if (known.table != read.table || known.column.name.empty() || known.column.attnum == order.back() ||
        std::ranges::count(std::span(list.rewrites()).subspan(own.rewrites), known.id, &Rewrite::id) > 0 ||
        !(is_key ? has_new_keys : has_new_values))
      continue;
    const RowMatch match = TRY(matcher_.Match(own, read, {.column = known.id, .by_time_alone = is_key}));
    const uint64_t changed = match.Count(RowMatch::kChanged);
    if ((may_be_altered && match.former_type && changed > 0) ||
        (is_oldest &&
         (match.lacks_column
              ? TRY(at_.is_filled(reading, known.column))
              : HistoryIndex::IsRewrite(changed, read.rows, is_key ? changed > 1 : match.has_changed_key))))
      columns.push_back({known.id, match.former_type});
  }
  return columns;
}

Result<> Reviser::TakeIn(const Reading& reading, const RowFile& read) {
  const bool was_closed = reading.purpose == Reading::Purpose::kRevise;
  Slice before = Listed(reading);
  if (before.dispute.starts_with(kUnread)) before.dispute.clear();
  written_ = {read.sha256};
  Slice slice = was_closed && TRY(IsLate(before, read)) ? TRY(WithLateRows(before, reading, read))
                                                        : TRY(WithPlantsRows(before, reading, read));
  TRY(CompareMended(slice));
  slice.seen = reading.tally.Text();
  slice.closed = reading.purpose != Reading::Purpose::kDraft;
  // Older snapshots, and a mirror that has halted at a fork, can use the same files as before.
  if (!was_closed || slice.files.empty() ||
      !std::ranges::equal(slice.files, before.files, {}, &RowFile::sha256, &RowFile::sha256))
    slice.moment = at_.moment;
  if (slice.dispute.empty() && reading.unseen)
    slice.dispute = "the vault has no moment at which the plant certainly had all its rows";
  if (slice.dispute.empty() && reading.purpose == Reading::Purpose::kClose && at_.table_is_absent)
    slice.dispute = "the plant had no such table when it was closed";
  if (slice != Listed(reading)) TRY(shelf_.Put(slice));
  for (const std::string& sha256 : written_) {
    if (!sha256.empty() && !slice.Has(sha256)) TRY(shelf_.files().Remove(sha256));
  }
  return {};
}

Result<> Reviser::TakeInUnread(const Reading& reading, const Error& why) {
  Slice slice = Listed(reading);
  slice.seen.clear();
  slice.closed = reading.purpose != Reading::Purpose::kDraft;
  if (slice.dispute.empty()) slice.dispute = std::string(kUnread) + why.message;
  return slice == Listed(reading) ? Result<>() : shelf_.Put(slice);
}

// Whether the plant had dropped the slice before these rows came.
Result<bool> Reviser::IsLate(const Slice& before, const RowFile& read) const {
  if (before.dropped) return true;
  if (read.rows == 0 || !MayBeDropped(before) || !EarlierOnPlant(before).empty()) return false;
  const auto match = TRY(MatchIfSound(OwnRows(before), read));
  return match && match->new_rows == read.rows;
}

// A row is known only if a file has it with the same values.
Result<Slice> Reviser::WithLateRows(const Slice& before, const Reading& reading, const RowFile& read) {
  Slice slice = before;
  slice.dropped = true;
  slice.files.clear();
  const bool has_moved = reading.HasLostByUpdate(std::max(before.RowsOnPlant(), read.rows) - read.rows);
  for (const RowFile& file : before.files) {
    // The plant may have corrected the late rows that it still had.
    const bool may_change =
        before.dropped && before.RowsOnPlant() > 0 && (file.role == Role::kLate || file.role == Role::kAdded);
    const auto match = may_change ? TRY(MatchIfSound(file, read)) : std::nullopt;
    if (!match) {
      Add(slice, file, file.role);
      continue;
    }
    const int vanished = has_moved && file.role == Role::kAdded ? RowMatch::kGone : 0;
    TRY(AddPart(slice, file, *match, ~(RowMatch::kChanged | vanished), file.role));
    TRY(AddPart(slice, file, *match, RowMatch::kChanged, Role::kReplaced));
    TRY(AddPart(slice, file, *match, vanished, Role::kVanished));
    if (match->Count(vanished) > 0)
      slice.dispute = std::string("rows that were kept have vanished from the plant") + kUpdated;
  }
  Add(slice, TRY(Without(read, slice, Role::kLeftOut, ~RowMatch::kSame)), Role::kLate);
  return slice;
}

// For a slice that has both lost and gained rows: whether a retention is at it, and the new rows are others.
Result<bool> Reviser::IsBackfilled(const Slice& before, const Reading& reading, const RowFile& read,
                                   const RowMatch& match) {
  if (!reading.most_deleted || reading.HasLostByUpdate(CountLost(before, match)) || !MayBeDropped(before) ||
      !HasRetentionReached(before))
    return false;
  // They may have been deleted, and written again under other keys.
  const RowFile own = OwnRows(before);
  const std::array parts{TRY(matcher_.Extract(own, match, RowMatch::kGone)),
                         TRY(matcher_.Extract(read, TRY(matcher_.Match(read, own, {})), RowMatch::kGone))};
  const RowMatch alike =
      TRY(matcher_.Match(parts[0], parts[1], {.by_time_alone = true, .without_keys = true}));
  for (const RowFile& part : parts) {
    if (part.rows > 0 && part.sha256 != read.sha256 && !before.Has(part.sha256))
      TRY(shelf_.files().Remove(part.sha256));
  }
  return alike.Count(RowMatch::kSame) == 0;
}

// Which of a closed slice's rows the plant's retention has taken. Those stay.
Result<int> Reviser::RetainedFates(const Slice& before, const Reading& reading, const RowFile& read,
                                   const RowMatch& match) {
  // A late row must not make corrections of those that had gone before it. 0.6.0 has judged none.
  const std::optional<Step>& last = shelf_.list().step();
  const bool has_lost_more = CountLost(before, match) > 0;
  if (!has_lost_more && !before.seen.empty() && !(last && IsOfAnEarlierRelease(*last)))
    return RowMatch::kGone;
  // Rows whose keys or times were updated look like a retention too, and would then count twice.
  if (reading.HasLostByUpdate(CountLost(before, match)) ||
      (match.new_rows > 0 && has_lost_more && !TRY(IsBackfilled(before, reading, read, match))))
    return 0;
  // No retention begins at a day that the plant has promised to keep.
  if (!MayBeDropped(before) && !HasRetentionReached(before)) return 0;
  const bool is_being_dropped =
      MayBeDropped(before) && EarlierOnPlant(before).empty() &&
      HistoryIndex::IsBeingDropped(match.Count(RowMatch::kGoneFirst), match.Count(RowMatch::kGoneLater),
                                   match.fates.size());
  return is_being_dropped ? RowMatch::kGone : RowMatch::kGoneFirst;
}

Result<Slice> Reviser::WithPlantsRows(const Slice& before, const Reading& reading, const RowFile& read) {
  const bool was_closed = reading.purpose == Reading::Purpose::kRevise;
  const RowFile own = OwnRows(before);
  std::optional<RowMatch> match = TRY(MatchIfSound(own, read));
  if (match && was_closed && match->Count(RowMatch::kGoneFirst) > 0 && !EarlierOnPlant(before).empty()) {
    const KeySet keys = TRY(EarlierKeys(before));
    match = TRY(MatchIfSound(own, read, {.earlier_keys = &keys}));
  }
  const int retained = match && was_closed ? TRY(RetainedFates(before, reading, read, *match)) : 0;
  Slice slice = before;
  slice.dropped = was_closed && read.rows == 0 && (!match || match->Count(retained) == own.rows) &&
                  (own.rows > 0 || MayBeDropped(before));
  if (slice.dropped) return slice;
  if (match && match->Count(retained) > 0 && match->Count(retained | RowMatch::kSame) == own.rows &&
      match->new_rows == 0 && match->has_same_columns && own.rewrites == read.rewrites)
    return slice;

  slice.files.clear();
  Add(slice, read, Role::kRows);
  if (match) {
    TRY(AddPart(slice, own, *match, retained, Role::kAdded));
    TRY(AddRemoved(slice, before, reading, *match, RowMatch::kGone & ~retained));
    if (was_closed || !slice.dispute.empty())
      TRY(AddPart(slice, own, *match, RowMatch::kChanged, Role::kReplaced));
  } else {
    AddDamaged(slice, own);
  }
  for (const RowFile& file : before.files) {
    if (file.role == Role::kRows) continue;
    if (file.role > Role::kLate) {
      Add(slice, file, file.role);
    } else if (const auto back = TRY(MatchIfSound(file, read))) {
      // What has come back must not count twice.
      TRY(AddPart(slice, file, *back, RowMatch::kGone, file.role));
      TRY(AddPart(slice, file, *back, RowMatch::kChanged, Role::kReplaced));
    } else {
      AddDamaged(slice, file);
    }
  }
  return slice;
}

// A correction's rows go out of sight. Any others stay, and are disputed unless the plant may remove them.
Result<> Reviser::AddRemoved(Slice& slice, const Slice& before, const Reading& reading, const RowMatch& match,
                             int fates) {
  const RowFile own = OwnRows(before);
  RowFile removed = TRY(matcher_.Extract(own, match, fates));
  if (removed.rows == 0) return {};
  const std::string fact =
      fmt::format("{} of its {} rows have vanished from the plant", removed.rows, own.rows);
  const Micros day = shelf_.list().day();
  std::string dispute;
  if (!at_.moment.Continues(shelf_.list().step().value_or(Step{before.moment}).moment)) {
    dispute = fact + ", across a gap or a fork";
  } else if (before.closed && reading.HasLostByUpdate(CountLost(before, match))) {
    const bool is_correction = reading.most_deleted == 0 && removed.rows == CountLost(before, match) &&
                               removed.rows <= HistoryIndex::MostCorrected(own.rows);
    if (!is_correction) dispute = fact + kUpdated;
  } else {
    removed.age = std::max<int64_t>(at_.moment.time / day + (at_.is_look ? 1 : 0) - slice.from / day, 0);
    const Recurrence recurrence =
        TRY(FindRecurrence(slice, removed, match.Count(fates & RowMatch::kGoneFirst) > 0));
    removed.recurs = recurrence != Recurrence::kNone;
    if (recurrence == Recurrence::kCleanup && removed.rows <= HistoryIndex::MostCorrected(own.rows))
      return Add(slice, removed, Role::kLeftOut), Result<>();
    if (recurrence == Recurrence::kRetention && before.closed && MayBeDropped(slice))
      return Add(slice, removed, Role::kAdded), Result<>();
    // At that age a retention may take any rows, so only an operator can tell it from a correction.
    if (before.closed && MayBeDropped(slice)) dispute = fact + ", by a correction or by its retention";
    if (removed.recurs) dispute = kRecurs;
    // In a closed slice, those are retention's rows unless others have come in their place.
    if (match.Count(RowMatch::kGone) == own.rows || removed.rows > HistoryIndex::MostCorrected(own.rows) ||
        (before.closed ? match.Count(fates & RowMatch::kGoneFirst) > 0
                       : match.lacks_earliest && EarlierOnPlant(slice).empty()))
      dispute = fact + ", as by an early retention";
  }
  if (!dispute.empty()) slice.dispute = dispute;
  Add(slice, removed, dispute.empty() ? Role::kReplaced : Role::kVanished);
  return {};
}

// A removal recurs if the same keys have lost their oldest rows at that age before, or if any rows were lost
// at that age on the last two days, or in the last two weeks. What passed for corrections then is brought
// back, unless an operator has left the last ones out.
Result<Reviser::Recurrence> Reviser::FindRecurrence(const Slice& slice, const RowFile& removed,
                                                    bool has_first_rows) {
  const List& list = shelf_.list();
  const int64_t number = slice.from / list.day();
  if (removed.age == 0) return Recurrence::kNone;
  std::vector<std::pair<Micros, RowFile>> removals;
  std::set<int64_t> days;  // Those that lost rows at that very age.
  RowFile last;            // The last such rows.
  for (auto each = list.slices().lower_bound((number - kRecursWithinDays) * list.day());
       each != list.slices().lower_bound(number * list.day()); ++each) {
    for (const RowFile& file : each->second.files) {
      if (file.age >= removed.age) removals.emplace_back(each->first, file);
      if (file.age == removed.age) days.insert(each->first / list.day()), last = file;
    }
  }
  const bool is_regular = std::ranges::any_of(std::array{1, 7}, [&](int64_t period) {
    return days.contains(number - period) && days.contains(number - 2 * period);
  });
  const bool was_left_out = last.role == Role::kLeftOut && (last.recurs || is_regular);
  KeySet keys;  // Those that have lost their oldest rows.
  if (has_first_rows && !days.empty() && (!is_regular || was_left_out)) {
    keys = matcher_.KeysOf(removed).value_or(KeySet());
    for (const uint64_t key : TRY(EarlierKeys(slice))) keys.erase(key);
  }
  if (was_left_out && keys.empty()) return Recurrence::kCleanup;
  // A run of that job also takes older days, but only those that no earlier run has passed.
  std::erase_if(removals, [&](const auto& removal) {
    const int64_t day = removal.first / list.day();
    const int64_t reached = day + removal.second.age - removed.age;
    const auto next = days.upper_bound(day);
    return (reached != number && !days.contains(reached)) || (next != days.end() && *next < reached);
  });
  if (!is_regular) {
    std::erase_if(removals, [&](const auto& removal) {
      return keys.empty() || std::ranges::none_of(matcher_.KeysOf(removal.second).value_or(KeySet()),
                                                  [&](uint64_t key) { return keys.contains(key); });
    });
  }
  if (std::ranges::none_of(removals,
                           [&](const auto& removal) { return removal.second.age == removed.age; })) {
    return list.FindRecurringRemovals().Include(number, removed.age) ? Recurrence::kRetention
                                                                     : Recurrence::kNone;
  }
  for (const auto& [from, file] : removals) TRY(BringBack(list.slices().at(from), file, MayBeDropped(slice)));
  return Recurrence::kRetention;
}

Result<> Reviser::BringBack(Slice earlier, const RowFile& removed, bool is_retention) {
  if (removed.role != Role::kReplaced && (removed.role != Role::kVanished || !is_retention)) return {};
  std::erase(earlier.files, removed);
  const std::set<std::string> written = std::exchange(written_, {});
  RowFile gone = TRY(Without(removed, earlier, Role::kLate, RowMatch::kGone));
  if (gone.sha256 != removed.sha256) Add(earlier, removed, Role::kReplaced), earlier.files.back().age = 0;
  gone.age = removed.age;
  gone.recurs = true;
  Add(earlier, gone, is_retention ? Role::kAdded : Role::kVanished);
  if (!is_retention && gone.rows > 0) earlier.dispute = kRecurs;
  if (removed.role == Role::kVanished && earlier.Rows(Role::kVanished) + earlier.Rows(Role::kDamaged) == 0)
    earlier.dispute.clear();
  TRY(shelf_.Put(earlier));
  for (const std::string& sha256 : std::exchange(written_, written)) {
    if (!sha256.empty() && !earlier.Has(sha256)) TRY(shelf_.files().Remove(sha256));
  }
  return {};
}

Result<> Reviser::BringBackEarlyRetentions() {
  std::vector<std::pair<Micros, RowFile>> corrections;
  for (const auto& [from, slice] : shelf_.list().slices()) {
    for (const RowFile& file : slice.files) {
      if (file.role == Role::kReplaced && file.age == 0 &&
          file.rows <= HistoryIndex::MostCorrected(OwnRows(slice).rows + file.rows))
        corrections.emplace_back(from, file);
    }
  }
  // The keys of which a correction left its slice no row.
  std::vector<KeySet> emptied;
  emptied.reserve(corrections.size());
  for (const auto& correction : corrections)
    emptied.push_back(matcher_.KeysOf(correction.second).value_or(KeySet()));
  const auto recurs = [&](size_t at) {
    const Micros day = shelf_.list().day();
    for (size_t other = 0; other < corrections.size(); ++other) {
      if (std::abs(corrections[other].first / day - corrections[at].first / day) == 1 &&
          std::ranges::any_of(emptied[at], [&](uint64_t key) { return emptied[other].contains(key); }))
        return true;
    }
    return false;
  };
  for (size_t at = 0; at < corrections.size(); ++at) {
    if (!recurs(at)) continue;
    const RowFile own = OwnRows(shelf_.list().slices().at(corrections[at].first));
    for (const uint64_t key : matcher_.KeysOf(own).value_or(KeySet())) emptied[at].erase(key);
  }
  for (size_t at = 0; at < corrections.size(); ++at) {
    const auto& [from, file] = corrections[at];
    if (recurs(at)) TRY(BringBack(shelf_.list().slices().at(from), file, /*is_retention=*/false));
  }
  return {};
}

// Once an operator has put a damaged file back, its rows that no other file has are vanished ones.
Result<> Reviser::CompareMended(Slice& slice) {
  for (const RowFile& file : std::vector(slice.files)) {
    if (file.role != Role::kDamaged || !shelf_.files().Verify(file)) continue;
    std::erase(slice.files, file);
    const RowFile gone = TRY(Without(file, slice, Role::kLeftOut, RowMatch::kGone));
    Add(slice, gone, Role::kVanished);
    if (gone.rows > 0) slice.dispute = fmt::format("{} of its rows have vanished from the plant", gone.rows);
    if (slice.dispute.find(file.sha256) != std::string::npos && slice.Rows(Role::kVanished) == 0)
      slice.dispute.clear();
  }
  return {};
}

Slice Settle(Slice slice, bool keep) {
  slice.dispute.clear();
  for (RowFile& file : slice.files) {
    if (file.role == Role::kVanished || file.role == Role::kLate)
      file.role = keep ? Role::kAdded : Role::kLeftOut;
    if (file.role == Role::kDamaged) file.role = Role::kReplaced;
  }
  return slice;
}

Result<> DisputeDays(Shelf& shelf, Micros from, Micros to, const std::string& why) {
  const List& list = shelf.list();
  for (Micros start = std::max(from - from % list.day(), list.expired_until()); start < to;
       start += list.day()) {
    const Step step = list.step().value_or(Step());
    std::map slices(list.slices().lower_bound(start), list.slices().lower_bound(start + list.day()));
    if (slices.empty())
      slices[start] = {start, start + list.day(), !list.step() || start < step.closed_until, step.moment,
                       Tally().Text()};
    for (auto& each : slices) {
      if (!each.second.dispute.empty()) continue;
      each.second.dispute = why;
      TRY(shelf.Put(each.second));
    }
  }
  return {};
}

}  // namespace pgdiode::history
