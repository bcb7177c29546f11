#include "past/keeper/vault_recorder.h"

#include "mirror/halts.h"
#include "mirror/seeder.h"
#include "mirror/succession.h"
#include "past/keeper/receivers_copy.h"
#include "past/vault/period_wal.h"
#include "standby/process/pgdata.h"

namespace pgdiode {
namespace {

constexpr Duration kStep = 1s;
// WAL that the sender cannot repair is given up soon only if every receiver says that it lacks it.
constexpr Duration kPatience = 3s, kPatienceWithSilentReceivers = 10min;

}  // namespace

VaultRecorder::VaultRecorder(const MirrorConfig& config, vault::Store store, const VaultInbox& inbox,
                             Replica& replica, const std::stop_token& stop)
    : config_(config),
      store_(std::move(store)),
      inbox_(inbox),
      replica_(replica),
      stop_(stop),
      feed_(config, replica.follower(), stop) {}

Result<> VaultRecorder::Written(Result<> outcome) {
  if (!outcome) {
    writer_.reset();
    attached_ = false;
  }
  return outcome;
}

// Later WAL counts too, since it may be needed to prove that an earlier run is of this history.
bool VaultRecorder::IsOnItsWay(const Outlook& outlook) const {
  Follower::View log = replica_.follower().view();
  log.pinned = false;  // Any run may have the WAL from before this database was built.
  const StandbyStatus standby;
  const Situation situation{outlook, log, standby, Now()};
  // While the sender is unheard, no later WAL comes that waiting could lose.
  if (outlook.answering == 0 || situation.plant() == nullptr) return true;
  const Intervals offered = situation.Offered();
  const Intervals coming = Repairable(situation, sender_runs_) - offered;
  const Lsn from = writer_->end();
  const Lsn reach = std::min(ReachFrom(offered + coming, from), situation.tip());
  return reach > from && intersects(coming, Interval(from, reach));
}

bool VaultRecorder::GivesUp(const Outlook& outlook) {
  if (IsOnItsWay(outlook)) {
    missing_since_.reset();
    return false;
  }
  if (!missing_since_) missing_since_ = Now();
  const Duration patience = outlook.silent.empty() ? kPatience : kPatienceWithSilentReceivers;
  return !stop_.stop_requested() && Now() - *missing_since_ >= patience;
}

Result<bool> VaultRecorder::Step(const Outlook& outlook, const vault::KeeperTime& now) {
  if (outlook.heard && outlook.heard->beacon.plant) sender_runs_.Note(outlook.heard->beacon);
  if (writer_ && !store_.disk->Exists(writer_->period().PathOf("")))
    TRY(Written(Fail("its last period has been removed")));
  if (!attached_) TRY(Attach(outlook, now));
  return attached_ ? Copy(outlook, now) : true;
}

// A run is one history, so the branch continues the period if both have its last byte from the same run.
// Otherwise the digests must prove it, as they do when a mirror changes runs.
Result<std::optional<bool>> VaultRecorder::ContinuesPeriod() {
  const Lsn end = writer_->end();
  const Branch branch = replica_.follower().branch();
  const LogPoint& tip = branch.tip.point;
  if (branch.LegAt(std::max(end - 1, branch.legs.front().from))->first == writer_->run())
    return end <= tip.lsn ? std::optional(true) : std::nullopt;  // It may yet turn to another run.
  if (tip.lsn < end) return false;

  const auto wal = TRY(vault::PeriodWal::Open(writer_->period()));
  if (TRY(wal->ContextAt(end - 1)).layout != branch.layout) return false;
  const Lsn start = branch.layout.SegmentStart(end - 1);
  LogHasher hasher(branch.layout, start, TRY(wal->FrameHolding(start))->header().digest.previous);
  Timeline timeline = 0;
  while (hasher.position() < end) {
    const auto frame = TRY(wal->FrameHolding(hasher.position()));
    if (Continue(hasher, timeline, frame->header(), TRY(frame->Open())) == Kinship::kDiffers) return false;
    timeline = frame->header().timeline;
  }
  if (tip.lsn == end) return Compare(hasher.point(timeline), tip) == Kinship::kSame;
  const std::optional<Frame> next = TRY(feed_.ReadFrame(end));
  if (!next) return std::nullopt;
  return Continue(hasher, timeline, next->header(), TRY(next->Open())) == Kinship::kSame;
}

Result<> VaultRecorder::Attach(const Outlook& outlook, const vault::KeeperTime& now) {
  if (!writer_) {
    const std::vector<vault::Period> periods = TRY(vault::Period::List(store_));
    if (periods.empty()) return BeginPeriod(outlook, 0, now, "the vault is new");
    writer_ = TRY(vault::WalWriter::Resume(periods.back(), {}));
    if (!writer_ && TRY(periods.back().RemoveIfEmpty())) return {};
    if (!writer_) return BeginPeriod(outlook, 0, now, "the end of the last one is damaged or missing");
  }
  const Result<std::optional<bool>> continues = ContinuesPeriod();
  if (!continues && !GivesUp(outlook)) return Fail(continues.error());
  if (!continues || *continues == false)
    return BeginPeriod(outlook, 0, now, "a gap or a fork follows the last one");
  attached_ = continues->has_value();
  missing_since_.reset();
  return {};
}

// It begins with the plant's newest copy if the receivers have all WAL since, and otherwise where the
// standby's next snapshot can start. The copy must start beyond `after`.
Result<> VaultRecorder::BeginPeriod(const Outlook& outlook, Lsn after, const vault::KeeperTime& now,
                                    std::string_view why) {
  attached_ = false;
  const Branch branch = replica_.follower().branch();
  const WalLayout& layout = branch.layout;
  const Lsn restartpoint = RestartPoint(PgdataOf(replica_.directory()));
  if (restartpoint == 0) return Fail("cannot read the standby's pg_control");
  vault::WalContext context{layout, branch.tip.point.lsn, 0, branch.histories, branch.inventory};
  Lsn start = layout.SegmentStart(restartpoint);
  if (const RunSummary* copy = ReceiversCopy::Newest(outlook, layout.system_id)) {
    const Lsn from = layout.SegmentStart(copy->facts.log_start);
    if (from > after && from < start &&
        ReachFrom(HeldLog(outlook.catalog.runs, layout.system_id), from) >= start && feed_.ReadFrame(from)) {
      context.inventory = TRY(ReceiversCopy(config_, inbox_, outlook, *copy, stop_).ReadFacts()).inventory;
      start = from;
    }
  }
  const std::optional<Frame> first = TRY(feed_.ReadFrame(start));
  if (!first) return {};

  TRY(Close(now));
  const Lsn last_end = writer_ ? writer_->end() : start;
  const vault::Period period = TRY(vault::Period::Create(store_));
  writer_ = std::make_unique<vault::WalWriter>(period, context, start, vault::WalWriter::Limits());
  TRY(Written(writer_->Add(*first, now)));
  TRY(Written(writer_->Sync(now)));
  attached_ = true;
  missing_since_.reset();
  std::string text =
      fmt::format("period {} of the vault begins at {}, as {}", period.number(), FormatLsn(start), why);
  const bool lacks = last_end < start;
  if (lacks)
    text += fmt::format(". It gives up the WAL from {} to there, with its moments", FormatLsn(last_end));
  spdlog::log(lacks ? spdlog::level::warn : spdlog::level::info, "{}", text);
  config_.logbook->Note("vault", text);
  const std::vector<vault::Period> periods = TRY(vault::Period::List(store_));
  if (periods.size() < 2) return {};
  TRY(period.WriteReceipt(vault::kEarlierPeriodReceipt));
  return periods[periods.size() - 2].WriteReceipt(vault::kLaterPeriodReceipt);
}

Result<bool> VaultRecorder::Copy(const Outlook& outlook, const vault::KeeperTime& now) {
  const Lsn goal = replica_.follower().end().lsn;
  for (const Instant deadline = Now() + kStep; writer_->end() < goal && Now() < deadline;) {
    const Result<std::optional<Frame>> frame = feed_.ReadFrame(writer_->end());
    if (!frame) {
      TRY(Written(writer_->Sync(now)));
      if (!GivesUp(outlook)) return Fail(frame.error());
      // The mirror itself fetches again what it needs, and a period could not begin beyond that.
      const WalLayout layout = replica_.follower().branch().layout;
      if (writer_->end() >= layout.SegmentStart(RestartPoint(PgdataOf(replica_.directory()))))
        return Fail(frame.error());
      TRY(BeginPeriod(outlook, writer_->end(), now, "nobody has the WAL after the last one any more"));
      return false;
    }
    missing_since_.reset();
    if (!*frame) break;
    TRY(Written(writer_->Add(**frame, now)));
  }

  // Only a beacon of this history can say that it has had no more commits.
  if (outlook.heard && (!beacon_ || beacon_->run != outlook.heard->beacon.run)) {
    const Beacon& beacon = outlook.heard->beacon;
    const bool ours = beacon.plant && beacon.plant->clock != WallTime() && outlook.plants != Plants::kTwo &&
                      (beacon.run == writer_->run() ||
                       Compare(beacon.plant->cut, replica_.follower().view().tip.point) == Kinship::kSame);
    beacon_ = ours ? std::optional(beacon) : std::nullopt;
  }
  if (beacon_ && beacon_->plant->committed <= writer_->end()) {
    const Beacon::Plant plant = *std::exchange(beacon_, std::nullopt)->plant;
    // An older word from the primary could pass for a step back of its clock.
    if (plant.silence <= 1s) writer_->NoteQuiet(plant.committed, plant.clock - plant.silence, now);
  }
  TRY(Written(writer_->Sync(now)));
  return writer_->end() >= std::min(goal, replica_.follower().Secure(0));
}

}  // namespace pgdiode
