#include "past/keeper/branch_recorder.h"

#include "past/keeper/period_ends.h"

namespace pgdiode {
namespace {

constexpr const char* kNotFetched = "WAL not fetched";

// A branch that a crash or a failed write has left without a finished file is begun again.
Result<> RemoveFalseStarts(const vault::Store& store) {
  for (const vault::Period& branch : TRY(vault::Period::ListBranches(store))) {
    if (TRY(branch.WalReceipts()).empty() && !store.disk->Exists(branch.PathOf(vault::WalName(0))))
      TRY(store.disk->Remove(store.directory / branch.name()));
  }
  return {};
}

// The end of the first commit after the snapshot that the cover's moments start from. An earlier period that
// has that commit leaves no moment between the two.
Result<Lsn> FirstRestoredCommit(const vault::Cover& later) {
  const vault::Cover* cover = &later;
  while (cover->stem && !cover->stem->patch) cover = cover->stem->cover.get();
  const Lsn end = cover->wal->total()->end;
  if (cover->consistent_at >= end) return end;
  const auto commit =
      TRY(vault::NextCommit(*cover->wal, cover->layout, cover->wal_from, cover->consistent_at, end));
  return commit ? commit->end : end;
}

// Whether the period's WAL before `at`, followed by the rest of the frame, can have the frame's digest.
Result<bool> MayLeadTo(vault::PeriodWal& wal, Lsn at, const Frame& frame) {
  const WalLayout layout = TRY(wal.ContextAt(at - 1)).layout;
  const Lsn start = layout.SegmentStart(at - 1);
  LogHasher hasher(layout, start, TRY(wal.FrameHolding(start))->header().digest.previous);
  TRY(wal.Read(start, at, [&](ByteView bytes) -> Result<> {
    hasher.Add(bytes);
    return {};
  }));
  const FrameHeader& header = frame.header();
  const Bytes content = TRY(frame.Open()).content;
  hasher.Add(ByteView(content).subspan(at - header.start));
  return Compare({header.timeline, header.end, hasher.digest()}, header.point()) != Kinship::kDiffers;
}

struct Joint {
  Lsn at = 0;                 // The end of one of the period's frames.
  std::vector<Frame> frames;  // The run's, from there on.
};

// Where the run's WAL in `stretch` is proven to continue the period's. The proof needs a commit.
Result<std::optional<Joint>> FindJoint(vault::PeriodWal& wal, RunId run, const Interval& stretch,
                                       const FetchWal& fetch) {
  const vault::WalSummary& total = *wal.total();
  Lsn from = stretch.lower();
  for (int tries = 0; tries < 2 && from <= total.end; ++tries) {
    const Lsn at = TRY(wal.FrameHolding(from - 1))->header().end;
    if (at >= stretch.upper()) break;
    const std::optional<PeriodEnd> end = TRY(PeriodEnd::Of(wal.period(), at));
    if (!end) break;
    std::vector<Frame> frames = TRY(fetch(run, at, at + 1));
    if (TRY(end->LeadsTo(frames.front()))) return Joint{at, std::move(frames)};
    if (at == total.end) break;
    const auto commit = TRY(vault::NextCommit(wal, end->layout, total.start, at, total.end));
    if (!commit) break;
    from = commit->end;
  }
  return std::nullopt;
}

}  // namespace

void BranchRecorder::Forget() {
  survey_.reset();
  examined_.clear();
}

// Damage has its own warning, and the files may be put back. So a period counts as if it had no hole.
Result<BranchRecorder::Survey> BranchRecorder::TakeSurvey() const {
  TRY(RemoveFalseStarts(store_));
  Survey survey;
  std::vector<vault::Cover> covers;
  for (const vault::Period& period : TRY(vault::Period::ListWithBranches(store_))) {
    if (!period.is_branch()) survey.last.reset();
    const auto wal = TRY(vault::PeriodWal::Open(period));
    const std::vector<vault::Cover> own = TRY(FindCovers(wal, /*vouched=*/false, Trust::kAny, covers));
    covers.insert(covers.end(), own.begin(), own.end());
    const Result<vault::WalContext> context = vault::WalContext::LoadAny(period);
    // A branch that restores nothing must not be stored again and again.
    if (!wal->total() || !context || (own.empty() && !period.is_branch())) continue;
    const vault::WalSummary& total = *wal->total();
    const Lsn from = own.empty() ? total.start : FirstRestoredCommit(own.front()).value_or(total.start);
    PlacedWal placed{context->layout.system_id, Interval(from, total.end)};
    const std::vector<vault::ContextId> contexts = TRY(period.Contexts());
    for (size_t i = 0; i < contexts.size() && contexts[i].from < total.end; ++i)
      placed.run_ends[contexts[i].run] =
          i + 1 < contexts.size() ? std::min(contexts[i + 1].from, total.end) : total.end;
    if (!period.is_branch()) survey.last = survey.placed.size();
    survey.placed.push_back(std::move(placed));
    survey.joins_from.push_back(own.empty() ? UINT64_MAX : std::max(from, own.front().consistent_at));
    survey.wals.push_back(wal);
  }
  return survey;
}

std::vector<std::pair<const RunSummary*, Interval>> BranchRecorder::Unexamined(const Outlook& outlook,
                                                                               RunId present) const {
  std::vector<std::pair<const RunSummary*, Interval>> stretches;
  if (!survey_->last) return stretches;
  std::vector<PlacedWal> placed = survey_->placed;
  placed[*survey_->last].run_ends[present] = UINT64_MAX;
  for (const RunSummary& log : outlook.catalog.runs) {
    if (log.facts.is_copy || outlook.shunned.contains(log.run)) continue;
    const auto examined = examined_.find(log.run);
    for (const Interval& stretch : UnplacedWal(log, placed)) {
      if (examined == examined_.end() || !contains(examined->second, stretch))
        stretches.emplace_back(&log, stretch);
    }
  }
  return stretches;
}

Result<BranchRecorder::Placed> BranchRecorder::Trim(const RunSummary& log, Interval& stretch,
                                                    const FetchWal& fetch) const {
  for (size_t i = survey_->placed.size(); i-- > 0;) {
    const PlacedWal& placed = survey_->placed[i];
    vault::PeriodWal& wal = *survey_->wals[i];
    // Whatever continues the last period is the recorder's.
    const Lsn at = i == survey_->last ? std::min(stretch.upper(), placed.wal.upper()) : stretch.upper();
    if (placed.system_id != log.facts.system_id || at < stretch.lower() || at <= placed.wal.lower() ||
        at <= wal.total()->start || at > placed.wal.upper())
      continue;
    const Lsn byte = std::max(at - 1, stretch.lower());
    if (!TRY(MayLeadTo(wal, at, TRY(fetch(log.run, byte, byte + 1)).front()))) continue;
    if (at < stretch.upper()) return Placed::kSoon;
    if (placed.wal.lower() <= stretch.lower()) return Placed::kYes;
    stretch = Interval(stretch.lower(), placed.wal.lower());
    i = survey_->placed.size();
  }
  return Placed::kNo;
}

Result<std::optional<std::string>> BranchRecorder::Branch(const RunSummary& log, const Interval& stretch,
                                                          const FetchWal& fetch,
                                                          const vault::KeeperTime& now) {
  for (size_t i = survey_->placed.size(); i-- > 0;) {
    const Lsn from = std::max(stretch.lower(), survey_->joins_from[i]);
    if (survey_->placed[i].system_id != log.facts.system_id || from >= stretch.upper()) continue;
    vault::PeriodWal& wal = *survey_->wals[i];
    std::optional<Joint> joint = TRY(FindJoint(wal, log.run, Interval(from, stretch.upper()), fetch));
    if (!joint || joined_.contains({log.run, joint->at})) continue;
    const bool continues =
        wal.period().is_branch() && joint->at == wal.total()->end && wal.total()->context.run == log.run;
    auto writer = continues ? TRY(ResumeAt(wal.period(), joint->at)) : nullptr;
    if (!writer) writer = TRY(BeginWithStem(TRY(vault::Period::CreateBranch(store_)), wal, joint->at, now));
    std::string stored = TRY(AddLateWal(*writer, std::move(joint->frames), stretch.upper(), fetch, now));
    joined_.emplace(log.run, joint->at);
    return stored;
  }
  return std::nullopt;
}

Result<std::optional<std::string>> BranchRecorder::Step(const Outlook& outlook, RunId present,
                                                        const FetchWal& fetch, const vault::KeeperTime& now) {
  const auto fetch_or_say = [&](RunId run, Lsn from, Lsn until) {
    Result<std::vector<Frame>> frames = fetch(run, from, until);
    if (!frames) frames.error().code = kNotFetched;
    return frames;
  };
  Result<std::optional<std::string>> stored = Store(outlook, present, fetch_or_say, now);
  if (!stored || *stored) Forget();
  return stored;
}

Result<std::optional<std::string>> BranchRecorder::Store(const Outlook& outlook, RunId present,
                                                         const FetchWal& fetch,
                                                         const vault::KeeperTime& now) {
  if (outlook.plants == Plants::kTwo || (survey_ && Unexamined(outlook, present).empty()))
    return std::nullopt;
  survey_ = TRY(TakeSurvey());  // The last period has grown since.
  for (const auto& [log, whole] : Unexamined(outlook, present)) {
    Interval stretch = whole;
    const Result<Placed> placed = Trim(*log, stretch, fetch);
    if (placed && *placed == Placed::kSoon) continue;
    Result<std::optional<std::string>> stored = std::nullopt;
    if (!placed) stored = Fail(placed.error());
    if (placed && *placed == Placed::kNo) stored = Branch(*log, stretch, fetch, now);
    // Neither WAL that cannot be fetched now nor damage may hold up the other runs.
    if (!stored && stored.error().code == kNotFetched) continue;
    if (stored ? stored->has_value() : !IsDamage(stored.error())) return stored;
    examined_[log->run].add(whole);
  }
  return std::nullopt;
}

}  // namespace pgdiode
