// The terms on which pgdiode uses a plant's server.
#pragma once

#include <optional>
#include <string_view>

#include "pgformat/lsn.h"
#include "primary/connection.h"
#include "primary/plant_config.h"

namespace pgdiode {

// Options for an SQL session with the writable server that holds nothing for long and waits for no standby.
// It sets all that our queries depend on, whatever the plant has set for the database or the role.
// With `server`, no other will do.
ConnectOptions PlantSession(const ServerLife& server = {});
// The same, with the very server that `peer` is connected to.
ConnectOptions PlantSessionBeside(const Connection& peer);

// These fail with kUnsafe. CheckPlant() checks the version, the role and the settings, and names every fault.
Result<> CheckPlant(Connection& sql, const std::string& slot, bool needs_limit = true);
Result<> CheckVersion(int server_version);
Result<> CheckSlotName(std::string_view slot);

// Whether this value of synchronous_standby_names would make pgdiode a candidate.
bool NamesUs(std::string_view standby_names);

struct SlotState {
  std::optional<Lsn> restart_lsn;  // None if the slot is lost, or has never kept any WAL.
  uint64_t held_bytes = 0;
  bool temporary = false;
};

// max_slot_wal_keep_size, in bytes.
Result<std::optional<uint64_t>> ReadSlotLimit(Connection& sql);

// Yields nothing if there is no such slot. Fails with kUnsafe if it is a logical one, so somebody else's.
Result<std::optional<SlotState>> ReadSlot(Connection& sql, const std::string& slot);
// Fails unless the slot exists or can be made.
Result<> CheckRoomForSlot(Connection& sql, const std::string& slot);

}  // namespace pgdiode
