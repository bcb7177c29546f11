#pragma once

#include "primary/plant_checks.h"
#include "primary/slots/slot_owner.h"
#include "primary/slots/slot_survey.h"

namespace pgdiode {

// Keeps the sender's slots on each listed standby too, where the primary has them or a little behind. So a
// standby that is promoted has the WAL that the sender has yet to ship or still owes, even if the sender was
// down. A standby gets a slot only under a max_slot_wal_keep_size of its own. For one thread at a time.
class StandbySlots {
 public:
  // A fault is reported once it has lasted this long, since a server that stops or starts shows many.
  static constexpr Duration kPatience = 8s;

  // `config.server` is the primary.
  StandbySlots(PrimaryConfig config, SlotOwner owner)
      : config_(std::move(config)), owner_(std::move(owner)) {}

  // Visits every listed server, and returns when to do so again.
  Instant Tend(Instant now, const std::stop_token& stop);
  // Why a failover, or an outage of the sender, could lose WAL. Empty if all is well.
  const std::string& trouble() const { return trouble_; }

 private:
  Result<> ReadPrimary(Connection& sql);
  Result<> Follow(Connection& sql) const;
  Result<> Advance(Connection& sql) const;
  Result<std::optional<SlotState>> ReadOwnSlot(Connection& sql) const;
  void LeaveUnlisted(const std::set<uint64_t>& listed, const std::stop_token& stop) const;
  void Judge(const SlotSurvey& survey, Instant now);

  const PrimaryConfig config_;
  const SlotOwner owner_;
  // Of the primary.
  WalLayout layout_;
  bool has_slot_ = false;
  bool has_partner_slot_ = false;
  bool has_partner_repair_slot_ = false;
  Lsn repair_lsn_ = 0;  // Of the slot for repair, if there is one.
  Lsn placed_ = 0;      // The first byte of the slot's segment, if a sender has put it there.

  bool left_unlisted_ = false;
  std::map<std::string, Instant> faulty_since_;  // By what is at fault.
  std::string trouble_;
};

}  // namespace pgdiode
