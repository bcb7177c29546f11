#include "standby/access/admin_session.h"

#include "standby/access/setback.h"
#include "standby/process/own_session.h"

namespace pgdiode {

Result<> AdminSession::Open(const std::set<std::string>& superusers) {
  Result<> outcome;
  for (const std::string& role : superusers) {
    for (const char* database : {"postgres", "template1"}) {  // The plant may have dropped either.
      superuser_ = role;
      Result<Connection> opened = ConnectTo(database);
      if (opened) {
        session_ = std::make_unique<Connection>(std::move(*opened));
        database_ = database;
        return {};
      }
      if (outcome || SetbackIn(outcome.error()) == Setback::kNoLogin) outcome = Fail(opened.error());
    }
  }
  return outcome;
}

// The commit that would free a catalog may lie behind a record that only this thread lets go. A login that is
// given up goes on waiting in the server, so no other follows it there.
Result<Connection> AdminSession::ConnectTo(const std::string& database) const {
  return OpenOwnSession(directory_.Conninfo(superuser_, database), directory_.major_version(), stop_,
                        [&] { return login_would_wait_(database); });
}

void AdminSession::FollowRoles(Lsn last_change, bool failing) {
  if (Now() < next_look_ && roles_as_of_ == last_change && !failing) return;
  const Result<std::string> found = FindSuperuser(*session_);
  if (!found) return;  // The plant may have locked the catalog.
  no_superuser_ = found->empty();
  if (!no_superuser_) superuser_ = *found;
  roles_as_of_ = last_change;
  next_look_ = Now() + 1min;
}

Error AdminSession::NoSuperuser() const {
  return {"no superuser may log in, and the mirror needs one to check its standby",
          fmt::format("on the plant, give LOGIN to {} or another superuser. It needs no password, and the "
                      "plant's pg_hba.conf can go on rejecting it",
                      superuser_)};
}

}  // namespace pgdiode
