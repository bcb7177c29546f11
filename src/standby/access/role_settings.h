#pragma once

#include "primary/connection.h"
#include "standby/access/answerability.h"

namespace pgdiode {

// If this machine rejects what the plant sets for a role or a database, a login only warns, and the session
// goes on with another value. This tries each such setting, and finds those that no mirror may allow.
class RoleSettings {
 public:
  // Adds the roles and databases that would get other answers. `connect` opens a new session, since an old
  // one keeps the time zones that it has read.
  Result<> Refuse(Connection& session, const std::function<Result<Connection>()>& connect,
                  Refusals& refusals);

 private:
  struct Outcome {
    std::optional<Error> rejection;
    Instant due;
  };

  std::map<std::pair<std::string, std::string>, Outcome> tried_;  // By name and value.
};

}  // namespace pgdiode
