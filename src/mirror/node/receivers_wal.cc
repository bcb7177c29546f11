#include "mirror/node/receivers_wal.h"

#include "link/channel/client.h"
#include "link/plants/health.h"
#include "standby/access/other_cluster.h"
#include "standby/access/withdrawals.h"

namespace pgdiode {
namespace {

// Two entries of the notes on another history, with a number in place of their position.
constexpr Securable kRunOfNotes{0, Securable::kHistory, 0};
constexpr Securable kClusterOfNotes{0, Securable::kHistory, 1};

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
                           const std::stop_token& stop, const std::optional<OtherHistory>& other)
    : sources_(sources),
      system_id_(other ? other->system_id : system_id),
      of_other_cluster_(system_id_ != system_id),
      other_(other),
      reader_(config.keys.verifier),
      express_(config, sources, system_id_, stop),
      notes_(other ? notes.replace_extension("after-fork") : notes) {
  for (const Endpoint& receiver : config.receivers)
    reader_.AddReceiver(std::make_shared<ScoutingClient>(receiver, config, stop));
  // What a missing or damaged file held is found again, if a receiver has it.
  const std::string text = RealDisk().ReadFile(notes_).value_or("");
  rights_ = ParseJoinedPieces(AsBytes(text)).value_or(RightsReport());
  saved_ = std::make_shared<RightsReport>(rights_);
  if (other_) RecallOtherHistory();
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

// What an earlier run reported stands until the present one has its say, whatever their positions.
void ReceiversWal::RecallOtherHistory() {
  const OtherHistory noted{rights_[kRunOfNotes].at, rights_[kClusterOfNotes].at};
  rights_.erase(kRunOfNotes);
  rights_.erase(kClusterOfNotes);
  if (other_->run == 0) other_ = noted;
  if (other_ == noted) return;
  const bool has_versions = std::ranges::any_of(rights_, [](const auto& entry) {
    return entry.first.kind == Securable::kRoleVersion && entry.first.oid != kPublic;
  });
  std::erase_if(rights_, [&](const auto& entry) {
    return noted.system_id != system_id_ || (entry.first.kind == Securable::kAltered && has_versions);
  });
  // A drop must stay later than its object's entry.
  RightsReport drops = DropsIn(rights_);
  std::erase_if(rights_, [](const auto& entry) { return entry.first.kind == Securable::kDrop; });
  for (auto& entry : rights_) entry.second.at = kOfEarlierHistory;
  for (auto& entry : drops) entry.second.at = kOfEarlierHistory + 1;
  rights_.merge(drops);
}

// A sender may go on giving an entry the position that it had before the fork. That must not outrank later
// ones.
void ReceiversWal::FitToOtherHistory(RightsReport& report, Lsn end) const {
  for (auto& entry : report) entry.second.at = std::min(entry.second.at, end);
  if (of_other_cluster_) MarkFirstSight(report);
}

void ReceiversWal::Remember(const RightsReport& found) {
  auto notes = std::make_shared<RightsReport>(found);
  if (other_) {
    (*notes)[kRunOfNotes].at = other_->run;
    (*notes)[kClusterOfNotes].at = other_->system_id;
  }
  wanted_.Set(std::move(notes));
  changed_.Notify();
}

std::vector<RightsReport> ReceiversWal::TakeExpressReports(Lsn replayed) {
  std::vector<RightsReport> reports = express_.Fetch(replayed);
  if (!other_ || reports.empty()) return reports;
  const std::optional<HeardBeacon> heard = sources_.outlook(Now()).heard;
  const Lsn end = heard && heard->beacon.plant ? heard->beacon.plant->flushed : kOfEarlierHistory;
  for (RightsReport& report : reports) FitToOtherHistory(report, end);
  return reports;
}

bool ReceiversWal::Save() {
  const std::shared_ptr<const RightsReport> wanted = wanted_.Get();
  if (!wanted || wanted == saved_) return true;
  if (*wanted == *saved_ || RealDisk().ReplaceFile(notes_, AsText(JoinPieces(*wanted)))) saved_ = wanted;
  return saved_ == wanted;
}

Result<Intervals> ReceiversWal::Survey() {
  std::vector<RunSummary> runs = TRY(reader_.Survey());
  if (other_) {
    std::erase_if(runs, [&](const RunSummary& run) { return run.run != other_->run; });
    return HeldLog(runs, system_id_);
  }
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
  Branch branch{.layout = {.system_id = system_id_}};
  if (other_) {
    branch.legs = {{other_->run, 0}};
    branch.tip.point.lsn = UINT64_MAX;
  }
  if (!reader_.Buffered(from) && !reader_.Fetch(from, branch, sources_.live_runs())) return std::nullopt;
  auto taken = reader_.Take();
  if (!taken) return std::nullopt;
  auto& [chunk, notes] = *taken;
  if (std::optional<RightsReport> report = assembler_.Add(notes.rights)) {
    if (other_) FitToOtherHistory(*report, chunk.start + chunk.bytes.size());
    report->merge(rights_);
    rights_ = std::move(*report);
  }
  return std::move(chunk);
}

}  // namespace pgdiode
