#include "link/plants/roll.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxRuns = 256;  // Rivals, barred or doubted. And as many machines.

// These stand in the list of vouched runs, as vouchers that no run can be. A node of release 0.5.1 passes
// them on unread.
enum Note : RunId {
  kMachine = UINT64_MAX,
  kDoubted = kMachine - 1,
  kSettled = kMachine - 2,
  kOpen = kMachine - 3
};

void WriteLives(ByteWriter& out, const std::map<RunId, Life>& lives) {
  out.U32(lives.size());
  for (const auto& [run, life] : lives) {
    out.U64(run);
    out.U64(life);
  }
}

std::map<RunId, Life> ReadLives(ByteReader& in) {
  std::map<RunId, Life> lives;
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) lives.insert({in.U64(), in.U64()});
  return lives;
}

}  // namespace

// A run's own word counts first, in its latest life. Of others' the earliest does, since a clone names the
// runs from before it too, and its word may become void.
void Roll::Vouch(RunId run, const Speaker& by) {
  const auto rank = [&](const Speaker& one) {
    return std::tuple(one.run == run, one.run == run ? one.life : ~one.life, ~one.run);
  };
  if (by.run != 0 && doubted_.contains(run) && DoubtedDespite(by).contains(run)) return;
  Speaker& held = vouched_.try_emplace(run, by).first->second;
  if (rank(by) > rank(held)) held = by;
}

bool Roll::KnowsLife(const Speaker& speaker) const {
  return std::ranges::any_of(vouched_, [&](const auto& entry) { return speaker.SharesLife(entry.second); });
}

void Roll::KeepVouched(const std::function<bool(RunId)>& needed) {
  std::erase_if(vouched_, [&](const auto& entry) { return !needed(entry.first); });
  std::erase_if(doubted_, [&](const auto& entry) { return Vouched(entry.first) || !needed(entry.first); });
}

// A sender that names no machine is of release 0.5.1, or on loopback. The first that does is believed.
bool Roll::IsNewMachine(const Beacon& beacon) const {
  const bool known = beacon.machine == 0 || machines_.empty() || machines_.contains(beacon.machine);
  return !known && !KnowsLife({beacon.run, beacon.life()});
}

std::map<uint32_t, Life> Roll::OpenAfter(const Beacon& beacon) const {
  std::map<uint32_t, Life> open = open_.shipped;
  for (const uint32_t id : beacon.doubt.earlier) open.erase(id);
  if (const uint32_t id = beacon.doubt.id; id != 0 && id != settled_ && open.size() < kMaxRuns)
    open[id] = std::max(open[id], beacon.life());
  return open;
}

Unproven Roll::Doubts(const Beacon& beacon) const {
  if (beacon.doubt.id != 0 && beacon.doubt.id != settled_) return Unproven::kTwoPrimaries;
  if (!OpenAfter(beacon).empty()) return Unproven::kOpenDoubt;
  return IsNewMachine(beacon) ? Unproven::kNewMachine : Unproven::kNo;
}

// A clone's doubt is not the plant's, and nor is its end.
void Roll::NoteDoubt(const Beacon& beacon) {
  if (IsNewMachine(beacon)) return;
  if (auto open = OpenAfter(beacon); open != open_.shipped) open_ = {open_.changes + 1, std::move(open)};
}

void Roll::NoteMachines(const Beacon& beacon) {
  if (beacon.machine == 0) return;
  for (const MachineId machine : {beacon.machine, beacon.spare_machine}) {
    if (machine != 0 && machines_.size() < kMaxRuns) machines_.insert(machine);
  }
}

void Roll::NoteDoubted(const Speaker& speaker) {
  if (!Vouched(speaker.run) && (doubted_.size() < kMaxRuns || doubted_.contains(speaker.run)))
    doubted_[speaker.run] = std::max(doubted_[speaker.run], speaker.life);
}

std::set<RunId> Roll::DoubtedDespite(const Speaker& by) const {
  std::set<RunId> runs;
  for (const auto& [run, life] : doubted_) {
    if (!Vouched(run) && by.run != run && !by.SharesLife({run, life})) runs.insert(run);
  }
  return runs;
}

std::set<RunId> Roll::rivals() const {
  std::set<RunId> runs;
  for (const auto& [run, life] : rivals_) runs.insert(run);
  return runs;
}

void Roll::NoteTogether(const Speaker& one, const Speaker& other) {
  NoteRival(one);
  NoteRival(other);
  twins_ |= one.SharesLife(other);
}

void Roll::NoteRival(const Speaker& speaker) {
  if (rivals_.size() < kMaxRuns || rivals_.contains(speaker.run))
    rivals_[speaker.run] = std::max(rivals_[speaker.run], speaker.life);
}

bool Roll::Leads(RunId from, RunId to) const {
  if (!contested()) return Vouched(to);
  return !twins_ && rivals_.contains(from) && rivals_.contains(to) &&
         Speaker{from, rivals_.at(from)}.SharesLife({to, rivals_.at(to)});
}

Roll Roll::Naming(const Speaker& plant, const std::vector<Speaker>& others, WallTime wall,
                  const Beacon& named) const {
  Roll next;
  // Whole microseconds survive the channel, and the date never goes back, whatever this machine's clock does.
  next.named_at_ = floor<std::chrono::microseconds>(std::max<WallTime>(wall, named_at_ + 1us));
  next.named_ = plant.run;
  const auto bar = [&](const Speaker& other) {
    if (other.run != plant.run && next.barred_.size() < kMaxRuns)
      next.barred_.emplace(other.run, other.SharesLife(plant) ? 0 : other.life);
  };
  for (const Speaker& other : others) bar(other);
  for (const auto& [run, life] : rivals_) {
    if (!twins_ && plant.SharesLife({run, life}) && !next.barred_.contains(run)) {
      next.Vouch(run, {run, life});
    } else {
      bar({run, life});
    }
  }
  for (const auto& [run, life] : barred_) {
    if (!plant.SharesLife({run, life})) bar({run, life});
  }
  for (const auto& [run, by] : vouched_) {
    if (!next.Barred(by) && !next.barred_.contains(run)) next.Vouch(run, by);
  }
  next.Vouch(plant.run, plant);
  next.doubted_ = doubted_;
  next.settled_ = named.doubt.id;
  // The sender that has the doubt may take over again, and ship the same primary.
  for (const auto& [id, life] : open_.shipped) {
    if (next.settled_ == 0 && plant.SharesLife({0, life})) next.settled_ = id;
  }
  // A machine that has been replaced would be a clone if it came back.
  if (!contested() && machines_.contains(named.machine)) next.machines_ = machines_;
  next.NoteMachines(named);
  return next;
}

bool Roll::Barred(const Speaker& speaker) const {
  return speaker.run != named_ && std::ranges::any_of(barred_, [&](const auto& barred) {
           return speaker.run == barred.first || speaker.SharesLife({barred.first, barred.second});
         });
}

std::set<RunId> Roll::Disowned() const {
  std::set<RunId> runs = rivals();
  for (const auto& [run, life] : barred_) runs.insert(run);
  std::erase_if(runs, [&](RunId run) { return Vouched(run); });
  return runs;
}

bool Roll::Merge(const Roll& other) {
  const auto decision = [](const Roll& roll) { return std::pair(roll.named_at_, roll.named_); };
  if (decision(other) < decision(*this)) return false;
  if (decision(other) > decision(*this)) {
    *this = other;
    return true;
  }
  for (const auto& [run, by] : other.vouched_) Vouch(run, by);
  for (const auto& [run, life] : other.doubted_) NoteDoubted({run, life});
  for (const MachineId machine : other.machines_) NoteMachines({.machine = machine});
  open_ = std::max(open_, other.open_);
  settled_ = std::max(settled_, other.settled_);
  for (const auto& [run, life] : other.rivals_) NoteRival({run, life});
  twins_ |= other.twins_;
  return false;
}

void Roll::Write(ByteWriter& out) const {
  out.Time(named_at_);
  out.U64(named_);
  WriteLives(out, rivals_);
  out.U8(twins_);
  WriteLives(out, barred_);
  std::map<RunId, Speaker> entries = vouched_;
  for (const MachineId machine : machines_) entries[machine] = {kMachine};
  for (const auto& [run, life] : doubted_) entries[~run] = {kDoubted, life};
  if (settled_ != 0) entries[RunId{settled_} << 32] = {kSettled, named_};
  const RunId changes = RunId{open_.changes} << 32;
  if (changes != 0) entries[changes] = {kOpen};
  for (const auto& [id, life] : open_.shipped) entries[changes | id] = {kOpen, life};
  out.U32(entries.size());
  for (const auto& [run, by] : entries) {
    for (const uint64_t number : {run, by.run, by.life}) out.U64(number);
  }
}

Roll Roll::Read(ByteReader& in) {
  Roll roll;
  roll.named_at_ = in.Time();
  roll.named_ = in.U64();
  roll.rivals_ = ReadLives(in);
  roll.twins_ = in.U8() != 0;
  roll.barred_ = ReadLives(in);
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) {
    const uint64_t key = in.U64();
    const Speaker by{in.U64(), in.U64()};
    if (by.run == kMachine) {
      roll.machines_.insert(static_cast<MachineId>(key));
    } else if (by.run == kDoubted) {
      roll.doubted_.emplace(~key, by.life);
    } else if (by.run == kOpen) {
      // An older node keeps the entries of every change.
      const auto changes = static_cast<uint32_t>(key >> 32);
      const auto id = static_cast<uint32_t>(key);
      if (changes > roll.open_.changes) roll.open_ = {changes};
      if (changes == roll.open_.changes && changes != 0 && id != 0) roll.open_.shipped[id] = by.life;
    } else if (by.run != kSettled) {
      roll.vouched_.emplace(key, by);
    } else if (by.life == roll.named_) {
      roll.settled_ = static_cast<uint32_t>(key >> 32);
    }
  }
  return roll;
}

}  // namespace pgdiode
