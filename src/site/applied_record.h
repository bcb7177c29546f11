// What a machine remembers of the site files and keys that it has taken, so that no older one undoes them.
#pragma once

#include <functional>

#include "ops/keys/key_file.h"
#include "site/site_service.h"

namespace pgdiode {

// A digest of each site file that was applied, the oldest first. A file that came back is in it twice.
using SiteHistory = std::vector<std::string>;

struct AppliedRecord {
  // Without a record, as after an upgrade, it begins with the service's last good file.
  static AppliedRecord Load(const SiteOptions& options);
  // Loads, edits and stores the record under a lock.
  static Result<> Change(const SiteOptions& options, const std::function<Result<>(AppliedRecord&)>& edit);

  // Fails if the plan would undo a change. `senders` is the history of the machine that sent it, if known.
  Result<> Check(const SitePlan& plan, const std::optional<SiteHistory>& senders = {}) const;
  void Note(const SitePlan& plan);
  bool Knows(const std::string& site_file) const;

  // `keys revoke --again` moves a revocation either way, so two key files do not show which is the later.
  Result<> CheckRevocations(const KeyFile& offered) const;
  void NoteRevocations(const KeyFile& keys);

  SiteHistory history;
  std::map<int, std::string> numbers;            // The historian that last had each.
  std::map<std::string, std::string> addresses;  // The same, for those that readers use.
  std::set<std::string> historians;              // Those of the latest file that are not retired.
  std::set<std::string> barred;                  // The latest file's people who have no login.
  std::map<std::string, bool> admissions;        // By their digests. True if the latest file has it.
  std::map<std::string, std::vector<std::string>> revocations;  // By key, its positions, the latest last.
};

}  // namespace pgdiode
