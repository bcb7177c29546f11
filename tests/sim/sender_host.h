#pragma once

#include "sender/link.h"
#include "sender/sender.h"
#include "tests/sim/fibre.h"

namespace pgdiode::sim {

// A Sender, run as src/sender/node runs it.
class SenderHost final : public Host {
 public:
  SenderHost(World& world, Fibre& fibre) : Host(world, "sender"), fibre_(fibre), plant_(world.plant) {}
  // For a clone of the plant. Its base copies are no part of the Truth.
  SenderHost(World& world, Fibre& fibre, FakePlant& clone)
      : Host(world, "clone"), fibre_(fibre), plant_(clone) {}

  // Null while it is down.
  Sender* sender() const { return running_ ? running_->sender.get() : nullptr; }
  // The WAL that it holds or has yet to cut, while it streams from the plant.
  std::optional<Intervals> Obtainable() const;
  // Appends the frames that its spool holds of the WAL from `from` on.
  void Export(Lsn from, std::vector<Frame>& media) const;
  // The WAL that has not been Obtainable() at some time.
  const Intervals& ever_missing() const { return ever_missing_; }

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
    std::unique_ptr<Copy> copy;
    Duration copy_retry;
    uint64_t link_work = 0;
  };

  Result<> Boot() override;
  void Halt() override;
  void AfterStep() override;
  Instant ShipLog();
  Result<Instant> Stream();
  Instant ShipCopies();
  Result<> BeginCopy();
  Result<bool> ContinueCopy();
  void Maintain();
  void CheckSlot(Lsn before);

  Fibre& fibre_;
  FakePlant& plant_;
  std::deque<Truth::Backup> clones_backups_;
  Intervals ever_missing_;
  std::optional<Running> running_;
  std::optional<Tasks> tasks_;
};

}  // namespace pgdiode::sim
