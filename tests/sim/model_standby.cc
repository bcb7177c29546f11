#include "tests/sim/model_standby.h"

#include <spdlog/spdlog.h>

namespace pgdiode::sim {

ModelStandby::~ModelStandby() {
  if (queue_) queue_->Announce({});
}

Supervisor::Actions ModelStandby::Decide(const Supervisor::Observed& observed) {
  Supervisor::Actions actions = supervisor_.Decide(observed, world_.now());
  if (queue_) queue_->Announce(actions.announcement);
  return actions;
}

void ModelStandby::Stop(const std::optional<Error>& failure) {
  Decide(Supervisor::Exited{failure, database_.damaged});
  status_ = {.stuck = supervisor_.lasting_failure(), .starts = status_.starts};
  if (database_.damaged) status_.damage = Error{fmt::format("page {} is damaged", database_.damaged_page)};
  running_at_.reset();
  if (Decide(Supervisor::Down{}).start) Start();
}

void ModelStandby::Start() {
  status_.starts = admission_.NoteStart();
  updated_ = false;
  running_at_ = world_.now() + UpTo(world_.dice, 300ms);
  // The real one keeps no WAL, and streams whole segments.
  position_ = std::max(database_.start, world_.plan.layout.SegmentStart(database_.restart_point));
}

void ModelStandby::Abandon() {
  const bool degraded = owners_cause_ && owners_cause_->urgency != RestartCause::kPlanned;
  if (status_.open && !degraded) queue_->NoteClosedByChoice();
}

void ModelStandby::FindDamage(uint64_t page) {
  if (!database_.damaged) database_.damaged_page = page;
  database_.damaged = true;
  Stop({});
}

bool ModelStandby::Supervise() {
  std::vector<RestartCause> causes;
  if (updated_) causes.push_back({RestartCause::kPlanned, "PostgreSQL has been updated"});
  const AdmissionPolicy::Server server{.connected = status_.consistent,
                                       .replayed = status_.replayed,
                                       .verified_from = 0,
                                       .guarded_from = 0,
                                       .causes = causes,
                                       .inspected = true,
                                       .revocations_known = true};
  const bool was_open = std::exchange(status_.open, admission_.Decide(server).admit);
  status_.admitting = status_.open;
  if (owners_cause_) causes.push_back(*owners_cause_);
  const Supervisor::Actions actions =
      Decide(Supervisor::Running{.replayed = status_.replayed,
                                 .consistent = status_.consistent,
                                 .admitting = status_.open,
                                 .answering = status_.open,
                                 .faulty = status_.stuck.has_value(),
                                 .causes = std::move(causes),
                                 .alone = queue_ == nullptr,
                                 .poll = queue_ ? queue_->last_poll() : std::nullopt});
  if (status_.open && !was_open) queue_->NoteOpened();
  if (status_.open && actions.stop) queue_->NoteClosedByChoice();
  status_.owners_turn = actions.owners_turn;
  if (!actions.waits_for.empty()) ++world_.rare[owners_cause_ ? Rare::kSwitchWaited : Rare::kRestartWaited];
  if (!actions.stop) return true;
  spdlog::info("restarting the standby: {}", actions.reason);
  Stop({});
  return false;
}

Instant ModelStandby::Step() {
  const Instant now = world_.now();
  if (database_.damaged) return Scheduler::kNever;
  if (!running_at_) {
    const Supervisor::Actions actions = Decide(Supervisor::Down{});
    if (actions.start) Start();
    return now + actions.sleep;
  }
  if (now < *running_at_) return *running_at_;
  const bool stalled = now < stuck_until;
  status_.stuck = stalled ? std::optional(Error{"replay is stuck"}) : supervisor_.lasting_failure();

  // Replay trails the flush, and the flush trails the stream, by a step each.
  const Lsn replayable = wal().RecordEnd(status_.flushed);
  if (!stalled && replayable > std::max(database_.start, database_.restart_point - 1)) {
    const Lsn done = std::max(status_.replayed, database_.restart_point);
    status_.replayed = world_.dice.Percent(50) ? replayable : wal().RecordEnd(done + (replayable - done) / 2);
  }
  status_.consistent = status_.replayed >= database_.copy_end.lsn;
  // Now and then it writes pages, or makes a restart point before a checkpoint record that it has replayed.
  // Either takes a write of pg_control, which waits for the feed.
  if (world_.dice.Percent(5) && feed_.Sync()) {
    database_.synced = std::max(database_.synced, position_);
    if (status_.consistent && world_.dice.Percent(40))
      database_.restart_point = std::max(database_.restart_point, wal().RecordEnd(status_.replayed - 1));
  }
  if (!Supervise()) return now;
  bool busy = std::exchange(status_.flushed, position_) != position_ ||
              (!stalled && replayable > std::max(status_.replayed, database_.start));

  for (int left = 16; left > 0; --left) {
    const auto chunk = feed_.Read(position_, {}, {});
    if (!chunk && chunk.error().hint != "check the disk")
      world_.Violation("the feed failed: {}", chunk.error().Text());
    if (!chunk || !*chunk) break;
    Receive(**chunk);
    busy = true;
  }
  return now + (busy ? UpTo(world_.dice, 5ms) : 100ms);
}

bool ModelStandby::FindHistory(const WalFeed::Chunk& chunk) {
  const auto& histories = world_.plant.histories();
  if (wal().Holds(chunk.start, chunk.bytes) &&
      SpanHolding(wal().timelines(), chunk.start).timeline == chunk.timeline)
    return true;
  for (size_t history = histories.size(); history-- > 0;) {
    const WalHistory& other = histories[history];
    if (other.Holds(chunk.start, chunk.bytes) && other.Holds(database_.start, database_.wal) &&
        SpanHolding(other.timelines(), chunk.start).timeline == chunk.timeline &&
        world_.truth.Includes({history, other.end()}, database_.copy_end)) {
      database_.history = history;
      return true;
    }
  }
  return false;
}

void ModelStandby::Receive(const WalFeed::Chunk& chunk) {
  const Lsn end = chunk.start + chunk.bytes.size();
  const std::string where = FormatLsn(chunk.start) + " to " + FormatLsn(end);
  if (chunk.start != position_ || chunk.bytes.empty())
    return world_.Violation("the feed skipped: it gave {}", where);
  if (!FindHistory(chunk)) {
    if (world_.truth.clone && world_.truth.clone->wal().Holds(chunk.start, chunk.bytes))
      return world_.Misled("it took the clone's WAL: {}", where);
    return world_.Violation("not a prefix of the base copy's history: {} on timeline {}", where,
                            chunk.timeline);
  }
  const WalLayout& layout = wal().layout();
  if ((end % layout.page_bytes != 0 && wal().RecordEnd(end) != end) ||
      layout.SegmentStart(chunk.start) != layout.SegmentStart(end - 1) ||
      SpanHolding(wal().timelines(), end - 1).timeline != chunk.timeline) {
    return world_.Violation("WAL was cut in the wrong place: {}", where);
  }
  // Replay follows the newest timeline's history file, which names all the earlier ones.
  if (SpanHolding(wal().timelines(), chunk.start - 1).timeline != chunk.timeline &&
      chunk.start > database_.start) {
    ++world_.rare[Rare::kTimelineCrossed];
    if (feed_.History(chunk.timeline) != wal().HistoryFile(chunk.timeline))
      world_.Violation("the history file is missing or wrong: timeline {}", chunk.timeline);
  }
  if (end > database_.end()) ByteWriter(database_.wal).Raw(ByteView(chunk.bytes).last(end - database_.end()));
  database_.given = std::max(database_.given, end);
  position_ = end;
}

}  // namespace pgdiode::sim
