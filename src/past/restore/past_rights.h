#pragma once

#include "past/restore/todays_rights.h"

namespace pgdiode {

// Keeps the catalogs of one postmaster of the past in step with today's rights.
class PastRights final : public RightsOverride {
 public:
  // `allowed` has patterns for AllowedNames(). `poller` must outlive this.
  PastRights(RightsPoller& poller, std::set<std::string> allowed)
      : poller_(poller), allowed_(std::move(allowed)) {}

  Result<bool> Update(Connection& session, const Connect& connect, const AdmitOnly& admit_only) override;
  const Logins& logins() const override { return logins_; }

 private:
  // A database as replay left it.
  struct Original {
    Oid oid = 0;
    CatalogObjects objects;
    Dependents dependents;
    std::vector<RowsDigest> rows;
  };

  bool Admits(const TodaysRights& today, const Logins::value_type& login) const;
  // Whether today's database of that name speaks for the past's. It does not if that one has been renamed,
  // nor until its rows have been compared.
  bool SpeaksFor(const TodaysRights& today, const std::string& database) const;
  Result<> Write(const TodaysRights& today, Connection& session, const Connect& connect);
  void Warn(const std::string& warning);

  RightsPoller& poller_;
  const std::set<std::string> allowed_;
  std::map<std::string, Original> originals_;
  RoleDefinitions original_roles_;
  std::shared_ptr<const TodaysRights> written_;  // Null unless the catalogs have all of it.
  Logins logins_;
  std::set<std::string> warned_;
  std::map<std::string, std::set<std::string>> named_;  // By database, what a warning has named as closed.
};

}  // namespace pgdiode
