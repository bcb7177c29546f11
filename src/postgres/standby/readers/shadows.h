#pragma once

#include "postgres/client/server_files.h"
#include "postgres/wal/inventory.h"

namespace pgdiode {

// Time zones and dictionaries are files of this machine, which may not be as the plant's. This says what the
// standby must read in their place: the plant's rules where the inventory has them, and otherwise nothing, so
// that just the queries that need such a file fail.
class Shadows {
 public:
  struct Choice {
    std::map<std::string, std::string> files;  // As for DataDirectory::WriteShadows().
    std::vector<std::string> withheld;         // The zones and dictionaries that cannot be used.
    bool differs = false;                      // Whether any of the files is not as this machine's.

    bool operator==(const Choice&) const = default;
  };

  Shadows(Path zones, Path dictionaries);

  // It takes a few milliseconds, unless files have changed.
  Choice Choose(const Inventory& inventory);

 private:
  const Path zones_;
  const Path dictionaries_;
  FileDigests zone_digests_;
  FileDigests dictionary_digests_;
};

}  // namespace pgdiode
