#include "tests/sim/twin_storm.h"

namespace pgdiode::sim {
namespace {

constexpr Duration kLongestLag = 3s;
constexpr Duration kRest = 2s;

}  // namespace

TwinStorm::TwinStorm(World& world, Site& site)
    : world_(world),
      site_(site),
      dice_(world.plan.seed, 17),
      backups_(world.truth.backups.size()),
      tasks_(world.scheduler, world.outside) {
  tasks_.Start([this] { return Strike(); });
  tasks_.Every(50ms, [this] { Check(); });
}

TwinStorm::~TwinStorm() {
  site_.sender.Mend();
  site_.spare->Mend();
  site_.fibre.cut_until = site_.fibre.delayed_until = {};
  if (site_.second_fibre) site_.second_fibre->cut_until = site_.second_fibre->delayed_until = {};
}

bool TwinStorm::Ready(const Site& site) {
  const auto is = [](const SenderHost& host, Duty::Role role) {
    return host.Obtainable() && host.role() == role && !host.sender()->ledger().copy_owed;
  };
  return (is(site.sender, Duty::Role::kWorking) && is(*site.spare, Duty::Role::kSpare)) ||
         (is(site.sender, Duty::Role::kSpare) && is(*site.spare, Duty::Role::kWorking));
}

Instant TwinStorm::Strike() {
  const Instant now = world_.now();
  if (!ready_since_) {  // The last fault has had its time.
    site_.sender.disk().SetFaults({});
    site_.spare->disk().SetFaults({});
  }
  if (!ready_since_ || !Ready(site_)) ready_since_ = now;
  if (now < *ready_since_ + kRest) return now + 50ms + UpTo(dice_, 100ms);
  ready_since_.reset();
  const Duration length = 20ms + UpTo(dice_, OneOf<Duration>(dice_, {600ms, 2s, 8s}));
  if (!site_.second_fibre || dice_.Percent(70)) {
    const bool first_works = site_.sender.role() == Duty::Role::kWorking;
    OnSender(first_works == dice_.Percent(80) ? site_.sender : *site_.spare, length);
    return now + length;
  }
  Fibre& fibre = dice_.Percent(50) ? site_.fibre : *site_.second_fibre;
  fibre.delay = OneOf<Duration>(dice_, {0s, 0s, 700ms, 4500ms});
  spdlog::info("FAULT one fibre is {} for {:.2f} s", fibre.delay > 0s ? "slow" : "cut", Seconds(length));
  (fibre.delay > 0s ? fibre.delayed_until : fibre.cut_until) = now + length;
  return now + length + fibre.delay;
}

void TwinStorm::OnSender(SenderHost& host, Duration length) {
  const auto say = [&](std::string_view what) {
    spdlog::info("FAULT {}: {} ({:.2f} s)", host.name(), what, Seconds(length));
  };
  switch (dice_.Below(6)) {
    case 0:
      host.Kill(length);
      return say("killed");
    case 1:
      host.CutPower(length);
      return say("power cut");
    case 2:
      host.Pause(length);
      return say("paused");
    case 3:
      host.isolated_until = world_.now() + length;
      return say("cut off from the plant");
    case 4:
      host.Kill(length);
      host.disk().Restore(MemoryDisk().Snapshot());
      return say("empty disk");
    default:
      host.disk().SetFaults({.write = 1});
      return say("failing writes");
  }
}

void TwinStorm::Check() {
  if (world_.truth.backups.size() > backups_)
    world_.Violation("a base copy was sent, though a twin was sound");
  for (const auto& mirror : site_.mirrors) {
    const auto visible = mirror->Visible();
    if (!visible || !world_.truth.CurrentSince(*visible, world_.now() - kLongestLag))
      world_.Violation("a commit has waited 3 s for {}, though a twin was sound", mirror->name());
    if (mirror->current() && mirror->current()->health.state == State::kHalted)
      world_.Violation("{} has halted, though a twin was sound", mirror->name());
  }
}

}  // namespace pgdiode::sim
