#pragma once

#include <future>

#include "pgformat/lsn.h"
#include "primary/plant_config.h"

namespace pgdiode {

// The name of the slot for repair that goes with a sender's `slot`.
std::string RepairSlotName(const std::string& slot);
// Moves it forward to `lsn`. If it is missing, it is first made as a copy of `slot`. Returns where it is, or
// 0 if the server has no room for it.
Result<Lsn> PlaceRepairSlot(Connection& sql, const std::string& slot, Lsn lsn);
Result<> DropRepairSlot(Connection& sql, const std::string& slot);
// Fails unless the server will have room for the slots for repair of a sender and its partner, if any.
Result<> CheckRoomForRepairSlots(Connection& sql, const PrimaryConfig& config);

// A second slot, which stays behind the sender's own while WAL that has been sent awaits repair. The server
// applies its limit to each slot by itself. So if the sender is down, this one is lost first, and takes
// nothing from the time for which the other lasts. It exists only while it is needed.
//
// No call waits for the server, except Find(). For one thread at a time.
class RepairSlot {
 public:
  using Login = std::function<Result<Connection>()>;

  // Call first. Returns where an earlier connection has left it, or 0.
  Result<Lsn> Find(Connection& sql, const std::string& slot, Login login);

  // Where it should be. With nothing, it is dropped.
  void Want(std::optional<Lsn> lsn) { wanted_ = lsn; }
  enum class State { kNone, kMade, kRefused /* For a while after the server has had no room for it. */ };
  State state() const {
    return position_ != 0 ? State::kMade : Now() < refused_until_ ? State::kRefused : State::kNone;
  }
  // Does the next step. Returns false while the sender's own slot must stay, since this one is made as its
  // copy. If `own_can_wait`, this one is made only once it has been wanted for some seconds.
  bool Tend(bool own_can_wait, Instant now);

 private:
  std::string slot_;
  Login login_;
  std::optional<Lsn> wanted_;
  Lsn position_ = 0;  // 0 unless it is sure to keep WAL.
  bool may_exist_ = false;
  bool making_ = false;  // In the last step.
  std::optional<Instant> missing_since_;
  Instant next_step_;
  Instant refused_until_;
  std::future<Result<Lsn>> step_;  // Gives the new position.
};

}  // namespace pgdiode
