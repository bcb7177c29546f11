#include "receiver/receiver.h"

#include "link/spool/backfill_run.h"
#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

constexpr const char* kStateName = "state";
constexpr const char* kFindingsName = "findings";
constexpr const char* kImportingName = "importing";
constexpr Duration kSweepInterval = 1s;
constexpr size_t kMaxWanted = 8;
constexpr Duration kFibreSilence = 1s;
constexpr Duration kPeerWait = 100ms;
// After an import, the spool may pass its target by this much, which is within SpaceLimit's ceiling.
constexpr Duration kSlackAfterImport = 10min;
constexpr uint64_t kTargetPerSlack = 30;
// Of the room that it has, fountain symbols may take a half and blends a quarter.
constexpr uint64_t kRoomPerScratch = 2;
constexpr uint64_t kRoomPerBlends = 4;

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

void Receiver::Take(std::span<const ByteView> datagrams, Instant at, WallTime wall, size_t fibre) {
  PacketOpener& opener = openers_.at(fibre);
  Counters counted;
  unneeded_ = {};
  for (const ByteView datagram : datagrams) {
    const auto packet = opener.Open(datagram);
    if (packet) {
      meters_.at(fibre).With(
          [&](LinkMeter& meter) { meter.Note(datagram.size() + kFramingBytes, opener.missed(), at); });
      // Repair is collected by count, so a symbol that both fibres bring must count once.
      const bool by_count = packet->type == PacketType::kFountain || packet->type == PacketType::kBlend;
      if (by_count && openers_.at(1 - fibre).MayHaveOpened(datagram)) {
        ++counted.unneeded;
      } else {
        TakePacket(*packet, at, wall, counted);
      }
      continue;
    }
    if (packet.error() == Rejection::kReplayed && !opener.replayed_beacon().empty()) {
      const std::lock_guard lock(mutex_);
      beacons_.CheckReplay(opener.replayed_beacon());
    }
    counted.malformed += packet.error() == Rejection::kMalformed;
    counted.other_version += packet.error() == Rejection::kOtherVersion;
    counted.other_key += packet.error() == Rejection::kOtherKey;
    counted.bad_seal += packet.error() == Rejection::kBadSeal;
    counted.replayed += packet.error() == Rejection::kReplayed;
  }
  counters_.With([&](Counters& total) {
    total.packets += datagrams.size();
    total.missed = openers_[0].missed() + openers_[1].missed();
    for (const auto field :
         {&Counters::unneeded, &Counters::malformed, &Counters::other_version, &Counters::other_key,
          &Counters::bad_seal, &Counters::replayed, &Counters::bad_frame}) {
      total.*field += counted.*field;
    }
  });
}

bool Receiver::Awaits(ByteView datagram) const {
  const Packet claimed = ClaimedPacket(datagram);
  return claimed.type == PacketType::kBeacon || claimed.type == PacketType::kExpress ||
         (claimed.type == PacketType::kFragment && !spool_->Holds(claimed.range));
}

void Receiver::TakeBeacon(ByteView beacon, Instant at, WallTime wall, Counters& counted) {
  std::unique_lock lock(mutex_);
  const BeaconTracker::Outcome outcome = beacons_.Offer(beacon, at, wall);
  counted.bad_frame += outcome == BeaconTracker::Outcome::kForged;
  fibre_heard_ = at;
  if (outcome == BeaconTracker::Outcome::kNew) AnnounceBeacon(lock);
}

// It releases the lock first, which those who wake will need.
void Receiver::AnnounceBeacon(std::unique_lock<std::mutex>& lock) {
  const RunId run = beacons_.latest()->beacon.run;
  const bool other_run = plants_run_.exchange(run) != run;
  lock.unlock();
  beacons_heard_.Notify();
  if (other_run) frames_stored_.Notify();  // See IsAtEnd().
}

bool Receiver::IsAtEnd(RunId run, uint64_t position) const {
  if (run != plants_run_) return false;
  const Intervals held = spool_->Held(run);
  return !held.empty() && held.rbegin()->upper() == position;
}

void Receiver::TakePacket(const Packet& packet, Instant at, WallTime wall, Counters& counted) {
  if (packet.type == PacketType::kBeacon) return TakeBeacon(packet.payload, at, wall, counted);
  if (packet.type == PacketType::kExpress) {
    counted.bad_frame += !express_.With([&](ExpressStore& store) { return store.Add(packet, at); });
    return;
  }
  if (packet.type == PacketType::kBlend || packet.type == PacketType::kRecipe)
    return TakeBlend(packet, at, counted);
  if (packet.range == unneeded_ || spool_->Holds(packet.range) || retention_.Refuses(packet.range)) {
    unneeded_ = packet.range;
    ++counted.unneeded;
    return;
  }
  if (packet.type == PacketType::kFragment) return TakeFragment(packet, at, counted);
  SpillFragments(at);  // They count towards its range too.
  PutOnDisk(packet, at, counted);
}

void Receiver::TakeFragment(const Packet& packet, Instant at, Counters& counted) {
  bool full = false;
  auto frame = gatherer_.With([&](FrameGatherer& gatherer) -> std::optional<FrameGatherer::Gathered> {
    if (reassembler_.With(
            [&](const Reassembler& reassembler) { return reassembler.Collects(packet.range); })) {
      PutOnDisk(packet, at, counted);
      return std::nullopt;
    }
    counted.unneeded += !gatherer.Add(packet);
    full = gatherer.full();
    return gatherer.TakeIfWhole(packet.range);
  });
  if (frame) {
    MakeRoom(packet.range.bytes());
    NoteOutcome(PacketType::kFragment, frame->parity(), frame->Store(*spool_, check_));
  }
  if (full) SpillFragments(at);
}

void Receiver::SpillFragments(Instant now) {
  Counters counted_before;
  gatherer_.With([&](FrameGatherer& gatherer) {
    gatherer.Spill([&](const Packet& packet) {
      if (!spool_->Holds(packet.range) && !retention_.Refuses(packet.range))
        PutOnDisk(packet, now, counted_before);
    });
  });
}

void Receiver::PutOnDisk(const Packet& packet, Instant at, Counters& counted) {
  MakeRoom(packet.payload.size());
  const bool ready = reassembler_.With([&](Reassembler& reassembler) {
    const auto added = reassembler.Add(packet, at);
    if (!added) NoteDiskError(added.error());
    counted.unneeded += added && !*added;
    return reassembler.HasJob(packet.type);
  });
  if (ready && packet.type == PacketType::kFountain) solve_work_.Notify();
  if (ready && packet.type == PacketType::kFragment) {
    while (SolveNext(PacketType::kFragment)) {
    }
  }
}

void Receiver::TakeBlend(const Packet& packet, Instant at, Counters& counted) {
  if (!unblender_.With([&](const Unblender& unblender) { return unblender.Wants(packet); })) {
    ++counted.unneeded;
    return;
  }
  MakeRoom(packet.payload.size());
  unblender_.With([&](Unblender& unblender) {
    const auto added = unblender.Add(packet, retention_, at);
    if (!added) NoteDiskError(added.error());
    counted.unneeded += added && !*added;
    if (unblender.HasJob()) solve_work_.Notify();
  });
}

bool Receiver::Solve() {
  return SolveNext(PacketType::kFountain) || SolveNext(PacketType::kFragment) || SolveBlend();
}

bool Receiver::SolveBlend() {
  const auto job = unblender_.With([](Unblender& unblender) { return unblender.NextJob(); });
  if (!job) return false;
  MakeRoom(size_t{job->symbols} * job->name.symbol_size);
  const auto outcome = job->Run(*spool_, check_);
  NoteOutcome(PacketType::kBlend, std::min(job->symbols, job->name.count), outcome);
  unblender_.With([&](Unblender& unblender) {
    unblender.Finish(*job, outcome);
    if (unblender.HasJob()) solve_work_.Notify();
  });
  return true;
}

void Receiver::NoteOutcome(PacketType code, uint64_t missing, const Result<SolveJob::Outcome>& outcome) {
  frames_stored_.Notify();
  if (!outcome) return NoteDiskError(outcome.error());
  counters_.With([&](Counters& counters) {
    counters.bad_frame += *outcome == SolveJob::Outcome::kBadFrames;
    counters.fountain_retries += *outcome == SolveJob::Outcome::kNeedsMore;
    if (*outcome != SolveJob::Outcome::kRebuilt) return;
    ++(code == PacketType::kFragment ? counters.frames_live : counters.fountain_solves);
    counters.blend_solves += code == PacketType::kBlend;
    counters.largest_solve = std::max(counters.largest_solve, missing);
  });
}

bool Receiver::SolveNext(PacketType code) {
  const auto job = reassembler_.With([&](Reassembler& reassembler) { return reassembler.NextJob(code); });
  if (!job) return false;
  MakeRoom(std::min(job->repair.size() * job->range.symbol_size, job->range.bytes()));
  const auto outcome = job->Run(*spool_, check_);
  NoteOutcome(code, std::min<size_t>(job->repair.size(), job->range.count), outcome);
  const size_t open_segments = reassembler_.With([&](Reassembler& reassembler) {
    reassembler.Finish(*job, outcome);
    return reassembler.open_segments();
  });
  counters_.With([&](Counters& counters) {
    counters.most_open_segments = std::max(counters.most_open_segments, open_segments);
  });
  return true;
}

void Receiver::NoteDiskError(const Error& error) {
  counters_.With([](Counters& counters) { ++counters.disk_errors; });
  if (error.code == kDiskFull) space_.NoteFull();
  if (!disk_failed_.exchange(true)) troubles_.Set("disk", error.Text());
}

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

std::vector<RunSummary> Receiver::Offered() const {
  std::vector<RunSummary> runs = spool_->Runs();
  for (RunSummary& run : runs) run.held -= revoked_.Of(run.run);
  std::erase_if(runs, [](const RunSummary& run) { return run.held.empty(); });
  return runs;
}

Intervals Receiver::RepairableHoles() const {
  const auto heard = beacon();
  if (!heard || !heard->beacon.plant) return {};
  const Beacon::Plant& plant = *heard->beacon.plant;
  const Intervals held = HeldLog(retention_.OfPresentHistory(spool_->Runs()), plant.system_id);
  if (held.empty()) return {};
  const Lsn from = std::max(held.begin()->lower(), retention_.FloorOf(heard->beacon.run).position);
  return (plant.held & Interval(from, plant.cut.lsn)) - HeldLog(Offered(), plant.system_id);
}

Intervals Receiver::ReportedHoles() const {
  const Intervals holes = RepairableHoles();
  if (holes.empty()) return {};
  std::vector<RunSummary> runs = retention_.OfPresentHistory(spool_->Runs());
  std::erase_if(runs, [](const RunSummary& run) { return IsBackfillRun(run.run); });
  const Intervals logged = AllWal(runs);
  return logged.empty() ? Intervals() : holes - Interval(0, logged.begin()->lower());
}

// Holes from here on are filled by repair, or by copying from a peer.
Lsn Receiver::CollectedFrom() const {
  const auto heard = beacon();
  const Intervals at_sender = heard && heard->beacon.plant ? heard->beacon.plant->held : Intervals();
  return std::max(retention_.EvictedTo(), at_sender.empty() ? 0 : at_sender.rbegin()->lower());
}

Intervals Receiver::Obtainable(uint64_t system_id) {
  std::vector<RunSummary> runs = Offered();
  upstreams_.AddOffers(runs, CollectedFrom());
  const auto heard = beacon();
  if (!heard) return HeldLog(runs, system_id);
  runs = retention_.OfPresentHistory(std::move(runs));
  const Intervals at_sender = heard->beacon.plant ? heard->beacon.plant->held : Intervals();
  return HeldLog(runs, system_id) + (at_sender - Interval(0, retention_.FloorPositions()[0]));
}

Catalog Receiver::Describe(const DescribeRequest& request, Instant now) {
  Catalog catalog{.runs = Offered(), .evicted = retention_.FloorPositions()};
  if (const uint64_t held = spool_->bytes(); held > settings_.quota && settings_.disk != 0)
    std::tie(catalog.disk, catalog.borrowed_bytes) = std::pair(settings_.disk, held - settings_.quota);
  // A mirror must not wait for a repair that will be refused. It resumes if sound frames come after all.
  Intervals refused = check_.revoked();
  for (const RunSummary& run : spool_->Runs()) {
    if (!run.facts.is_copy) refused += revoked_.Of(run.run);
  }
  // But a plant that has no sound key yet is only silent, whatever was on its way at the revocation.
  const auto heard = refused.empty() ? std::nullopt : beacon();
  if (heard && Beacon::Parse(heard->bytes, verifier_) && !(refused &= RepairableHoles()).empty()) {
    Lsn& evicted = catalog.evicted[heard->beacon.run];
    evicted = std::max(evicted, refused.rbegin()->upper());
  }
  // Only mirrors are offered peers' WAL. Two peers would offer each other's for ever.
  upstreams_.AddOffers(catalog.runs, request.mirror.empty() ? std::nullopt : std::optional(CollectedFrom()));
  std::unique_lock lock(mutex_);
  mirrors_.NoteDescribe(request, now);
  takers_.NoteDescribe(request, now);
  catalog.importing = importing_;
  bool decided = beacons_.Learn(request.offset);
  decided |= beacons_.Learn(request.roll);
  catalog.TakeBeacons(beacons_, now);
  // What a mirror may replay, an export must find vouched for when this receiver has stopped.
  decided |= catalog.roll != saved_roll_;
  catalog.has_fibre = fibre_heard_.has_value();
  testimonies_.NoteNeed(request.mirror, request.needs_copy);
  catalog.testimony = testimonies_.About(request.mirror);
  lock.unlock();
  // The reply tells an operator whether a decision was taken, which it is only once it is on the disk.
  const bool ordered = request.mirror.empty() &&
                       (request.offset.decided_at != WallTime() || request.roll.named_at() != WallTime());
  if ((decided || ordered) && !SaveFindings() && ordered) {
    catalog.offset = {};
    catalog.roll = {};
  }
  return catalog;
}

Result<std::vector<Frame>> Receiver::Fetch(const FetchRequest& request, Spool::Cursor& cursor) {
  std::vector<Frame> frames;
  if (request.waiting_until == 0) {
    if (!request.scouting) retention_.NoteFetch(request.run, request.from, maintained_at_);
    const uint64_t from = std::max(request.from, request.sent_to);
    frames = TRY(revoked_.ReadSound(request.run, from, request.until, cursor));
    if (frames.empty())
      frames = upstreams_.Forward(
          {.run = request.run, .from = from, .until = request.until, .forwarded = request.forwarded});
  }
  if (!request.statement && request.builder.empty()) return frames;
  const std::vector<Frame> none;
  const std::vector<Frame>& served = request.mode == FetchRequest::Mode::kPeek ? none : frames;
  std::unique_lock lock(mutex_);
  takers_.NoteFetch(request, served);
  if (!request.statement) return frames;
  mirrors_.NoteFetch(request, maintained_at_);
  const bool other_run = testimonies_.Note(*request.statement, served, request.run,
                                           std::max(request.sent_to, request.waiting_until));
  lock.unlock();
  // A new database opens on this reply, so a crash should not bring back the record of the one before.
  if (other_run) Save();
  return frames;
}

DescribeRequest Receiver::AskPeer(Instant now) const {
  const std::lock_guard lock(mutex_);
  return {.mirrors = mirrors_.Own(now)};
}

std::vector<RunId> Receiver::HeardRuns() const {
  const std::lock_guard lock(mutex_);
  return beacons_.HeardRuns();
}

std::vector<MirrorPlace> Receiver::Mirrors(const Interval& wal, Instant now) const {
  const std::lock_guard lock(mutex_);
  return mirrors_.For(wal, now);
}

bool Receiver::FibreIsSilent(Instant now) const {
  const std::lock_guard lock(mutex_);
  return !fibre_heard_ || now - *fibre_heard_ > kFibreSilence;
}

std::optional<FetchRequest> Receiver::NextFrame(Instant now) const {
  if (!FibreIsSilent(now)) return std::nullopt;
  std::unique_lock lock(mutex_);
  if (!beacons_.latest()) return std::nullopt;
  const RunId live = beacons_.latest()->beacon.run;
  lock.unlock();
  const Intervals held = spool_->Held(live) + Interval(0, retention_.FloorOf(live).position);
  if (held.empty()) return std::nullopt;
  return FetchRequest{live, held.rbegin()->upper(), UINT64_MAX, kPeerWait};
}

std::vector<FetchRequest> Receiver::Wanted(const Catalog& peer, Instant now, WallTime wall) {
  std::unique_lock lock(mutex_);
  const bool news = peer.OfferBeacons(beacons_, now, wall);
  const RunId live = beacons_.latest() ? beacons_.latest()->beacon.run : 0;
  news ? AnnounceBeacon(lock) : lock.unlock();
  std::optional<FetchRequest> next_frame = NextFrame(now);
  if (next_frame && !peer.Find(next_frame->run)) next_frame.reset();

  std::vector<RunSummary> runs = peer.runs;
  std::sort(runs.begin(), runs.end(), [&](const RunSummary& a, const RunSummary& b) {
    return std::tuple(a.run == live, !a.facts.is_copy, a.facts.time) >
           std::tuple(b.run == live, !b.facts.is_copy, b.facts.time);
  });
  std::vector<FetchRequest> wanted;
  for (const RunSummary& run : runs) {
    // Older WAL would only be evicted again, or evict what follows it.
    const Lsn floor = std::max(retention_.FloorOf(run.run).position,
                               run.facts.is_copy || run.run == live ? 0 : retention_.EvictedTo());
    const Intervals held = spool_->Held(run.run) + Interval(0, floor);
    const Intervals lacking = retention_.Crowded(now) ? Intervals() : run.held - held;
    for (auto hole = lacking.rbegin(); hole != lacking.rend() && wanted.size() < kMaxWanted; ++hole) {
      const bool is_next = next_frame && next_frame->run == run.run && !held.empty() &&
                           hole->lower() == held.rbegin()->upper();
      wanted.push_back(is_next ? *next_frame : FetchRequest{run.run, hole->lower(), hole->upper()});
    }
  }
  if (next_frame && wanted.empty()) wanted.push_back(*next_frame);
  return wanted;
}

Result<> Receiver::CheckSigned(const Frame& frame) {
  if (frame.SignedBy(verifier_)) return {};
  counters_.With([](Counters& counters) { ++counters.bad_frame; });
  return Fail(fmt::format("a frame is not signed by historian \"{}\"", verifier_.historian()),
              "check that it comes from this historian's sender, and that the keys are of one set");
}

Result<> Receiver::Store(const std::vector<Frame>& frames, Origin origin) {
  for (const Frame& frame : frames) {
    const SymbolRange& place = frame.header().place;
    if (origin == Origin::kPeer && spool_->Holds(place)) continue;
    if (origin != Origin::kCopyImport) TRY(CheckSigned(frame));
    MakeRoom(place.bytes());
    if (auto stored = spool_->Put(frame); !stored) {
      NoteDiskError(stored.error());
      return stored;
    }
    counters_.With([&](Counters& counters) { counters.frames_from_peers += origin == Origin::kPeer; });
    frames_stored_.Notify();
  }
  if (origin != Origin::kMedia) return {};
  Vouch(frames);
  return spool_->Sync();
}

void Receiver::NoteImport(const Interval& wal, Instant now) {
  slack_until_ = now + kSlackAfterImport;
  const std::lock_guard lock(mutex_);
  imported_ = wal;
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
