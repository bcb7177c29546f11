// What a Receiver does for an Import and a CopyImport.
#include "link/spool/state_file.h"
#include "receiver/receiver.h"

namespace pgdiode {
namespace {

constexpr Duration kSlackAfterImport = 10min;  // For which the spool may pass its target a little.

}  // namespace

Intervals Receiver::Obtainable(uint64_t system_id) {
  std::vector<RunSummary> runs = Offered();
  upstreams_.AddOffers(runs, CollectedFrom());
  const auto heard = beacon();
  if (!heard) return HeldLog(runs, system_id);
  runs = retention_.OfPresentHistory(std::move(runs));
  const Intervals at_sender = heard->beacon.plant ? heard->beacon.plant->held : Intervals();
  return HeldLog(runs, system_id) + (at_sender - Interval(0, retention_.FloorPositions()[0]));
}

std::vector<MirrorPlace> Receiver::Mirrors(const Interval& wal, Instant now) const {
  const std::lock_guard lock(mutex_);
  return mirrors_.For(wal, now);
}

void Receiver::NoteImport(const Interval& wal, Instant now) {
  slack_until_ = now + kSlackAfterImport;
  const std::lock_guard lock(mutex_);
  imported_ = wal;
}

Intervals Receiver::NoteImportRead(const Intervals& wal) {
  const std::lock_guard lock(mutex_);
  return read_from_imports_ += wal;
}

void Receiver::BeginCopyImport(const std::vector<RunId>& passes, Lsn log_start, Instant now) {
  retention_.NoteImportedCopy(passes);
  NoteImport(Interval(log_start, log_start + 1), now);
  std::unique_lock lock(mutex_);
  takers_.ForgetFetches();
  for (const RunId pass : passes) importing_.erase(pass);
  importing_.insert(passes.back());
  lock.unlock();
  SaveImporting();
}

void Receiver::EndCopyImport(RunId last_pass) {
  std::unique_lock lock(mutex_);
  importing_.erase(last_pass);
  lock.unlock();
  SaveImporting();
}

// The next disk may come days later, and mirrors give up a copy that is not known to be arriving.
void Receiver::SaveImporting() {
  const std::lock_guard saving(save_mutex_);
  Bytes runs;
  std::unique_lock lock(mutex_);
  for (const RunId run : importing_) ByteWriter(runs).U64(run);
  lock.unlock();
  if (auto saved = SaveState(disk_, settings_.data_dir / kImportingName, runs); !saved)
    NoteDiskError(saved.error());
}

std::map<std::string, CopyTakers::Taker> Receiver::Takers() const {
  const std::lock_guard lock(mutex_);
  return takers_.by_name();
}

Result<bool> Receiver::MakeRoomForImport(uint64_t bytes, Instant now, bool of_copy) {
  const uint64_t limit = Collectable(SpaceLimit(room_).target());
  const uint64_t more = ScratchBytes() + bytes;
  const auto heard = beacon();
  NoteMirrors(now);
  TRY(retention_.MakeRoomForImport(limit - std::min(limit, more),
                                   heard ? std::optional(heard->beacon) : std::nullopt, now, of_copy));
  return spool_->bytes() + more <= limit;
}

void Receiver::CountImported(size_t frames) {
  counters_.With([&](Counters& counters) { counters.frames_from_media += frames; });
}

// The plant never names a run that was made for an export. Whoever imports it speaks for it.
void Receiver::Vouch(std::span<const Frame> frames) {
  std::unique_lock lock(mutex_);
  for (const Frame& frame : frames) beacons_.rivalry().Vouch(frame.header().place.segment.run);
  lock.unlock();
  SaveFindings();
}

}  // namespace pgdiode
