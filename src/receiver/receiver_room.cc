// How a Receiver keeps its spool durable and within its quota.
#include "receiver/receiver.h"

namespace pgdiode {
namespace {

constexpr Duration kSweepInterval = 1s;
// After an import, the spool may pass its target by this share, which is within SpaceLimit's ceiling.
constexpr uint64_t kTargetPerSlack = 30;

}  // namespace

uint64_t Receiver::ScratchBytes() {
  return reassembler_.With([](const Reassembler& reassembler) {
    return reassembler.scratch_bytes() + 4096 * reassembler.open_segments();
  }) + unblender_.With([](const Unblender& unblender) { return unblender.scratch_bytes(); });
}

uint64_t Receiver::EvictionTarget() const {
  const uint64_t target = SpaceLimit(room_).target();
  return target + (maintained_at_.load() < slack_until_.load() ? target / kTargetPerSlack : 0);
}

void Receiver::MakeRoom(uint64_t bytes) {
  bytes += claimed_;
  const uint64_t more = ScratchBytes() + bytes;
  const SpaceLimit room(room_);
  if (spool_->bytes() + more <= room.ceiling()) return;
  const uint64_t target = EvictionTarget();
  Trim(target - std::min(target, more), maintained_at_);
  // The segment that is arriving cannot go, and may be large beside a small quota.
  const uint64_t wanted = spool_->bytes() + ScratchBytes() + bytes;
  if (wanted <= room.ceiling()) return;
  unblender_.With([&](Unblender& unblender) { unblender.Free(wanted - room.ceiling()); });
}

// Room that is made before a solve may be gone by its end, and several threads store frames at once.
Result<> Receiver::Put(const Frame& frame) {
  const uint64_t bytes = frame.header().place.bytes();
  claimed_ += bytes;
  MakeRoom(0);
  Result<> stored = spool_->Put(frame);
  claimed_ -= bytes;
  return stored;
}

void Receiver::Borrow() {
  const auto heard = beacon();
  const uint64_t senders = heard ? heard->beacon.limits.spool_quota_bytes : 0;
  // To give room back costs WAL, so that takes a trusted beacon.
  wanted_quota_ = heard && roll().Vouched(heard->beacon.run) ? senders : std::max(wanted_quota_, senders);
  const uint64_t free = wanted_quota_ > settings_.quota ? settings_.free_bytes() : 0;
  quota_ = settings_.loan.Quota(settings_.quota, wanted_quota_, spool_->bytes() + ScratchBytes(), free);
  senders_quota_ = senders;
  retention_.SetCapacity(SpaceLimit(quota_).target());
}

// What it has of a full disk stands in for the quota, for the scratch files too. The squeezed size is
// that quota's target.
void Receiver::HoldRoom(Instant now) {
  const auto squeezed = space_.Squeeze(spool_->bytes() + ScratchBytes(), now);
  Borrow();
  const uint64_t room = std::min(quota(), squeezed ? *squeezed / 15 * 16 : UINT64_MAX);
  squeezed_ = room < quota();
  room_ = room;
  if (std::exchange(scratch_room_, room) != room) {
    reassembler_.With([&](Reassembler& reassembler) { reassembler.SetLimit(room / kRoomPerScratch, now); });
    unblender_.With([&](Unblender& unblender) { unblender.SetLimit(room / kRoomPerBlends); });
  }
  if (!squeezed_) retention_.EndShortage();
  const uint64_t target = EvictionTarget();
  Trim(target - std::min(target / 2, ScratchBytes()), now);
  const bool awaited = retention_.BackfillAwaited();
  reassembler_.With([&](Reassembler& reassembler) { reassembler.SetBackfillAwaited(awaited); });
  MakeRoom(0);  // Scratch files can take more than that has left for them.
}

// A mirror must not wait for a hole that the quota has no room to repair.
void Receiver::GiveUpHoles(Instant now) {
  if (squeezed_) return;
  for (const SegmentId& id : reassembler_.With([](const Reassembler& r) { return r.TooLarge(); })) {
    if (!retention_.GiveUp(id, now)) continue;
    reassembler_.With([&](Reassembler& reassembler) { reassembler.ForgetOverflows(id); });
    given_up_ = id;
  }
  const Error too_small{"it has given up a hole, since the quota leaves no room to repair it",
                        "raise spool.quota_mb to the sender's, and restart this receiver"};
  const bool lately = given_up_ && retention_.FloorOf(given_up_->run).segment == given_up_->number + 1;
  troubles_.Set("quota", lately ? too_small.Text() : "");
}

void Receiver::NoteMirrors(Instant now) {
  std::unique_lock lock(mutex_);
  std::vector<Shown> statements = testimonies_.Statements();
  const Interval imported = imported_;
  lock.unlock();
  retention_.NoteMirrors(std::move(statements));
  if (is_empty(imported)) return;
  Lsn lowest = UINT64_MAX;
  for (const MirrorPlace& mirror : Mirrors(imported, now)) lowest = std::min(lowest, mirror.position);
  lowest = std::max(lowest, imported.lower());
  retention_.NoteImport(imported, lowest < imported.upper() ? std::optional(lowest) : std::nullopt);
}

void Receiver::Trim(uint64_t limit, Instant now) {
  const auto reason = squeezed_ ? Retention::Reason::kDiskFull : Retention::Reason::kQuota;
  const auto heard = beacon();
  NoteMirrors(now);
  troubles_.Note("eviction",
                 retention_.Trim(limit, heard ? std::optional(heard->beacon) : std::nullopt, now, reason));
}

void Receiver::Maintain(Instant now) {
  if (auto synced = spool_->Sync(); !synced) NoteDiskError(synced.error());

  maintained_at_ = now;
  HoldRoom(now);

  if (now >= sweep_at_) {
    sweep_at_ = now + kSweepInterval;
    SpillFragments(now);
    GiveUpHoles(now);
    if (!check_.revoked().empty()) check_.KeepOnly(RepairableHoles());
    reassembler_.With([&](Reassembler& reassembler) {
      reassembler.Sweep(
          now, [&](const SegmentId& id, Instant since) { return retention_.EvictedSince(id, since); });
    });
    unblender_.With([&](Unblender& unblender) { unblender.Sweep(retention_, now); });
    solve_work_.Notify();
    SaveFindings();
    Save();
    if (!disk_failed_.exchange(false)) troubles_.Set("disk", "");
  }
  if (now >= scrub_at_) {
    scrub_at_ = now + Spool::kScrubInterval;
    spool_->ScrubNext();
  }
}

}  // namespace pgdiode
