#pragma once

#include "ops/audit/logbook.h"
#include "past/vault/period.h"

namespace pgdiode {

// A lost vault looks like a new one. This keeps the name of its last period outside it, to tell the two
// apart. For one thread at a time.
class VaultWitness {
 public:
  VaultWitness(const Path& data_dir, Logbook& logbook)
      : path_(data_dir / "vault.period"), logbook_(logbook) {}

  // Fails from the loss until that period is back, or until the operator removes the note of it. Otherwise it
  // notes `recording`, the period that is being written, if that is one of `periods`.
  Result<> Check(const std::vector<vault::Period>& periods, const std::string& recording);

 private:
  const Path path_;
  Logbook& logbook_;
  std::string reported_;
};

}  // namespace pgdiode
