#include "tests/sim/mirror_parts.h"

#include <spdlog/spdlog.h>

namespace pgdiode::sim {
namespace {

constexpr Duration kIdlePause = 10ms;
constexpr Duration kErrorPause = 100ms;

class Puller {
 public:
  Puller(const MirrorContext& context, size_t index, FrameSink& sink)
      : context_(context),
        index_(index),
        sink_(sink),
        client_(context.world, context.host, *context.receivers[index]) {}

  Instant operator()() {
    const Instant now = context_.world.now();
    if (now < resume_at_) return resume_at_;
    if (!request_) {
      const auto [catalog, live] = context_.sources.Latest(index_);
      const auto next = catalog ? sink_.Next(*catalog, live) : std::nullopt;
      if (!next) return resume_at_ = now + kIdlePause;
      if (std::exchange(answered_, {}) == std::pair(next->run, next->from))
        return resume_at_ = now + kErrorPause;
      request_ = next;
    }
    const auto frames = client_.Fetch(*request_);
    if (!frames) return client_.due();
    const FetchRequest request = *std::exchange(request_, std::nullopt);
    if (!*frames) return resume_at_ = now + kErrorPause;
    if ((*frames)->empty()) return resume_at_ = request.wait > 0s ? now : now + kIdlePause;
    answered_ = {request.run, request.from};
    if (const auto taken = sink_.Offer(**frames); !taken) spdlog::warn("frames: {}", taken.error().Text());
    context_.world.scheduler.Wake(&sink_);
    return now;
  }

 private:
  MirrorContext context_;
  size_t index_;
  FrameSink& sink_;
  Client client_;
  std::optional<FetchRequest> request_;
  std::pair<RunId, uint64_t> answered_;
  Instant resume_at_;
};

}  // namespace

void StartPullers(const MirrorContext& context, FrameSink& sink, Tasks& tasks) {
  for (size_t index = 0; index < context.receivers.size(); ++index) {
    tasks.Start(Puller(context, index, sink), context.receivers[index].get());
  }
}

Replica::Replica(const MirrorContext& context, std::unique_ptr<Follower> opened, Database& database,
                 const std::optional<Opening>& rule)
    : follower(std::move(opened)),
      standby(context.world, database, *follower),
      opening(rule),
      tasks(context.world.scheduler, context.process),
      log(follower->view()) {
  FrameSink& sink = *follower;
  StartPullers(context, sink, tasks);
  tasks.Start([this] { return standby.Step(); }, &sink);
  tasks.Every(1s, [this] {
    std::ignore = follower->Maintain(std::min(standby.database().restart_point, standby.status().flushed));
  });
}

void Replica::Tick(const Outlook& outlook, Instant now, bool may_open) {
  const StandbyStatus& status = standby.status();
  log = follower->view();
  const Situation situation{outlook, log, status, now};
  health = judge.Assess(situation);
  if (opening) obstacle = opening->Obstacle(situation, health);
  if (spdlog::should_log(spdlog::level::info)) {
    const std::string door = !opening ? "staged" : status.open ? "open" : obstacle.value_or("replaying");
    const std::string state = fmt::format("{}, {}. {}", StateName(health.state), door, health.reason);
    if (std::exchange(logged, state) != state) spdlog::info("at {}: {}", FormatLsn(log.tip.point.lsn), state);
  }
  if (opening && may_open && opening->Announced(situation) &&
      std::exchange(admitted_start, status.starts) != status.starts)
    standby.Admit(status.starts, std::exchange(overruled, false) ? 0 : log.tip.record_end);
}

bool Replica::CanUse(const RunSummary& run, Lsn lsn) const {
  if (run.facts.is_copy || !Holds(run.held, lsn)) return false;
  if (log.pinned || lsn < log.tip.point.lsn) return run.run == follower->branch().LegAt(lsn)->first;
  return !log.foreign.contains(run.run);
}

Seeder::Fetching::Fetching(const MirrorContext& context, RunId copy)
    : fetcher(copy, context.world.verifier),
      progress_at(context.world.now()),
      tasks(context.world.scheduler, context.process) {
  StartPullers(context, fetcher, tasks);
}

std::optional<Seed> Seeder::Step(bool must_lead_on) {
  if (fetching_) return ContinueCopy();
  World& world = context_.world;
  const uint64_t quick_replay = uint64_t{4} * world.plan.layout.segment_bytes;  // The model's logs are short.
  for (const SeedSource& source :
       SeedOrder(context_.sources.outlook(world.now()), siblings_.size(), must_lead_on, quick_replay)) {
    if (source.kind == SeedSource::Kind::kSibling) {
      if (auto seed = FromSibling(source.id)) return seed;
    } else if (Choose(source.id)) {
      spdlog::info("fetching base copy {}", FormatRun(source.id));
      fetching_.emplace(context_, source.id);
      break;
    }
  }
  return std::nullopt;
}

bool Seeder::Choose(uint64_t source) {
  if (context_.world.now() < shunned_until_[source]) return false;
  last_source_ = source;
  return true;
}

std::optional<Seed> Seeder::ContinueCopy() {
  const Instant now = context_.world.now();
  CopyFetcher& fetcher = fetching_->fetcher;
  while (const auto piece = fetcher.Take({}, {})) {
    fetching_->progress_at = now;
    ByteWriter(fetching_->archive).Raw(*piece);
    if (!piece->empty()) continue;
    auto seed = Unpack(fetching_->archive, fetcher.branch());
    fetching_.reset();
    return seed;
  }
  if (now - fetching_->progress_at < 1s) return std::nullopt;
  fetching_->progress_at = now;
  if (CannotFinish(fetcher.copy(), fetcher.position(), context_.sources.outlook(now))) {
    spdlog::info("base copy {} can no longer be completed", FormatRun(fetcher.copy()));
    ++context_.world.rare[Rare::kCopyAbandoned];
    Shun(2s);
    fetching_.reset();
  }
  return std::nullopt;
}

std::optional<Seed> Seeder::Unpack(const Bytes& archive, const Branch& branch) const {
  World& world = context_.world;
  const uint64_t number = ByteReader(archive).U64();
  if (number < world.truth.backups.size()) {
    const Truth::Backup& backup = world.truth.backups[number];
    Bytes padded = backup.archive;
    padded.resize(std::max(padded.size(), archive.size()));
    if (archive == padded && backup.end.lsn != 0) {
      return Seed{branch,
                  {.copy_end = backup.end,
                   .start = world.plan.layout.SegmentStart(backup.start),
                   .history = backup.end.history}};
    }
  }
  world.Violation("a base copy is not what the plant made: {}", FormatRun(branch.copy));
  return std::nullopt;
}

std::optional<Seed> Seeder::FromSibling(size_t index) {
  World& world = context_.world;
  const Replica* sibling = siblings_[index]();
  if (!sibling || !Choose(index)) return std::nullopt;
  const Moment end = sibling->standby.replayed();
  const WalHistory& wal = world.plant.histories()[end.history];
  const Lsn start = sibling->standby.database().restart_point;
  const Branch own = sibling->follower->branch();
  const Lsn tip = own.tip.point.lsn;
  auto branch = Branch::Parse(
      own.Offshoot(SpanHolding(wal.timelines(), start).timeline, start, std::max(end.lsn, tip)).Encode());
  if (!branch) return std::nullopt;
  spdlog::info("copying a sibling, from {} to {}", FormatLsn(start), FormatLsn(end.lsn));
  ++world.rare[Rare::kSeededFromSibling];
  Seed seed{*branch, {.copy_end = end, .start = wal.layout().SegmentStart(start), .history = end.history}};
  Spool::Cursor cursor;
  for (Lsn at = branch->tip.point.lsn;; at = seed.frames.back().header().end) {
    const auto frames = sibling->follower->Frames(at, tip, cursor);
    if (!frames) break;
    if (frames->empty()) return seed;
    seed.frames.insert(seed.frames.end(), frames->begin(), frames->end());
  }
  Shun(2s);
  return std::nullopt;
}

}  // namespace pgdiode::sim
