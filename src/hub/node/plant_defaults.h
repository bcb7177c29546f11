#pragma once

#include "hub/node/declarations.h"
#include "primary/connection.h"

namespace pgdiode {

// Whether the configuration decides that setting of PostgreSQL's.
bool IsChosen(const HubConfig& config, const std::string& name);

// PostgreSQL does not convert the names in a login, which clients send in UTF-8.
bool NamesNeedUtf8(const HubConfig& config, const Declarations& declared);

// What a hub's server takes from the plants, where the configuration has not chosen otherwise.
struct PlantDefaults {
  using Query = std::function<Result<Rows>(const std::string& sql, const std::vector<std::string>& params)>;
  // As of the last time that the hub read the plants' catalogs.
  static Result<PlantDefaults> Read(const HubConfig& config, bool needs_utf8, const Query& query);

  // The encoding and the default collation. Read() gives none if no plant has answered, or postgres.locale is
  // set. These are what it gives for plants in C.UTF-8.
  std::vector<std::string> initdb_arguments = {"--encoding=UTF8", "--lc-collate=C.UTF-8",
                                               "--lc-ctype=C.UTF-8", "--locale-provider=libc"};
  std::string settings;        // As lines of postgresql.conf.
  std::string login_settings;  // Changes with ALTER DATABASE SET or ALTER ROLE SET on a plant.
  std::vector<std::string> warnings;
};

}  // namespace pgdiode
