#pragma once

#include <functional>

#include "postgres/client/connection.h"
#include "postgres/standby/access/data_directory.h"

namespace pgdiode {

// Gives one postmaster the plant's settings, which it starts without.
class Adopter {
 public:
  // `reload` returns once every new session would get what the files hold now.
  Adopter(const DataDirectory& directory, std::function<Result<>(Connection&)> reload);

  // Afterwards new sessions have the inventory's settings, unless there is an objection.
  Result<> Adopt(const Inventory& inventory, Connection& session);

  const std::optional<Error>& objection() const { return objection_; }
  // A setting that only a restart can bring into line: the cluster name, or a custom one that the plant has
  // no more. To a reload that would stay, as an empty string and not NULL.
  const std::optional<std::string>& leftover() const { return leftover_; }

 private:
  const DataDirectory& directory_;
  const std::function<Result<>(Connection&)> reload_;
  std::optional<SettingValues> adopted_;  // If the server has taken all that it had to.
  std::set<std::string> custom_;
  std::optional<Error> objection_;
  std::optional<std::string> leftover_;
};

}  // namespace pgdiode
