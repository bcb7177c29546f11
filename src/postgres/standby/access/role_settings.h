#pragma once

#include "postgres/client/connection.h"
#include "postgres/standby/access/answerability.h"

namespace pgdiode {

// If this machine rejects what the plant sets for a role or a database, a login only warns, and the session
// goes on with another value. This tries each such setting.
class RoleSettings {
 public:
  // Adds the roles and databases that would get other answers.
  Result<> Refuse(Connection& session, Refusals& refusals);

 private:
  struct Outcome {
    std::optional<Error> rejection;
    Instant due;
  };

  std::map<std::pair<std::string, std::string>, Outcome> tried_;  // By name and value.
};

}  // namespace pgdiode
