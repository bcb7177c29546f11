#pragma once

#include "mirror/witness.h"
#include "pagestore/stamps.h"

namespace pgdiode {

// What a mirror remembers of comparing its pages with others', across a restart.
struct ProofNotes {
  struct Proof {
    WallTime at;
    bool by_plant = false;  // Or else by siblings.
    uint64_t pages = 0;     // That were found the same.
  };

  // These are of the mirror.
  uint64_t system_id = 0;
  Lsn yielded_at = 0;  // As in Standing.

  // The rest are of one database.
  Lineage database;
  RunId compared_copy = 0;
  std::optional<Proof> proof;  // The last.
  CheckNotes pass;             // With siblings. Only what a ScrubPlan keeps there.
  uint64_t pass_pages = 0;
  Bytes disputes;  // As Disputes encodes them.

  // Blank ones if the file is missing or damaged. The standby's own list then has the pages in doubt.
  static Result<ProofNotes> Load(Disk& disk, const Path& data_dir);
  Result<> Save(Disk& disk, const Path& data_dir) const;
};

}  // namespace pgdiode
