#pragma once

#include "postgres/client/abbreviations.h"
#include "postgres/client/connection.h"
#include "postgres/client/server_files.h"
#include "postgres/client/zone_rules.h"
#include "postgres/wal/inventory.h"

namespace pgdiode {

// The rules that a session has for a zone, as found on kGridForRules.
Result<ZoneRules> AskZone(Connection& sql, const std::string& name);

// The meanings that a session gets from the set of abbreviations `name`.
Result<Abbreviations> AskAbbreviations(Connection& sql, const std::string& name);

// Finds a server's rules for time zones through SQL, so wherever it runs and whatever it has cached. All its
// zones take a second, so after the first call each looks at a few. `memory` is a file that spares a restart
// that second. It may be empty.
class ZoneSurvey {
 public:
  explicit ZoneSurvey(Path memory);

  // Needs the inventory's settings.
  Result<> AddTo(Inventory& inventory, Connection& sql);

 private:
  Result<> ListZones(Connection& sql);
  Result<> Digest(Connection& sql, const std::vector<std::string>& names);
  Result<> AddAbbreviations(Inventory& inventory, Connection& sql);

  Path memory_;
  Digests digests_;
  std::vector<std::string> to_do_;  // In this round.
  std::map<std::string, std::string> abbreviations_;
  // When the server had last read them, and the sets. They are found again if these change, and in each
  // round.
  std::vector<std::string> abbreviations_as_of_;
};

}  // namespace pgdiode
