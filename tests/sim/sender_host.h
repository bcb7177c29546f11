#pragma once

#include "sender/duty.h"
#include "sender/sender.h"
#include "tests/sim/fibre.h"
#include "tests/sim/model_servers.h"

namespace pgdiode::sim {

// A Sender, run as src/sender/node runs it.
class SenderHost final : public Host {
 public:
  SenderHost(World& world, Fibre& fibre) : Host(world, "sender"), fibre_(fibre), plant_(world.plant) {}
  // For a clone of the plant. Its base copies are no part of the Truth.
  SenderHost(World& world, Fibre& fibre, FakePlant& clone)
      : Host(world, "clone"), fibre_(fibre), plant_(clone) {}
  struct Second {};
  SenderHost(World& world, Fibre& fibre, Second)
      : Host(world, "sender-2"), fibre_(fibre), plant_(world.plant), slot_(1) {
    lasting_error_ = world.plan.spares_clock_error;
  }

  // While it is up.
  Duty::Role role() const { return running_->duty ? running_->duty->role(now()) : Duty::Role::kWorking; }
  void RequestCopy() { running_->duty ? running_->duty->RequestCopy() : sender()->RequestCopy(); }
  // Null while it is down.
  Sender* sender() const { return running_ ? running_->sender.get() : nullptr; }
  // The WAL that it holds or has yet to cut, while it streams from the plant.
  std::optional<Intervals> Obtainable() const;
  // Appends the frames that its spool holds of the WAL from `from` on.
  void Export(Lsn from, std::vector<Frame>& media) const;
  // The WAL that has not been Obtainable() at some time.
  const Intervals& ever_missing() const { return ever_missing_; }

  // Whether it lacked that part of `run` at the last beacon of `live`. An old disk can bring it back.
  bool Lacked(RunId live, RunId run, Lsn lsn) const;

  Duration read_time{};  // Of each message of WAL.
  const std::shared_ptr<ModelServers> servers =
      world().plan.lists_standby ? std::make_shared<ModelServers>(world()) : nullptr;

 private:
  struct Copy {
    std::unique_ptr<CopyPass> pass;
    std::unique_ptr<CopyShipper> shipper;  // Instead, for one archive.
    std::unique_ptr<LogSource> connection;
    Truth::Backup* backup = nullptr;
    size_t read = 0;  // Files, or bytes of the archive.
    Instant read_at;
  };
  struct Running {
    std::unique_ptr<Sender> sender;
    std::unique_ptr<Link> link;
    std::unique_ptr<LogSource> source;
    Instant connect_at;
    Instant review_at;
    std::unique_ptr<Copy> copy;
    Duration copy_retry;
    uint32_t link_work = 0;
    std::unique_ptr<Duty> duty;
    int roster_session = 0;
    uint64_t term = 0;
    std::unique_ptr<PrimaryFinder> finder;
    ServerLife server;
  };

  Result<> Boot() override;
  void Halt() override;
  void AfterStep() override;
  bool CutOff() const { return running_->duty && now() < isolated_until; }
  Instant StandInLine();
  void Announce();
  FakePlant& Server() const;
  Result<> FindServer();
  Result<> ReviewServer();
  Instant ShipLog();
  Result<Instant> Stream();
  Instant ShipBackfill();
  Instant ShipCopies();
  Result<> BeginCopy();
  Result<bool> ContinueCopy();
  void Maintain();
  void CheckSlot(Lsn before);

  Fibre& fibre_;
  FakePlant& plant_;
  const size_t slot_ = 0;
  std::deque<Truth::Backup> clones_backups_;
  Intervals ever_missing_;
  std::map<RunId, std::vector<RunSummary>> last_held_;  // By the live run.
  std::optional<Running> running_;
  std::optional<Tasks> tasks_;
};

}  // namespace pgdiode::sim
