// `pgdiode prepare`: the plant side's one command for a new substation.
#pragma once

#include "base/text/settings.h"
#include "site/plant_sql.h"

namespace pgdiode {

// It begins each line that says what mirrors need. The enrolment carries those lines as comments.
inline constexpr const char* kNeedsPrefix = "Its mirrors need ";
// Another comment there names the first database that readers may enter.
inline constexpr const char* kDatabasePrefix = "Its database: ";

struct Substation {
  enum class Sql { kApply, kPrint /* And do no more. */, kSkip };

  std::string historian;
  std::string primary;  // A superuser's connection string.
  PlantGrants grants;   // Without the password.
  Sql sql = Sql::kApply;
  std::map<std::string, ConfigValues::Value> settings;  // Of the sender's file.
  Path out;                                             // The directory for the enrolment.
  Path config_dir = "/etc/pgdiode";
  Path data_dir = "/var/lib/pgdiode";
  bool start = true;  // Have the service pgdiode-send take it up.
};

// Makes the password, the keys and the sender's file, readies the primary, and checks it all. The sender's
// file appears only once the check has passed. It prints what it does, and can be run again after a failure.
Result<> PrepareSubstation(Substation substation);

}  // namespace pgdiode
