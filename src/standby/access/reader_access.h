#pragma once

#include "instance/admission_policy.h"
#include "standby/access/admin_session.h"
#include "standby/access/login_guard.h"
#include "standby/access/login_probe.h"
#include "standby/access/revocation_watch.h"

namespace pgdiode {

// Opens and closes one postmaster to readers as the AdmissionPolicy decides, and says whether they get in.
class ReaderAccess {
 public:
  ReaderAccess(const StandbyConfig& config, const DataDirectory& directory, Postmaster& server,
               const AdminSession& admin, WalFeed& feed, std::function<Result<Observation>()> observe,
               Signal& wake);

  LoginGuard& guard() { return guard_; }
  const LoginGuard& guard() const { return guard_; }

  // Fills in what it knows. Call it in every round, and the next two only while the AdminSession is open.
  void Observe(AdmissionPolicy::Server& server);
  // `orders` need not name the readers.
  Result<> Act(const AdmissionPolicy::Actions& actions, Lsn replayed, LoginProbe::Orders orders);
  // The part of Act() that follows the roles' rights.
  Result<> Enforce(bool admit, Lsn replayed);

  // What trial logins have shown, unless the server has a known `fault`. Nothing while none can be made.
  std::optional<Answerability> Report(const std::optional<Error>& fault, std::vector<std::string>& warnings);

 private:
  void RenewCertificate();

  const DataDirectory& directory_;
  Postmaster& server_;
  const AdminSession& admin_;
  Signal& wake_;
  LoginGuard guard_;
  RevocationWatch lookout_;
  std::shared_ptr<const Revocations> revocations_;
  std::optional<LoginProbe> probe_;
  Instant next_renewal_;
  Result<> renewed_;
};

}  // namespace pgdiode
