#pragma once

#include "past/vault/scrub.h"

namespace pgdiode {

// The clock and the place of a mirror's scrub of its vault, which restarts must not reset.
struct VaultScrubNotes {
  WallTime rested_since;                        // The end of the last pass, or else the vault's beginning.
  bool passed = false;                          // Whether there has been one.
  vault::ScrubPlace place;                      // Of the pass that is under way, if any.
  std::map<std::string, vault::DataId> damage;  // What that pass, or else the last, found. By description.

  // Nothing if the file is missing or malformed.
  static std::optional<VaultScrubNotes> Load(const Path& data_dir);
  Result<> Save(const Path& data_dir) const;
};

}  // namespace pgdiode
