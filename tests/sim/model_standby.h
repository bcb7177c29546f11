#pragma once

#include "instance/supervisor.h"
#include "standby/standby.h"
#include "tests/sim/model_queue.h"

namespace pgdiode::sim {

// What PostgreSQL keeps on a mirror's disk.
struct Database {
  Moment copy_end;            // The base copy holds changes up to here.
  Lsn start = 0;              // Of `wal`.
  Bytes wal;                  // All that it has been given.
  Lsn restart_point = start;  // Where replay begins, after a start or in a copy.
  size_t history = 0;         // One that the copy and `wal` both belong to.
  bool damaged = false;
  uint64_t damaged_page = 0;
  bool repaired = false;  // The next standby finds no damage.
  Lsn given = end();      // How far its files say that it was given WAL.
  Lsn synced = end();     // A power cut takes `given` back to here.

  Lsn end() const { return start + wal.size(); }
};

// A hot standby that streams from a WalFeed, flushes and replays. The real Supervisor starts and stops it,
// and the real AdmissionPolicy opens it. It is also where the prefix promise is checked, on every chunk that
// it is given.
class ModelStandby final : public Standby {
 public:
  // It wakes when the feed is woken as a topic. With no `queue` it has no readers.
  ModelStandby(World& world, Process& process, Database& database, WalFeed& feed, ModelQueue* queue)
      : world_(world), database_(database), feed_(feed), queue_(queue), tasks_(world.scheduler, process) {
    if (std::exchange(database_.repaired, false)) database_.damaged = false;
    Stop({});
    tasks_.Start([this] { return Step(); }, dynamic_cast<void*>(&feed));
  }
  ~ModelStandby() override;

  StandbyStatus Status() const override { return status_; }
  AdmissionPolicy::Clearance Admit(const AdmissionPolicy::History& history) override {
    return admission_.Decide(history);
  }
  void AskForTurn(const std::optional<RestartCause>& cause) override { owners_cause_ = cause; }
  void Abandon() override;
  void Publish(std::string /*state*/, std::string /*reason*/, Instant /*expiry*/) override {}
  void SetInventory(const Inventory& /*inventory*/) override {}
  std::string private_conninfo() const override { return ""; }

  void Crash() { Stop(Error{"the standby was killed"}); }
  void UpdatePostgres() { updated_ = true; }
  // To a mirror, damage to the same page twice running came with its base copy.
  void FindDamage(uint64_t page = 0);

  const Database& database() const { return database_; }
  Moment replayed() const { return {database_.history, status_.replayed}; }

  Instant stuck_until;

 private:
  // Returns when to call again, unless the feed grows first.
  Instant Step();
  Supervisor::Actions Decide(const Supervisor::Observed& observed);
  void Start();
  void Stop(const std::optional<Error>& failure);
  // Returns whether it goes on running.
  bool Supervise();
  void Receive(const WalFeed::Chunk& chunk);
  bool FindHistory(const WalFeed::Chunk& chunk);
  const WalHistory& wal() const { return world_.plant.histories()[database_.history]; }

  World& world_;
  Database& database_;
  WalFeed& feed_;
  ModelQueue* const queue_;
  Supervisor supervisor_{Presence::kLive, queue_ ? queue_->DrawRank() : 0};
  std::optional<RestartCause> owners_cause_;
  bool updated_ = false;  // Since its start.
  StandbyStatus status_;
  std::optional<Instant> running_at_;  // None while it is down.
  Lsn position_ = 0;                   // Of the stream.
  AdmissionPolicy admission_;
  Tasks tasks_;
};

}  // namespace pgdiode::sim
