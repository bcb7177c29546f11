// What a machine remembers of the site files and keys that it has taken, so that no older one undoes them.
#pragma once

#include <functional>

#include "ops/keys/key_file.h"
#include "site/site_service.h"

namespace pgdiode {

// A digest of each site file that was applied, the oldest first. A file that came back is in it twice.
using SiteHistory = std::vector<std::string>;

// What the machine that sends a file had applied before it.
struct SendersPast {
  SiteHistory history;
  int64_t last_good_ms = 0;  // As in AppliedRecord.
};

struct AppliedRecord {
  // Without a record, as after an upgrade, it begins with the service's last good file.
  static AppliedRecord Load(const SiteOptions& options);
  // Loads, edits and stores the record under a lock.
  static Result<> Change(const SiteOptions& options, const std::function<Result<>(AppliedRecord&)>& edit);

  // Fails if the plan would undo a change.
  Result<> Check(const SitePlan& plan, const std::optional<SendersPast>& senders = {}) const;
  // The text that `site apply` puts in force: a changed file gets the next serial. An old copy keeps its own,
  // so that Check() refuses it, unless it is `forced`.
  std::string Numbered(const std::string& site_file, bool forced) const;
  void Note(const SitePlan& plan);
  // A failed change may be taken back and made again, so neither its serial nor whom it has added counts.
  void ForgetAdditions(const SitePlan& failed, const SitePlan& last_good);
  bool Knows(const std::string& site_file) const;

  // `keys revoke --again` moves a revocation either way, so two key files do not show which is the later.
  Result<> CheckRevocations(const KeyFile& offered) const;
  void NoteRevocations(const KeyFile& keys);

  SiteHistory history;
  int64_t serial = 0;                            // Of the latest file.
  std::map<int, std::string> numbers;            // The historian that last had each.
  std::map<std::string, std::string> addresses;  // The same, for those that readers use.
  std::set<std::string> historians;              // Those of the latest file that are not retired.
  std::set<std::string> barred;                  // The latest file's people who have no login.
  std::map<std::string, bool> admissions;        // By their digests. True if the latest file has it.
  std::map<std::string, std::vector<std::string>> revocations;  // By key, its positions, the latest last.
  int64_t last_good_ms = 0;  // When the last good file was written, since 1970. It is not stored. 0 for none.
};

}  // namespace pgdiode
