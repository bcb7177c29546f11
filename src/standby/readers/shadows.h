#pragma once

#include "pgformat/inventory.h"
#include "primary/inventory/abbreviations.h"
#include "primary/inventory/server_files.h"

namespace pgdiode {

// Time zones, their abbreviations and dictionaries are files of this machine, which may not be as the
// plant's. This says what the standby must read in their place: the plant's rules where the inventory has
// them, and otherwise nothing, so that just the queries that need such a file fail.
// So do those that call the library of an extension whose package has another version.
class Shadows {
 public:
  struct Choice {
    std::map<std::string, std::string> files;   // As for DataDirectory::WriteShadows().
    std::vector<std::string> withheld;          // What cannot be used.
    std::vector<std::string> other_extensions;  // Those whose library cannot be used, with both versions.
    bool differs = false;                       // Whether any of the files is not as this machine's.

    bool operator==(const Choice&) const = default;
  };

  // `share` has the directories extension, tsearch_data and timezonesets. Both paths are inside `root`.
  Shadows(Path zones, Path share, RootDirectory root = {});

  // It takes a few milliseconds, unless the inventory or files have changed.
  Choice Choose(const Inventory& inventory);

 private:
  struct Facts {
    Inventory plant;
    Digests zones, sets, dictionaries;
    std::map<std::string, std::string> control_files;  // By extension.

    bool operator==(const Facts&) const = default;
  };

  void ChooseExtensions();
  void ChooseZones();
  void ChooseAbbreviations();
  // For the file. Nothing if this machine cannot give the plant's meaning.
  std::optional<std::string> Define(const std::string& abbreviation, const std::string& plants,
                                    const std::string& own) const;
  void Withhold(const std::string& kind, const std::string& name);
  // Empty if it cannot be read.
  std::string Read(const Path& file) const;

  const RootDirectory root_;
  const Path zones_;
  const Path share_;
  std::set<std::string> footers_;  // Of this machine's zones.
  FileDigests zone_digests_;
  FileDigests set_digests_;
  FileDigests dictionary_digests_;
  std::optional<Facts> facts_;
  Choice choice_;  // For those.
};

}  // namespace pgdiode
