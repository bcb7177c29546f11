#include "standby/readers/rebuild_guard.h"

namespace pgdiode {
namespace {

constexpr Duration kNoteInterval = 20ms;
constexpr size_t kMostNotes = 100'000;
// What replay has yet to reach takes at most three quarters of the list.
constexpr uint64_t kMostAhead = RebuildList::kEntries / 2;
constexpr size_t kMostRelations = RebuildList::kEntries / 4;
constexpr Duration kLongestQueue = 1s;
constexpr Duration kBeforeWarning = 5s;

// With track_activities off, a transaction has no start, and only its local ID tells it from the next. 0 for
// none.
int64_t TransactionOf(const Backend& reader) {
  return reader.untracked_transaction == 0 || reader.xact_start != 0
             ? reader.xact_start
             : -(int64_t{reader.pid} << 32 | reader.untracked_transaction);
}

}  // namespace

RebuildGuard::RebuildGuard(bool audit, StandbyBoard& board, Signal& wake)
    : audit_(audit), list_(board.rebuilds), wake_(wake) {
  list_.posted = 0;
}

bool RebuildGuard::MaySend(const Rebuild& rebuild) {
  return shared_.With([&](Shared& shared) {
    if (!shared.guarding) shared.unguarded_until = std::max(shared.unguarded_until, rebuild.end);
    if (rebuild.end <= std::max(shared.unguarded_until, shared.posted)) return true;
    if (audit_ && rebuild.safe_from != 0 && rebuild.end > shared.cleared) {
      if (!shared.held) shared.held = rebuild, wake_.Notify();
      return false;
    }
    if (!Post(rebuild, shared)) return false;
    shared.posted = rebuild.end;
    return true;
  });
}

bool RebuildGuard::Post(const Rebuild& rebuild, const Shared& shared) {
  RebuildList::Entry entry{};
  if (list_.posted >= kMostAhead && list_.Read(list_.posted - kMostAhead, entry) &&
      entry.after > shared.replayed)
    return false;
  const bool any =
      rebuild.relations.empty() || rebuild.relations.size() + rebuild.files.size() > kMostRelations;
  // A large object that is open has a snapshot of its own.
  const bool plans = rebuild.plans || any;
  entry = {
      .after = rebuild.after,
      .latest = rebuild.latest,
      .must_see = rebuild.must_see,
      .safe_from = shared.older_remain && rebuild.tablespace == 0 ? rebuild.safe_from : 0,
      .author = plans ? 0 : rebuild.author,
      .database = rebuild.database,
      .relation = 0,
      .tablespace = rebuild.tablespace,
      .locked_from = 0,
      .locked_after = 0,
      .locked_file = 0,
      .only_copies = rebuild.only_copies,
      .peril = rebuild.tablespace != 0 ? RebuildList::Entry::kEndingAScan : RebuildList::Entry::kOpening};
  if (any) return list_.Post(entry), true;
  for (const auto& [number, tablespace] : rebuild.files) {
    RebuildList::Entry of_file = entry;
    of_file.relation = number;
    of_file.tablespace = tablespace;
    if (rebuild.only_new_indexes) of_file.peril = RebuildList::Entry::kScanning;
    list_.Post(of_file);
  }
  if (rebuild.only_new_indexes) entry.peril = RebuildList::Entry::kNothing;
  for (const uint32_t relation : rebuild.relations) {
    const FileUnderLock file =
        rebuild.locked_out.contains(relation) ? rebuild.locked_out.at(relation) : FileUnderLock();
    entry.relation = relation;
    entry.locked_from = file.created.position;
    entry.locked_after = file.created.commit;
    entry.locked_file = file.number;
    list_.Post(entry);
  }
  return true;
}

void RebuildGuard::Decide(const Observation& seen) {
  const std::optional<Rebuild> held = shared_.With([&](Shared& shared) {
    shared.guarding = true;
    shared.replayed = seen.replayed;
    return shared.held;
  });
  if (audit_) NoteReplayed(seen);
  if (!held || seen.replayed < held->safe_from) return;
  const std::vector<Backend> older = FindOlder(seen, *held);
  if (older.empty()) return Clear(*held, /*older_remain=*/false);

  waiting_.Set(true, seen.at);
  if (waiting_.Over(kBeforeWarning, seen.at))
    warning_ = "replay waits for " + DescribeTransaction(older.front());
  // What was sent before may yet release the lock.
  if (seen.replayed < held->after) return;
  queue_.Set(seen.Any([](const Backend& backend) {
    return backend.awaited_relation != 0 && backend.type != Backend::Type::kStartup;
  }),
             seen.at);
  if (queue_.Over(kLongestQueue, seen.at)) Clear(*held, /*older_remain=*/true);
}

void RebuildGuard::NoteReplayed(const Observation& seen) {
  const Instant now = seen.at;
  if (passed_.empty() || now > passed_.rbegin()->second + kNoteInterval)
    passed_.try_emplace(seen.replayed, now);
  if (passed_.size() > kMostNotes) passed_.erase(passed_.begin());
  // The standby tells the age of a transaction by the wall clock, and it must never seem younger than it is.
  const Duration offset = WallNow().time_since_epoch() - now.time_since_epoch();
  const Duration setback = std::exchange(clock_offset_, offset).value_or(offset) - offset;
  if (setback > 100ms) clock_setbacks_ += setback;
}

// The oldest come first.
std::vector<Backend> RebuildGuard::FindOlder(const Observation& seen, const Rebuild& rebuild) {
  const auto passed = passed_.lower_bound(rebuild.safe_from);
  const Duration age =
      (passed != passed_.end() && !older_ ? seen.asked_at - passed->second : 0s) - clock_setbacks_;
  std::vector<Backend> older = seen.Readers([&](const Backend& reader) {
    return (rebuild.database == 0 || rebuild.database == reader.database) &&
           (rebuild.plans || reader.has_snapshot) && TransactionOf(reader) != 0 &&
           BeginningOf(reader) <= seen.clock - age / 1us &&
           (!older_ || older_->contains(TransactionOf(reader)));
  });
  std::ranges::stable_sort(older, {}, BeginningOf);
  older_.emplace();
  for (const Backend& reader : older) older_->insert(TransactionOf(reader));
  return older;
}

void RebuildGuard::Clear(const Rebuild& rebuild, bool older_remain) {
  older_.reset();
  warning_.reset();
  waiting_.Set(false);
  if (!older_remain) queue_.Set(false);
  shared_.With([&](Shared& shared) {
    shared.cleared = rebuild.end;
    shared.older_remain = older_remain;
    shared.held.reset();
  });
}

}  // namespace pgdiode
