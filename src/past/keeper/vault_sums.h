#pragma once

#include "base/crypto/sha256.h"
#include "ops/audit/logbook.h"

namespace pgdiode {

// Whoever steals the plant's key can sign and seal, and so could rewrite a vault's past. This lists the
// SHA-256 of each file as it is finished, outside the vault and as sha256sum reads it, and ties that list to
// the logbook. Thread-safe.
class VaultSums {
 public:
  static constexpr const char* kFileName = "vault.sha256";

  VaultSums(const Path& data_dir, Logbook& logbook) : path_(data_dir / kFileName), logbook_(logbook) {}

  // `name` is the file's path within the vault.
  Result<> Add(const std::string& name, const Sha256::Value& sum);
  // Gives the logbook the length and the SHA-256 of the list.
  Result<> NoteInLogbook();

 private:
  const Path path_;
  Logbook& logbook_;
  std::mutex mutex_;
};

}  // namespace pgdiode
