#pragma once

#include "mirror/sources.h"
#include "ops/audit/logbook.h"
#include "past/vault/period.h"

namespace pgdiode {

// A lost vault looks like a new one. This keeps the name of its last period outside it, to tell the two
// apart. For one thread at a time.
class VaultWitness {
 public:
  VaultWitness(const Path& data_dir, Logbook& logbook);

  // If the data_dir was lost too, only the receivers remember that this mirror has run before. Call this
  // before the vault gets its first period.
  Result<> HearReceivers(const Outlook& outlook, const std::vector<vault::Period>& periods);

  // Fails from the loss until that period is back, or until the operator removes the note of it. Otherwise it
  // notes `recording`, the period that is being written, if that is one of `periods`.
  Result<> Check(const std::vector<vault::Period>& periods, const std::string& recording);

 private:
  const Path path_;
  Logbook& logbook_;
  std::string reported_;
  std::optional<WallTime> found_empty_at_;  // Of a data_dir that had no database.
};

}  // namespace pgdiode
