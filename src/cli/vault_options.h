// What the commands that read a vault share.
#pragma once

#include "base/text/json.h"
#include "cli/commands.h"
#include "ops/keys/key_file.h"
#include "past/vault/period.h"

namespace pgdiode {

// Adds --vault and --keys, which name a copy of a vault, and stand in for the mirror's `config`.
class VaultOptions {
 public:
  VaultOptions(CLI::App& app, CLI::Option* config);

  bool names_a_copy() const { return !directory_->empty(); }
  Result<vault::Store> Open() const;

 private:
  CLI::Option* config_;
  CLI::Option* directory_;
  CLI::Option* keys_;
};

// The vault's periods, each with its spans and size, as `pgdiode past --json` prints them.
Result<Json> DescribeVault(const vault::Store& store);
void PrintPeriods(const Json& description);

bool IsVault(const vault::Store& store);
Result<> VerifyVault(const vault::Store& store, const KeyFile& keys, size_t threads, bool json);

}  // namespace pgdiode
