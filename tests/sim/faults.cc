#include "tests/sim/faults.h"

namespace pgdiode::sim {

Storm::Storm(World& world, Site& site)
    : world_(world), site_(site), dice_(world.plan.seed, 15), tasks_(world.scheduler, world.outside) {
  TakeSnapshots();
  next_fault_ = world.now() + world.plan.calm + UpTo(dice_, 6s);
  if (world.plan.long_outage) Later(world.plan.calm + 3s, [this] { LongOutage(); });
  if (world.plan.maintenance != Plan::Maintenance::kNone)
    Later(world.plan.calm + world.plan.storm / 3, [this] { Maintain(); });
  if (world.plan.clone) {
    Later(world.plan.cloned_at, [this] {
      spdlog::info("FAULT the plant is cloned");
      site_.clone.emplace(world_, site_.sender, site_.fibre, site_.receivers);
    });
  }
  tasks_.Start([this] { return Step(); });
}

Storm::~Storm() {
  spdlog::info("FAULTS END");
  Fibre& fibre = site_.fibre;
  fibre.cut_until = fibre.lossy_until = fibre.forged_until = fibre.delayed_until = {};
  if (site_.clone) site_.clone->Stop();
  for (Host* host : site_.hosts) host->Mend();
  for (const auto& receiver : site_.receivers) receiver->dark_until = {};
  if (!world_.plant.writable()) world_.plant.Start();
  world_.PlantChanged();
}

void Storm::TakeSnapshots() {
  Snapshot snapshot{world_.plant.Snapshot()};
  for (Host* host : site_.hosts) snapshot.disks.push_back(host->SnapshotDisk());
  snapshots_.push_back(std::move(snapshot));
}

void Storm::Later(Duration delay, std::function<void()> action) {
  later_.emplace(world_.now() + delay, std::move(action));
}

Duration Storm::AWhile() { return 20ms + UpTo(dice_, OneOf<Duration>(dice_, {300ms, 2s, 6s, 20s})); }

Instant Storm::Step() {
  const Instant now = world_.now();
  while (!later_.empty() && later_.begin()->first <= now) later_.extract(later_.begin()).mapped()();
  const std::vector<Fault>& kinds = world_.plan.faults;
  if (now >= next_fault_) {
    next_fault_ = now + UpTo(dice_, 2 * world_.plan.fault_gap);
    if (dice_.Percent(40)) TakeSnapshots();
    const Fault fault = kinds.empty() ? Fault::kBurst : kinds[dice_.Below(kinds.size())];
    if (fault <= Fault::kForgery) {
      OnLink(fault);
    } else if (fault <= Fault::kClockJump) {
      // Some faults strike a whole room.
      const size_t victim = dice_.Percent(25) ? 0 : dice_.Below(site_.hosts.size());
      const bool widespread = dice_.Percent(10);
      for (size_t index = 0; index < site_.hosts.size(); ++index) {
        if (index == victim || (widespread && dice_.Percent(70))) OnHost(fault, index);
      }
    } else if (fault == Fault::kSiteRestored) {
      RestoreSite();
    } else if (fault <= Fault::kReplayStuck) {
      OnStandby(fault);
    } else {
      OnPlant(fault);
    }
  }
  return later_.empty() ? next_fault_ : std::min(next_fault_, later_.begin()->first);
}

void Storm::LongOutage() {
  if (!world_.plant.writable()) return;
  spdlog::info("FAULT the fibre is cut while the plant writes more than the spool holds");
  constexpr Duration kLength = 4s;
  site_.fibre.cut_until = world_.now() + kLength;
  const Lsn from = world_.plant.flushed();
  world_.plant.Fill(world_.plan.sender_quota / 10 * 11, 5000, 1);
  world_.PlantChanged();
  for (Duration at{}; at <= kLength; at += 100ms) {
    Later(at, [this, from] {
      if (site_.sender.up()) site_.sender.Export(media_.empty() ? from : media_.back().header().end, media_);
    });
  }
  Later(kLength + 2s, [this] {
    spdlog::info("the courier arrives with {} frames", media_.size());
    if (world_.plan.courier) site_.receivers.back()->StartImport(media_);
  });
}

// The corporate side goes back to one moment, or only its mirrors do, while the plant cannot be heard.
void Storm::RestoreSite() {
  const size_t snapshot = snapshots_.size() - 1 - dice_.Below(std::min<size_t>(snapshots_.size(), 3));
  const size_t first = dice_.Percent(50) ? 1 : 1 + site_.receivers.size();
  const Duration silence = 3s + UpTo(dice_, 6s);
  spdlog::info("FAULT the fibre is cut for {:.2f} s, and old disks return from {} on", Seconds(silence),
               site_.hosts[first]->name());
  site_.fibre.cut_until = world_.now() + silence;
  for (size_t index = first; index < site_.hosts.size(); ++index) {
    site_.hosts[index]->CutPower(UpTo(dice_, 1s));
    snapshots_[snapshot].disks[index]();
  }
}

void Storm::OnLink(Fault fault) {
  Fibre& fibre = site_.fibre;
  const Duration length = AWhile();
  const Instant until = world_.now() + length;
  const auto say = [&](std::string_view what) {
    spdlog::info("FAULT {} for {:.2f} s", what, Seconds(length));
  };
  if (fault == Fault::kHeavyLoss) {
    fibre.extra_loss_percent = OneOf(dice_, {20.0, 50.0, 80.0});
    fibre.lossy_until = until;
    say(fmt::format("{}% more loss", fibre.extra_loss_percent));
  } else if (fault == Fault::kBurst) {
    spdlog::info("FAULT a long burst");
    fibre.link().BurstNow(world_.now(), UpTo(dice_, 1500ms));
  } else if (fault == Fault::kOutage) {
    fibre.cut_until = until;
    say("the fibre is cut");
  } else if (fault == Fault::kReceiverOutage) {
    ReceiverHost& receiver = *site_.receivers[dice_.Below(site_.receivers.size())];
    receiver.dark_until = until;
    say(receiver.name() + "'s fibre is cut");
  } else if (fault == Fault::kDelay) {
    fibre.delay = OneOf<Duration>(dice_, {700ms, 1400ms, 2500ms, 4500ms});
    fibre.delayed_until = until;
    say(fmt::format("packets take {:.1f} s", Seconds(fibre.delay)));
  } else {
    fibre.forged_until = until;
    say("forged packets");
  }
}

void Storm::SwapDisk(size_t index, size_t snapshot) {
  // It may be the whole machine that comes back, or only its files.
  dice_.Percent(50) ? site_.hosts[index]->CutPower(AWhile()) : site_.hosts[index]->Kill(AWhile());
  snapshots_[snapshot].disks[index]();
  // An old ledger names WAL that the slot has rightly let go.
  world_.truth.upset |= index == 0 && snapshot != 0;
}

void Storm::OnHost(Fault fault, size_t index) {
  Host& host = *site_.hosts[index];
  const Duration length = AWhile();
  const auto say = [&](std::string_view what) {
    spdlog::info("FAULT {}: {} ({:.2f} s)", host.name(), what, Seconds(length));
  };
  const auto ail = [&](const MemoryDisk::Faults& faults) {
    host.disk().SetFaults(faults);
    host.disk_ailed = true;
    Later(length, [&host] { host.disk().SetFaults({}); });
  };
  switch (fault) {
    case Fault::kPartition:
      host.isolated_until = world_.now() + length;
      return say("cut off");
    case Fault::kKill:
      host.Kill(length);
      return say("killed");
    case Fault::kCrashLoop:
      for (Duration at{}; at < length / 3; at += 30ms + UpTo(dice_, 600ms))
        Later(at, [&host] { host.Kill(20ms); });
      return say("crash loop");
    case Fault::kPause:
      host.Pause(length);
      return say("paused");
    case Fault::kPowerCut:
      say("power cut");
      return dice_.Percent(50) ? host.CutPower(length) : ail({.dies_after = 1 + dice_.Below(30)});
    case Fault::kOldDisk:
    case Fault::kEmptyDisk: {
      const size_t snapshot = fault == Fault::kEmptyDisk ? 0 : dice_.Below(snapshots_.size());
      SwapDisk(index, snapshot);
      return say(snapshot == 0 ? "empty disk" : "old disk");
    }
    case Fault::kFullDisk:
      ail({.capacity = host.disk().used() + dice_.Below(50'000)});
      return say("full disk");
    case Fault::kRot:
      host.Rot(1 + dice_.Below(8));
      if (dice_.Percent(50)) host.Kill(20ms);
      return say("flipped bits");
    case Fault::kDiskErrors: {
      const MemoryDisk::Faults faults{OneOf(dice_, {0.0, 0.0, 0.05}), OneOf(dice_, {0.0, 0.05, 1.0}),
                                      OneOf(dice_, {0.0, 0.2, 1.0})};
      ail(faults);
      host.disk_misreads |= faults.read > 0;
      return say(
          fmt::format("failing reads {}, writes {}, syncs {}", faults.read, faults.write, faults.sync));
    }
    default:
      host.clock_error = OneOf<Duration>(dice_, {2s, 8s, 3h}) * OneOf(dice_, {-1, 1});
      Later(length, [&host] { host.clock_error = {}; });
      return say(fmt::format("clock off by {} s", host.clock_error / 1s));
  }
}

void Storm::Maintain() {
  const bool update = world_.plan.maintenance == Plan::Maintenance::kUpdate;
  spdlog::info("FAULT every mirror {}", update ? "gets an update of PostgreSQL" : "is to be rebuilt");
  for (const auto& mirror : site_.mirrors) {
    if (!mirror->current()) continue;
    update ? mirror->current()->model.UpdatePostgres() : mirror->lifecycle()->Rebuild();
  }
}

void Storm::OnStandby(Fault fault) {
  MirrorHost& mirror = *site_.mirrors[dice_.Below(site_.mirrors.size())];
  if (!mirror.current()) return;
  if (fault == Fault::kDamage) {
    spdlog::info("FAULT {}: it finds damage in its files", mirror.name());
    return mirror.current()->model.FindDamage(++mirror.disk_losses);
  }
  spdlog::info("FAULT {}: {}", mirror.name(),
               fault == Fault::kStandbyCrash ? "its standby crashes" : "replay is stuck");
  if (fault == Fault::kStandbyCrash) return mirror.current()->model.Crash();
  mirror.current()->model.stuck_until = world_.now() + UpTo(dice_, 3s);
}

void Storm::RestartPlantIn(Duration delay, std::function<void()> how) {
  Later(delay, [this, how = std::move(how)] {
    how();
    world_.PlantChanged();
  });
}

void Storm::OnPlant(Fault fault) {
  FakePlant& plant = world_.plant;
  if (!plant.writable()) return;
  const Duration down = AWhile() / 3;
  if (fault == Fault::kResend) {
    Sender* sender = site_.sender.sender();
    spdlog::info("FAULT the operator asks for a copy, and for all WAL again");
    if (!sender) return;
    site_.sender.RequestCopy();
    sender->Resend(Interval(0, UINT64_MAX));
  } else if (fault == Fault::kLostSlot) {
    spdlog::info("FAULT the slot is lost");
    world_.truth.upset = true;
    plant.DropSlot();
    plant.Fill(dice_.Below(2 * plant.layout().segment_bytes) + 1);
    plant.Checkpoint();
  } else if (fault == Fault::kPlantRestart) {
    spdlog::info("FAULT the plant restarts");
    plant.Stop();
    RestartPlantIn(down, [&plant] { plant.Start(); });
  } else if (fault == Fault::kPlantCrash) {
    spdlog::info("FAULT the plant crashes inside a record");
    plant.CrashInsideRecord(dice_.Below(OneOf(dice_, {10'000, 200'000})));
    Later(UpTo(dice_, down), [&plant] { plant.Stop(); });
    RestartPlantIn(down, [&plant] { plant.Start(); });
  } else if (fault == Fault::kFailover) {
    const Lsn lsn = std::max(plant.flushed() - dice_.Below(OneOf(dice_, {1, 1, 5000})), plant.oldest() + 100);
    const Lsn oldest = dice_.Percent(50) ? 0 : lsn - dice_.Below(plant.layout().segment_bytes);
    spdlog::info("FAULT failover at {} of {}", FormatLsn(lsn), FormatLsn(plant.flushed()));
    plant.CrashInsideRecord(dice_.Below(10'000));
    Later(UpTo(dice_, down), [&plant] { plant.Stop(); });
    RestartPlantIn(down, [this, lsn, oldest] {
      world_.plant.Failover(lsn, oldest);
      world_.truth.upset = true;
    });
  } else {
    const size_t snapshot = dice_.Below(snapshots_.size());
    const bool with_sender = dice_.Percent(50);
    const bool repeats = world_.plan.imports && dice_.Percent(70);
    spdlog::info("FAULT the plant is restored to {}, {} its sender{}",
                 FormatLsn(snapshots_[snapshot].plant.end), with_sender ? "with" : "without",
                 repeats ? ", and does the same again" : "");
    plant.Stop();
    RestartPlantIn(down, [this, snapshot, with_sender, repeats] {
      world_.truth.upset = true;
      if (with_sender) SwapDisk(0, snapshot);
      const FakePlant::Image& image = snapshots_[snapshot].plant;
      if (!repeats) return world_.plant.Restore(image);
      const Moment left = world_.truth.present();
      world_.plant.RestoreAndRepeat(image);
      world_.rare[Rare::kForkBehindTheDigest] +=
          world_.truth.Abandoned(left) && left.lsn <= world_.plant.flushed() &&
          world_.plant.wal().PointAt(left.lsn).digest ==
              world_.plant.histories()[left.history].PointAt(left.lsn).digest;
    });
  }
  world_.PlantChanged();
}

}  // namespace pgdiode::sim
