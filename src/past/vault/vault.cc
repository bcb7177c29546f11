#include "past/vault/vault.h"

#include <spdlog/spdlog.h>

#include <boost/range/adaptor/reversed.hpp>

#include "past/vault/choice.h"
#include "past/vault/data_files.h"
#include "past/vault/earlier_histories.h"
#include "past/vault/settings_gap.h"
#include "past/vault/signed_history.h"
#include "past/vault/unseen_restarts.h"

namespace pgdiode {
namespace vault {
namespace {

class PinnedSource final : public RestoreSource {
 public:
  using Wals = std::map<Lsn, std::shared_ptr<PeriodWal>>;  // As RestorePlan::periods.

  PinnedSource(const Period& period, std::shared_ptr<File> pin, SnapshotIndex index, Wals wals, Lsn stop)
      : pin_(std::move(pin)),
        index_(std::move(index)),
        listing_{.directories = index_.directories},
        wals_(std::move(wals)),
        data_(period),
        stop_(stop) {
    for (const auto& [path, file] : index_.files) listing_.files[path] = file.stamp.bytes;
  }

  const CopyListing& listing() const override { return listing_; }

  Result<> Read(const std::string& path, uint64_t offset, MutableBytes out) override {
    const auto file = index_.files.find(path);
    if (file == index_.files.end()) return Fail("the snapshot has no file " + path);
    return data_.Read(path, file->second, offset, out);
  }

  Result<std::optional<WalFeed::Chunk>> ReadWal(Lsn from) override {
    if (from >= stop_) return std::nullopt;
    PeriodWal& wal = *std::prev(wals_.upper_bound(from))->second;
    const auto frame = TRY(wal.FrameHolding(from));
    if (!wal.keys().Vouch(*frame)) {
      return wal.period().Damaged(WalName(TRY(wal.FileHolding(from))),
                                  fmt::format("has WAL at {} that no key vouches for", FormatLsn(from)));
    }
    const FrameHeader& header = frame->header();
    Bytes bytes = TRY(frame->Open()).content;
    bytes.resize(std::min(header.end, stop_) - header.start);
    bytes.erase(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(from - header.start));
    return WalFeed::Chunk{header.timeline, from, std::move(bytes)};
  }

 private:
  const std::shared_ptr<File> pin_;
  const SnapshotIndex index_;
  CopyListing listing_;
  const Wals wals_;
  DataReader data_;
  const Lsn stop_;
};

// The last one before `stop` that is whole and trusted. An earlier one only takes longer to replay. Nothing
// if the cover's stem must serve.
Result<std::optional<SnapshotId>> ChooseSnapshot(const Cover& cover, Lsn stop, Trust trust,
                                                 const std::set<SnapshotId>& failed) {
  const Period& period = cover.wal->period();
  const std::vector<SnapshotId> snapshots = TRY(period.Snapshots());
  std::optional<Error> damage;
  for (const SnapshotId& id : boost::adaptors::reverse(snapshots)) {
    if (id.consistent_at > stop || id.start < cover.wal_from || failed.contains(id)) continue;
    const Result<bool> trusted = trust == Trust::kAny ? true : IsProven(period, id);
    if (trusted && !*trusted) continue;
    const Result<> present = trusted ? CheckPresent(period, id) : Fail(trusted.error());
    if (present) {
      if (damage) spdlog::warn("{}, so an earlier snapshot is used", damage->message);
      return id;
    }
    if (!damage) damage = present.error();
  }
  if (cover.stem) return std::nullopt;
  return Fail(damage.value_or(Error{"the snapshot before that moment has just expired"}));
}

// The plant's settings change without a commit, so they are taken from `settings_at`, which may be later.
// NOLINTNEXTLINE(misc-no-recursion): once for each earlier period
Result<RestorePlan> MakePlan(const Cover& cover, Lsn stop, Lsn settings_at, WallTime time, Trust trust,
                             const std::set<SnapshotId>& failed = {}) {
  const Period& period = cover.wal->period();
  std::optional<SnapshotId> snapshot = TRY(ChooseSnapshot(cover, stop, trust, failed));
  RestorePlan plan;
  if (!snapshot) {
    const auto& [earlier, at, patch] = *cover.stem;
    plan = TRY(MakePlan(*earlier, at, at, time, trust, failed));
    if (patch) plan = {.proven = plan.proven, .basis = std::make_shared<const RestorePlan>(plan)};
    snapshot = patch;
  }
  if (snapshot) {
    plan.snapshot = *snapshot;
    plan.first_timeline = TRY(cover.wal->ContextAt(snapshot->start)).timeline;
    plan.proven &= TRY(IsProven(period, *snapshot));
  }
  // Periods take turns only where a WAL segment begins.
  const Lsn from = snapshot ? 0 : cover.wal_from;
  plan.periods.erase(plan.periods.lower_bound(from), plan.periods.end());
  plan.periods[from] = period.number();

  WalContext context = TRY(cover.wal->ContextAt(stop - 1));
  context.histories.merge(plan.histories);
  std::erase_if(context.histories, [&](const auto& history) {
    return history.first > context.timeline || history.second.empty();
  });
  plan.layout = cover.layout;
  plan.stop = stop;
  plan.time = time;
  plan.timeline = context.timeline;
  plan.run = TRY(cover.wal->BlockHolding(stop - 1)).context.run;
  plan.period_name = period.name();
  plan.histories = std::move(context.histories);
  plan.inventory = TRY(cover.wal->ContextAt(settings_at - 1)).inventory;
  return plan;
}

// A leap forward of the plant's clock does not end a span.
std::vector<VaultSpan> SpansOf(const std::vector<Cover>& covers, bool of_branches = false) {
  std::vector<VaultSpan> spans;
  std::optional<VaultSpan> unlisted;
  for (const Cover& cover : covers) {
    if (cover.is_of_branch() != of_branches) continue;
    VaultSpan next = cover.span;
    if (unlisted && unlisted->period == next.period && unlisted->to_lsn == next.from_lsn)
      next.from_lsn = unlisted->from_lsn;
    unlisted = cover.listed ? std::nullopt : std::optional(next);
    if (unlisted) continue;
    if (spans.empty() || spans.back().period != next.period || spans.back().to + 1us != next.from)
      spans.push_back(next);
    spans.back().to = next.to;
    spans.back().to_lsn = next.to_lsn;
  }
  return spans;
}

class OpenVault final : public Vault {
 public:
  explicit OpenVault(Trust trust) : trust_(trust) {}

  Result<> Load(const Store& store) {
    for (const Period& period : TRY(Period::ListWithBranches(store)))
      periods_.push_back(TRY(PeriodWal::Open(period)));
    covers_ = TRY(AllCovers(/*vouched=*/true, trust_));
    const bool patched =
        std::ranges::any_of(covers_, [](const Cover& cover) { return cover.stem && cover.stem->patch; });
    promised_ = patched ? TRY(AllCovers(/*vouched=*/true, trust_, Patches::kKnownToFit)) : covers_;
    return {};
  }

  Result<std::vector<VaultSpan>> Spans() override { return SpansOf(promised_); }
  Result<std::vector<VaultSpan>> SpansIfPatchesFit() override { return SpansOf(covers_); }
  Result<std::vector<VaultSpan>> SpansOfBranches() override {
    return SpansOf(promised_, /*of_branches=*/true);
  }

  Result<RestoreAnswer> Find(const RestoreTarget& target) override {
    if (target.period != 0) TRY(WalOf(target.period));
    return std::visit([&](auto at) { return Resolve(at, target.period); }, target.at);
  }

  Result<RestorePlan> PlanWithout(const RestorePlan& plan, const std::set<SnapshotId>& failed) override {
    const std::vector<Cover> covers = Within(covers_, plan.periods.rbegin()->second);
    const auto cover = std::ranges::find_if(covers, [&](const Cover& each) {
      return each.consistent_at <= plan.stop && plan.stop <= each.span.to_lsn;
    });
    if (cover == covers.end()) return Fail("the vault has no such moment");
    RestorePlan other = TRY(MakePlan(*cover, plan.stop, plan.stop, plan.time, trust_, failed));
    other.inventory = plan.inventory;
    return other;
  }

  Result<std::unique_ptr<RestoreSource>> Pin(const RestorePlan& plan) override {
    const Period period = TRY(WalOf(plan.snapshot.period))->period();
    std::shared_ptr<File> pin = TRY(PinSnapshot(period, plan.snapshot));
    SnapshotIndex index = TRY(Snapshot::Load(period, plan.snapshot)).index;
    PinnedSource::Wals wals;
    for (const auto& [from, number] : plan.periods) wals[from] = TRY(WalOf(number));
    return std::make_unique<PinnedSource>(period, std::move(pin), std::move(index), std::move(wals),
                                          plan.stop);
  }

  Result<> ReadPatch(const SnapshotId& patch, const std::function<Result<>(ByteView)>& visit) override {
    const PinnedCopy copy = TRY(PinnedCopy::Open(TRY(WalOf(patch.period))->period(), patch));
    return copy.ForEachFrame(
        [&](const Frame& frame) -> Result<> { return visit(TRY(frame.Open()).content); });
  }

 private:
  Result<std::shared_ptr<PeriodWal>> WalOf(uint32_t period) const {
    for (const std::shared_ptr<PeriodWal>& wal : periods_) {
      if (wal->period().number() == period) return wal;
    }
    return Fail(fmt::format("the vault has no period {}", period), "`pgdiode past` lists them");
  }

  Result<std::vector<Cover>> AllCovers(bool vouched, Trust trust, Patches patches = Patches::kAny) const {
    std::vector<Cover> covers;
    const auto branches =
        std::ranges::find_if(periods_, [](const auto& wal) { return wal->period().is_branch(); });
    for (const std::shared_ptr<PeriodWal>& wal : std::span(periods_.begin(), branches))
      std::ranges::move(TRY(FindCovers(wal, vouched, trust, covers, patches)), std::back_inserter(covers));
    ForgetUndoneLeaps(covers);
    for (const std::shared_ptr<PeriodWal>& wal : std::span(branches, periods_.end())) {
      std::vector<Cover> own = TRY(FindCovers(wal, vouched, trust, covers, patches));
      ForgetUndoneLeaps(own);
      std::ranges::move(own, std::back_inserter(covers));
    }
    return WithoutTimesOfOtherHistories(std::move(covers), periods_);
  }

  static std::vector<Cover> Within(std::vector<Cover> covers, uint32_t period) {
    std::erase_if(covers, [&](const Cover& cover) { return period != 0 && cover.span.period != period; });
    return covers;
  }

  // Damage can make a moment look expired, or yet to come.
  RestoreRefusal WithDamage(RestoreRefusal refusal) const {
    for (const std::shared_ptr<PeriodWal>& wal : periods_) {
      Result<> sound = wal->CheckUnbroken();
      if (const auto context = WalContext::LoadAny(wal->period()); !context && wal->total())
        sound = Fail(context.error());
      if (const auto missing = wal->period().MissingSnapshots(); sound && missing && !missing->empty())
        sound = wal->period().Damaged(SnapshotName(missing->front()), "is missing");
      if (!sound) refusal.error.hint += ". Some moments are lacking because " + sound.error().message;
    }
    return refusal;
  }

  // Says if a cover would have it with all snapshots trusted, or with all keys in force too.
  template <typename At>
  Result<Distrust> FindDistrust(At at, uint32_t period) const {
    for (const bool vouched : {true, false}) {
      if (!CoversOf(Within(TRY(AllCovers(vouched, Trust::kAny)), period), at).empty())
        return vouched ? Distrust::kSnapshot : Distrust::kKey;
    }
    return Distrust::kNone;
  }

  // Whether it is of the last period's last stretch of the clock. No beacon comes for a branch.
  bool IsLast(const Cover& cover) const {
    const auto follows = [&](const std::shared_ptr<PeriodWal>& wal) {
      return !wal->period().is_branch() && wal->period().number() > cover.span.period;
    };
    const auto is_later = [&](const Cover& other) {
      return other.wal == cover.wal && other.clock.number > cover.clock.number;
    };
    return !cover.is_of_branch() && std::ranges::none_of(periods_, follows) &&
           std::ranges::none_of(covers_, is_later);
  }

  // The last period after `cover`'s that has the very same moment, or 0.
  template <typename At>
  uint32_t LaterPeriodWith(const Cover& cover, At at) const {
    const Result<StopPoint> stop = StopAt(cover, at);
    for (const Cover& other : boost::adaptors::reverse(covers_)) {
      if (!stop || stop->last_commit == WallTime() || other.span.period <= cover.span.period) break;
      if (!other.is_of_branch() && !CoversOf({other}, at).empty() &&
          StopAt(other, at).value_or(StopPoint()) == *stop)
        return other.span.period;
    }
    return 0;
  }

  template <typename At>
  // NOLINTNEXTLINE(misc-no-recursion): once at most
  Result<RestoreAnswer> Resolve(At at, uint32_t period) const {
    const std::vector<Cover> covers = Within(covers_, period);
    Meanings meanings;
    for (const Cover* cover : CoversOf(covers, at)) {
      const StopPoint stop = TRY(StopAt(*cover, at));
      const auto same = [&](const Meanings::value_type& other) {
        // Periods may overlap. Two that have one commit, to the microsecond, are one history up to there.
        if (stop.last_commit != WallTime()) return other.second == stop;
        // Nothing was committed between the two.
        return other.first->span.period == cover->span.period && other.second.lsn == cover->clock.from;
      };
      if (std::ranges::none_of(meanings, same)) meanings.emplace_back(cover, stop);
    }
    if (meanings.empty())
      return WithDamage(RefuseUncovered(Within(promised_, period), at, TRY(FindDistrust(at, period))));
    const Lsn limit = meanings.front().second.lsn;
    if constexpr (std::is_same_v<At, WallTime>) {
      for (auto& [cover, stop] : meanings) stop.lsn = TRY(EndOfLastTransaction(*cover, at, stop.lsn));
      // Two histories can go on differently after one commit.
      const auto repeats_first = [&](const Meanings::value_type& other) {
        return other.second.last_commit != WallTime() && other.second == meanings.front().second &&
               other.first->span.period != meanings.front().first->span.period;
      };
      meanings.erase(std::remove_if(meanings.begin() + 1, meanings.end(), repeats_first), meanings.end());
      const Cover* const first = meanings.front().first;
      if (const auto second = SecondOccurrence(*first, at, limit))
        meanings.emplace_back(first, StopPoint{*second});
    }
    if (meanings.size() > 1) return RefuseAmbiguous(covers, at, meanings);
    const Cover& cover = *meanings.front().first;
    const StopPoint& stop = meanings.front().second;
    WallTime time = std::max(stop.last_commit, cover.span.from);
    if constexpr (std::is_same_v<At, WallTime>) time = at;
    // A time can lie anywhere up to the next commit, which starts at `limit`.
    const Lsn reach = std::is_same_v<At, WallTime> ? limit + 1 : stop.lsn;
    // Damage to earlier WAL must not take this moment with it.
    SettingsOfMoment settings = FindSettings(cover, reach, time).value_or(SettingsOfMoment{limit});
    // An export has no settings, and an ended period that has taken one gets no later word of them.
    if (period == 0 && settings.gap && settings.gap->changed.empty()) {
      if (const uint32_t later = LaterPeriodWith(cover, at)) return Resolve(at, later);
    }
    if constexpr (std::is_same_v<At, WallTime>) {
      if (!settings.gap && IsLast(cover) && AwaitsLook(cover, at)) settings.gap.emplace();
      if (settings.gap) {
        WallTime& until = settings.gap->until;
        if (at < until && until <= cover.span.to)
          until = EndOfUnseenRestart(cover, until).value_or(std::nullopt).value_or(until);
        return RefuseUnknownSettings(at, stop.lsn, *settings.gap);
      }
      if (const std::optional<WallTime> until = TRY(EndOfUnseenRestart(cover, at))) {
        const uint32_t later = period == 0 ? LaterPeriodWith(cover, at) : 0;
        return later != 0 ? Resolve(at, later) : RefuseUnseenRestart(at, stop.lsn, *until);
      }
    }
    if (settings.gap) spdlog::warn("{}, so this restore may have the wrong values", settings.gap->Text());
    return TRY(MakePlan(cover, stop.lsn, std::min(settings.at, limit), time, trust_));
  }

  const Trust trust_;
  std::vector<std::shared_ptr<PeriodWal>> periods_;
  std::vector<Cover> covers_;
  std::vector<Cover> promised_;  // These are listed. A restore also tries the others.
};

}  // namespace
}  // namespace vault

Result<std::unique_ptr<Vault>> Vault::Open(Disk& disk, const Path& directory, const VaultKeys& keys,
                                           Trust trust) {
  auto opened = std::make_unique<vault::OpenVault>(trust);
  TRY(opened->Load({&disk, directory, keys}));
  return opened;
}

}  // namespace pgdiode
