// What leaves a plant, as far as it depends on the plant. It only reads, and learns no secret's value.
#pragma once

#include "base/disk.h"
#include "pgformat/inventory.h"
#include "primary/failover/contenders.h"

namespace pgdiode {

struct Disclosure {
  struct Database {
    std::string name;
    std::optional<int64_t> bytes;
    // "user for server". Nothing if our role may not look into it, which does not keep it from crossing.
    std::optional<std::vector<std::string>> user_mappings;
  };
  struct Role {
    std::string name;
    std::string password;  // "scram-sha-256", "md5", "none", or "unknown" if our role may not look.
  };

  std::vector<Database> databases;
  std::vector<Role> roles;  // All but PostgreSQL's own.
  std::vector<std::string> subscriptions;
  Inventory inventory;
};

Result<Disclosure> SurveyDisclosure(const std::string& conninfo, const Shipped& shipped = {});

struct PlantFile {
  std::string path;  // Relative to the data directory.
  uint64_t bytes = 0;
  bool crosses = false;  // In a base copy.
};

// Every file of a data directory and its tablespaces, in order.
Result<std::vector<PlantFile>> ListPlantFiles(const Path& pgdata);

}  // namespace pgdiode
