#include "mirror_node/seeder.h"

#include "base/units.h"
#include "channel/channel.h"
#include "mirror/copy_fetcher.h"
#include "mirror/follower.h"
#include "mirror/seed_order.h"
#include "postgres/backup_archive.h"

namespace pgdiode {
namespace {

constexpr Duration kRetry = 100ms;
constexpr Duration kLogInterval = 10s;
constexpr Duration kShunAfterFailure = 2s;
constexpr Duration kShunAfterHalt = 1min;
constexpr Duration kSiblingPatience = 2min;  // It makes a restartpoint first.

// Zero if unknown.
uint64_t EstimatedSize(RunId copy, const Outlook& outlook) {
  const RunSummary* held = outlook.catalog.Find(copy);
  if (held && held->facts.copy_size > 0) return held->facts.copy_size;
  return outlook.heard && outlook.heard->beacon.copy.run == copy ? outlook.heard->beacon.copy.estimated_bytes
                                                                 : 0;
}

}  // namespace

bool Seeder::Build(const Path& directory, bool must_lead_on, const std::stop_token& stop) {
  do {
    progress_.Set(
        {"waiting for a base copy that is whole and whose WAL is held. Hint: if the plant is not "
         "sending one, run `pgdiode resend --copy` there"});
  } while (Sleep(kRetry, stop) && !TryEach(directory, must_lead_on, stop));
  return !stop.stop_requested();
}

// An attempt can take long, so the order is worked out again after each.
bool Seeder::TryEach(const Path& directory, bool must_lead_on, const std::stop_token& stop) {
  const auto& siblings = context_.config.siblings;
  for (std::vector<SeedSource> tried; !stop.stop_requested();) {
    auto order = SeedOrder(context_.sources.outlook(Now()), siblings.size(), must_lead_on);
    for (const SeedSource& source : tried) std::erase(order, source);
    if (order.empty()) break;
    tried.push_back(order.front());
    const uint64_t id = order.front().id;
    if (order.front().kind == SeedSource::Kind::kCopy
            ? Try("base copy " + FormatRun(id), directory, [&] { return FromCopy(id, directory, stop); })
            : Try("sibling " + siblings[id].Text(), directory,
                  [&] { return FromSibling(siblings[id], directory, stop); })) {
      return true;
    }
  }
  return false;
}

bool Seeder::Try(const std::string& source, const Path& directory, const std::function<Result<>()>& build) {
  if (shunned_until_.With([&](auto& until) { return Now() < until[source]; })) return false;
  Disk& disk = RealDisk();
  progress_.With([&](Progress& progress) { progress.bytes = progress.estimated_bytes = 0; });
  last_source_.Set(source);
  const auto built = [&]() -> Result<> {
    TRY(disk.Remove(directory));
    TRY(disk.MakeDirectories(directory));
    return build();
  }();
  if (built) {
    spdlog::info("built a database from {}: {} MB", source, progress().bytes / 1'000'000);
    context_.config.logbook->Note("build",
                                  fmt::format("{} was built from {}", directory.filename().string(), source));
    context_.troubles.Set("building", "");
    return true;
  }
  // A sibling that is down, or is itself empty, is no news.
  if (progress().bytes > 0 || built.error().code == kDiskFull)
    context_.troubles.Set("building", source + ": " + built.error().Text());
  std::ignore = disk.Remove(directory);
  shunned_until_.With([&](auto& until) { until[source] = Now() + kShunAfterFailure; });
  return false;
}

void Seeder::RejectLast() {
  shunned_until_.With([&](auto& until) { until[last_source_.Get()] = Now() + kShunAfterHalt; });
}

void Seeder::Count(const Bytes& piece, uint64_t estimated_bytes) {
  const Progress now{"building a database from " + last_source_.Get(), progress().bytes + piece.size(),
                     estimated_bytes};
  progress_.Set(now);
  if (Now() - logged_at_ < kLogInterval) return;
  logged_at_ = Now();
  spdlog::info("{}: {}", now.doing, FormatProgress(now.bytes, now.estimated_bytes));
}

Result<> Seeder::FromCopy(RunId copy, const Path& directory, const std::stop_token& stop) {
  CopyFetcher fetcher(copy, context_.config.keys.verifier);
  const Puller puller(context_, fetcher);
  const uint64_t size = EstimatedSize(copy, context_.sources.outlook(Now()));
  const auto next = [&]() -> Result<Bytes> {
    while (!stop.stop_requested()) {
      if (auto piece = fetcher.Take(Now() + 1s, stop)) {
        Count(*piece, size);
        return std::move(*piece);
      }
      if (CannotFinish(copy, fetcher.position(), context_.sources.outlook(Now()))) {
        return Fail(fmt::format("it can no longer be completed, after {} MB", fetcher.position() / 1'000'000),
                    "if the plant does not send another by itself, run `pgdiode resend --copy` there");
      }
    }
    return Fail("stopping");
  };
  TRY(UnpackBackup(directory / "pgdata", next));
  while (!TRY(next()).empty()) {
  }
  TRY(Origin::Of(fetcher.branch()).Save(RealDisk(), directory / "pgdata"));
  // The branch is written last. It is what makes the directory a database.
  return Follower::Create(RealDisk(), directory, fetcher.branch());
}

Result<> Seeder::FromSibling(const Endpoint& sibling, const Path& directory, const std::stop_token& stop) {
  const auto channel = TRY(Channel::Connect(sibling, *context_.config.keys.channel, stop));
  channel->SetPatience(kSiblingPatience);
  TRY(channel->Send(EncodeRequest(SeedRequest{})));
  bool ended = false;
  const auto next = [&]() -> Result<Bytes> {
    Bytes piece = ended ? Bytes() : TRY(channel->Receive());
    ended = piece.empty();
    Count(piece);
    return piece;
  };
  TRY(UnpackBackup(directory / "pgdata", next));
  while (!ended) TRY(next());
  auto branch = Branch::Parse(TRY(channel->Receive()));
  if (!branch) return Fail("it no longer knows where the WAL for its copy came from");
  TRY(Origin::Of(*branch).Save(RealDisk(), directory / "pgdata"));
  const auto frames = [&]() -> Result<std::vector<Frame>> { return ParseFrames(TRY(channel->Receive())); };
  return Follower::Create(RealDisk(), directory, *branch, context_.config.keys.verifier, frames);
}

}  // namespace pgdiode
