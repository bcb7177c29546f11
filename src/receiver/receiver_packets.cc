// How a Receiver turns packets into stored frames.
#include "receiver/receiver.h"

namespace pgdiode {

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
  if (other_run && fetches_linger_) frames_stored_.Notify();  // See IsAtEnd().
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
  if (frame) NoteOutcome(PacketType::kFragment, frame->parity(), frame->Store(keep_));
  if (full) SpillFragments(at);
}

Result<Verifier::Verdict> Receiver::Keep(const Frame& frame) {
  const Verifier::Verdict verdict = check_.Judge(frame);
  if (verdict == Verifier::Verdict::kGood) TRY(Put(frame));
  return verdict;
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
  const auto outcome = job->Run(*spool_, keep_);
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
  const auto outcome = job->Run(*spool_, keep_);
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

}  // namespace pgdiode
