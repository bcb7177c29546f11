// How a Receiver starts, and what it remembers. The files receiver_*.cc have its other jobs.
#include "receiver/receiver.h"

#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

constexpr const char* kStateName = "state";
constexpr const char* kFindingsName = "findings";

}  // namespace

Result<std::unique_ptr<Receiver>> Receiver::Open(Disk& disk, const ReceiverSettings& settings,
                                                 const KeyRing& link_key, const Verifier& verifier,
                                                 Instant now) {
  auto spool = TRY(Spool::Open(disk, settings.data_dir / "spool", verifier));
  auto reassembler =
      TRY(Reassembler::Open(disk, settings.data_dir / "scratch", settings.quota / kRoomPerScratch, *spool));
  auto unblender =
      TRY(Unblender::Open(disk, settings.data_dir / "blends", settings.quota / kRoomPerBlends, *spool));
  std::unique_ptr<Receiver> receiver(new Receiver(disk, settings, std::move(spool), std::move(reassembler),
                                                  std::move(unblender), link_key, verifier, now));
  if (const auto state = TRY(LoadState(disk, settings.data_dir / kStateName))) {
    ByteReader in(*state);
    receiver->beacons_.Restore(in);
    receiver->testimonies_.Restore(in);
    receiver->mirrors_.Recall(receiver->testimonies_.by_mirror(), now);
  }
  const Bytes findings = TRY(LoadState(disk, settings.data_dir / kFindingsName)).value_or(Bytes());
  ByteReader in(findings);
  if (!findings.empty()) receiver->beacons_.RestoreFindings(in);
  TRY(receiver->LoadRoll(in));
  const Bytes importing = TRY(LoadState(disk, settings.data_dir / kImportingName)).value_or(Bytes());
  for (ByteReader runs(importing); runs.rest().size() >= sizeof(RunId);)
    receiver->importing_.insert(runs.U64());
  // What it has borrowed stays until the sender is heard.
  if (const uint64_t held = receiver->spool_->bytes() + receiver->ScratchBytes(); held > settings.quota)
    receiver->wanted_quota_ = held + held / 8;
  receiver->Borrow();
  receiver->room_ = receiver->quota();
  ByteWriter out(receiver->saved_findings_);
  receiver->beacons_.SaveFindings(out);
  return receiver;
}

Receiver::Receiver(Disk& disk, ReceiverSettings settings, std::unique_ptr<Spool> spool,
                   Reassembler reassembler, Unblender unblender, const KeyRing& link_key,
                   const Verifier& verifier, Instant now)
    : disk_(disk),
      settings_(std::move(settings)),
      verifier_(verifier),
      spool_(std::move(spool)),
      retention_(*spool_, SpaceLimit(settings_.quota).target()),
      openers_{PacketOpener(link_key), PacketOpener(link_key)},
      reassembler_(std::move(reassembler)),
      unblender_(std::move(unblender)),
      express_(ExpressStore(verifier, now)),
      space_(settings_.quota),
      quota_(settings_.quota),
      room_(settings_.quota),
      maintained_at_(now),
      sweep_at_(now),
      scrub_at_(now + Spool::kScrubInterval),
      roll_file_(disk, settings_.data_dir),
      beacons_(verifier, settings_.max_skew) {}

// Formats 1 and 2 had a state and no roll. What they stored is vouched for, except the runs that format 2
// listed after its findings: the rivals, and then those that had been.
Result<> Receiver::LoadRoll(ByteReader& old_findings) {
  Roll roll = TRY(roll_file_.Load());
  if (!roll_file_.Exists() && disk_.Exists(settings_.data_dir / kStateName)) {
    std::set<RunId> doubted;
    for (uint32_t left = old_findings.U32(); left > 0 && old_findings.ok(); --left)
      roll.NoteRival({old_findings.U64()});
    for (uint32_t left = old_findings.U32(); left > 0 && old_findings.ok(); --left)
      doubted.insert(old_findings.U64());
    for (const RunSummary& run : spool_->Runs()) {
      if (!doubted.contains(run.run)) roll.Vouch(run.run);
    }
  }
  beacons_.Learn(roll);
  return {};
}

Bytes Receiver::EncodeState() const {
  Bytes bytes;
  ByteWriter out(bytes);
  const std::lock_guard lock(mutex_);
  beacons_.Save(out);
  testimonies_.Save(out);
  return bytes;
}

void Receiver::Save() {
  const std::lock_guard saving(save_mutex_);
  if (!roll_file_.Exists()) return;  // See LoadRoll().
  if (auto saved = SaveState(disk_, settings_.data_dir / kStateName, EncodeState()); !saved)
    NoteDiskError(saved.error());
}

// With clocks that agree and one plant, they change only as runs come and go.
bool Receiver::SaveFindings() {
  const std::lock_guard saving(save_mutex_);
  Bytes findings;
  ByteWriter out(findings);
  std::unique_lock lock(mutex_);
  beacons_.rivalry().KeepVouched(
      [&](RunId run) { return !spool_->Held(run).empty() || upstreams_.Offers(run); }, maintained_at_);
  beacons_.SaveFindings(out);
  const Roll roll = beacons_.rivalry().roll();
  lock.unlock();
  retention_.Disown(roll.Disowned());
  const auto roll_saved = roll_file_.Save(roll);
  lock.lock();
  saved_roll_ = roll;
  lock.unlock();
  if (!roll_saved) {
    NoteDiskError(roll_saved.error());
    return false;
  }
  if (findings == saved_findings_) return true;
  const auto saved = SaveState(disk_, settings_.data_dir / kFindingsName, findings);
  if (!saved) NoteDiskError(saved.error());
  saved_findings_ = saved ? std::move(findings) : Bytes();
  return saved.has_value();
}

void Receiver::NoteDiskError(const Error& error) {
  counters_.With([](Counters& counters) { ++counters.disk_errors; });
  if (error.code == kDiskFull) space_.NoteFull();
  if (!disk_failed_.exchange(true)) troubles_.Set("disk", error.Text());
}

std::optional<HeardBeacon> Receiver::beacon() const {
  const std::lock_guard lock(mutex_);
  return beacons_.latest();
}

ClockOffset Receiver::offset() const {
  const std::lock_guard lock(mutex_);
  return beacons_.offset();
}

Roll Receiver::roll() const {
  const std::lock_guard lock(mutex_);
  return beacons_.rivalry().roll();
}

std::vector<RunId> Receiver::HeardRuns() const {
  const std::lock_guard lock(mutex_);
  return beacons_.HeardRuns();
}

}  // namespace pgdiode
