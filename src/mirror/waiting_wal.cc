#include "mirror/waiting_wal.h"

namespace pgdiode {
namespace {

constexpr uint64_t kKeptFree = 256 << 20;  // For what a database takes between two looks at the disk.
constexpr uint64_t kLeastUseful = 32 << 20;
constexpr Lsn kBatchBytes = 16 << 20;
constexpr Duration kSyncInterval = 1s;

}  // namespace

bool WaitingWal::State::IsOfPresentHistory(const RunSummary& log) const {
  return !log.facts.is_copy && (system_id == 0 || log.facts.system_id == system_id) &&
         (log.run == run || log.facts.time >= forked_at);
}

// The lock keeps an older list from overtaking a newer one.
void WaitingWal::Publish(const Spool& spool) {
  const std::lock_guard lock(publishing_);
  std::vector<RunSummary> runs = spool.Runs();
  std::erase_if(runs, [](const RunSummary& run) { return run.held.empty(); });
  sources_.NoteWaiting(std::move(runs));
}

Result<bool> WaitingWal::Tend(std::optional<Lsn> from, const std::optional<HeardBeacon>& heard,
                              const std::function<uint64_t()>& free_bytes, Instant now) {
  std::shared_ptr<Spool> spool = state_.With([](const State& state) { return state.spool; });
  const auto limit = [&] {
    const uint64_t half = free_bytes() / 2 + (spool ? spool->bytes() / 2 : 0);
    return half - std::min(half, kKeptFree / 2);
  };
  if (!spool && ((!looked_ && disk_.Exists(directory_)) || (from && limit() >= kLeastUseful))) {
    spool = TRY(Spool::Open(disk_, directory_, verifier_));
    TRY(disk_.SyncDirectory(directory_.parent_path()));
  }
  looked_ = true;
  if (!spool) return false;
  const uint64_t room = limit();
  state_.With([&](State& state) {
    state.spool = spool;
    state.from = from;
    state.limit = room;
    if (!heard) return;
    state.run = heard->beacon.run;
    state.forked_at = heard->beacon.forked_at;
    if (heard->beacon.plant) state.system_id = heard->beacon.plant->system_id;
  });
  Result<> outcome = Trim();
  if (outcome && now >= sync_at_) {
    sync_at_ = now + kSyncInterval;
    outcome = spool->Sync();
  }
  Publish(*spool);
  TRY(outcome);
  return from.has_value();
}

Result<> WaitingWal::Trim() {
  const State state = state_.Get();
  Spool& spool = *state.spool;
  while (spool.bytes() > state.limit) {
    std::set<std::tuple<bool, Lsn, SegmentId>> oldest;
    for (const RunSummary& run : spool.Runs()) {
      if (const auto id = spool.Oldest(run.run))
        oldest.emplace(state.IsOfPresentHistory(run), spool.Index(*id).stop(), *id);
    }
    if (oldest.empty()) break;
    const Lsn stop = std::get<Lsn>(*oldest.begin());
    const SegmentId id = std::get<SegmentId>(*oldest.begin());
    state_.With([&](State& now) { now.floors[id.run] = std::max(now.floors[id.run], stop); });
    TRY(spool.Drop(id));
  }
  return {};
}

Result<> WaitingWal::Clear() {
  if (!state_.With([](State& state) { return std::exchange(state, {}).spool; })) return {};
  const std::lock_guard lock(publishing_);
  sources_.NoteWaiting({});
  Result<> removed = disk_.Remove(directory_);
  looked_ = removed.has_value();
  return removed;
}

// The oldest first, since that is what a receiver evicts next. It keeps no room for these fetches, which
// would be at the cost of the copy that the mirror waits for.
std::optional<FetchRequest> WaitingWal::Next(const Catalog& catalog, const LiveRuns& /*runs*/) {
  const State state = state_.Get();
  if (!state.from || state.limit < kLeastUseful || state.spool->bytes() > state.limit) return std::nullopt;
  std::optional<FetchRequest> next;
  for (const RunSummary& run : catalog.runs) {
    if (!state.IsOfPresentHistory(run)) continue;
    const Lsn floor = state.floors.contains(run.run) ? state.floors.at(run.run) : 0;
    const Intervals lacking =
        run.held - Interval(0, std::max(*state.from, floor)) - state.spool->Held(run.run);
    if (!lacking.empty() && (!next || lacking.begin()->lower() < next->from))
      next = {.run = run.run,
              .from = lacking.begin()->lower(),
              .until = lacking.begin()->upper(),
              .scouting = true};
  }
  return next;
}

Result<> WaitingWal::Offer(const std::vector<Frame>& frames) {
  const std::shared_ptr<Spool> spool = state_.With([](const State& state) { return state.spool; });
  if (!spool || frames.empty()) return {};
  for (const Frame& frame : frames) {
    const FrameHeader& header = frame.header();
    if (header.kind != FrameKind::kLog || spool->Holds(header.place)) continue;
    if (!frame.SignedBy(verifier_)) {
      return Fail(fmt::format("a frame at {} is not signed by historian \"{}\"", FormatLsn(header.start),
                              verifier_.historian()));
    }
    TRY(spool->Put(frame));
  }
  Publish(*spool);
  return {};
}

Lsn WaitingWal::BatchEnd(const FetchRequest& request) {
  const std::shared_ptr<Spool> spool = state_.With([](const State& state) { return state.spool; });
  if (!spool) return 0;
  const Lsn until = std::min(ReachFrom(spool->Held(request.run), request.from), request.until);
  if (until <= request.from) return 0;
  Spool::Cursor cursor;
  const auto last = spool->Read(request.run, std::min(until, request.from + kBatchBytes) - 1, cursor);
  return last && *last ? (*last)->header().end : 0;
}

std::vector<Frame> WaitingWal::Read(const FetchRequest& request) {
  const std::shared_ptr<Spool> spool = state_.With([](const State& state) { return state.spool; });
  if (!spool) return {};
  Spool::Cursor cursor;
  std::vector<Frame> frames = spool->ReadBatch(request.run, request.from, request.waiting_until, cursor)
                                  .value_or(std::vector<Frame>());
  // Its key has been revoked since. To offer it for ever would hide the gap.
  const auto refused =
      std::ranges::find_if(frames, [&](const Frame& frame) { return !frame.SignedBy(verifier_); });
  if (refused != frames.end()) std::ignore = spool->Drop(refused->header().place.segment);
  frames.erase(refused, frames.end());
  return frames;
}

std::vector<Frame> WaitingWal::ReadUnshown(RunId run, Lsn from) {
  FetchRequest request{run, from};
  request.waiting_until = BatchEnd(request);
  return request.waiting_until != 0 ? Read(request) : std::vector<Frame>();
}

uint64_t WaitingWal::bytes() const {
  return state_.With([](const State& state) { return state.spool ? state.spool->bytes() : 0; });
}

Lsn WaitingWal::end() const {
  return state_.With([](const State& state) {
    Lsn end = 0;
    for (const RunSummary& run : state.spool ? state.spool->Runs() : std::vector<RunSummary>()) {
      if (state.IsOfPresentHistory(run) && !run.held.empty()) end = std::max(end, run.held.rbegin()->upper());
    }
    return end;
  });
}

}  // namespace pgdiode
