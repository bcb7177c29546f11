#pragma once

#include <optional>

#include "postgres/client/connection.h"
#include "postgres/standby/process/spell.h"

namespace pgdiode {

// Names a relation that replay has locked while no WAL comes. Only the plant's commit can release it.
class StrandedLock {
 public:
  // Call often. `starved` is whether replay waits for WAL that the mirror does not have.
  Result<> Tend(Connection& session, bool starved);
  const std::optional<std::string>& warning() const { return warning_; }

 private:
  Spell starved_;
  Instant next_look_;
  std::optional<std::string> warning_;
};

}  // namespace pgdiode
