#include "mirror/node/receivers_wal.h"

#include "link/channel/client.h"
#include "link/plants/health.h"

namespace pgdiode {
namespace {

// A mirror that is halted at a gap reads on beyond it. That WAL must not displace the copy that it needs.
struct ScoutingClient {
  ReceiverClient client;

  ScoutingClient(const Endpoint& receiver, const MirrorConfig& config, const std::stop_token& stop)
      : client(receiver, *config.keys.channel, stop) {}
  Result<Catalog> Describe(const DescribeRequest& request) { return client.Describe(request); }
  Result<std::vector<Frame>> Fetch(FetchRequest request) {
    request.scouting = true;
    return client.Fetch(request);
  }
};

}  // namespace

ReceiversWal::ReceiversWal(const MirrorConfig& config, const Sources& sources, uint64_t system_id, Path notes,
                           const std::stop_token& stop)
    : sources_(sources),
      system_id_(system_id),
      reader_(config.keys.verifier),
      express_(config, sources, system_id, stop),
      notes_(std::move(notes)) {
  for (const Endpoint& receiver : config.receivers)
    reader_.AddReceiver(std::make_shared<ScoutingClient>(receiver, config, stop));
  // What a missing or damaged file held is found again, if a receiver has it.
  const std::string text = RealDisk().ReadFile(notes_).value_or("");
  rights_ = ParseJoinedPieces(AsBytes(text)).value_or(RightsReport());
  saved_ = std::make_shared<RightsReport>(rights_);
  saver_ = StartThread("revocations", [this](const std::stop_token& end) {
    while (Sleep(200ms, end)) {
      const uint64_t seen = changed_.count();
      if (Save()) changed_.Wait(seen, Now() + 1h, end);
    }
  });
}

ReceiversWal::~ReceiversWal() {
  saver_ = {};
  Save();
}

bool ReceiversWal::Save() {
  const std::shared_ptr<const RightsReport> wanted = wanted_.Get();
  if (!wanted || wanted == saved_) return true;
  if (*wanted == *saved_ || RealDisk().ReplaceFile(notes_, AsText(JoinPieces(*wanted)))) saved_ = wanted;
  return saved_ == wanted;
}

Result<Intervals> ReceiversWal::Survey() {
  std::vector<RunSummary> runs = TRY(reader_.Survey());
  run_limits_.erase(sources_.live_runs().latest);
  const std::optional<HeardBeacon> heard = PlantsWord();
  for (RunSummary& run : runs) {
    Lsn& limit = run_limits_.try_emplace(run.run, UINT64_MAX).first->second;
    // What an earlier run has beyond the plant's end is of a history that the plant has left.
    if (heard && run.run != heard->beacon.run &&
        run.facts.time < heard->beacon.time - heard->beacon.plant->silence &&
        intersects(run.held, Interval(heard->beacon.plant->flushed, UINT64_MAX)))
      limit = std::min(limit, heard->beacon.plant->flushed);
    run.held &= Interval(0, limit);
  }
  return HeldLog(runs, system_id_);
}

std::optional<HeardBeacon> ReceiversWal::PlantsWord() const {
  const Instant now = Now();
  const Outlook outlook = sources_.outlook(now);
  if (outlook.plants != Plants::kOne || Staleness(outlook.heard, now)) return std::nullopt;
  return outlook.heard->beacon.plant->system_id == system_id_ ? outlook.heard : std::nullopt;
}

std::optional<Lsn> ReceiversWal::PlantsEnd(Instant since) {
  const std::optional<HeardBeacon> heard = PlantsWord();
  if (!heard || !heard->made_after || *heard->made_after - heard->beacon.plant->silence < since)
    return std::nullopt;
  return heard->beacon.plant->flushed;
}

bool ReceiversWal::IsLost(Lsn lsn) {
  const Outlook outlook = sources_.outlook(Now());
  return lsn < outlook.catalog.EvictedOf(0) ||
         (outlook.heard && outlook.heard->beacon.plant && !Holds(outlook.heard->beacon.plant->held, lsn));
}

void ReceiversWal::Abandon(Lsn end) {
  for (auto& [run, limit] : run_limits_) limit = std::min(limit, end);
  run_limits_.erase(sources_.live_runs().latest);
}

std::optional<WalFeed::Chunk> ReceiversWal::ReadFrom(Lsn from) {
  // An empty branch, since a revocation counts even on a history that this mirror cannot follow.
  if (!reader_.Buffered(from) &&
      !reader_.Fetch(from, {.layout = {.system_id = system_id_}}, sources_.live_runs()))
    return std::nullopt;
  auto taken = reader_.Take();
  if (!taken) return std::nullopt;
  auto& [chunk, notes] = *taken;
  if (std::optional<RightsReport> report = assembler_.Add(notes.rights)) {
    report->merge(rights_);
    rights_ = std::move(*report);
  }
  return std::move(chunk);
}

}  // namespace pgdiode
