#include "standby/process/running_standby.h"

#include <fcntl.h>

#include <sstream>

#include "standby/process/conf_files.h"
#include "standby/process/own_session.h"
#include "standby/process/programs.h"

namespace pgdiode {

Result<std::function<Result<Connection>(const std::string&)>> ConnectToRunningStandby(const Path& pgdata) {
  std::istringstream lock_file(TRY(RealDisk().ReadFile(pgdata / "postmaster.pid")));
  std::string line;
  for (int number = 1; number <= 4; ++number) std::getline(lock_file, line);
  const auto port = static_cast<uint16_t>(TRY(ParseInteger(line)));
  const auto major = static_cast<int>(NumberAfter(TRY(RealDisk().ReadFile(pgdata / "PG_VERSION")), ""));
  const Path sockets = std::filesystem::absolute(pgdata / "pgdiode");
  const std::string superuser = TRY(RealDisk().ReadFile(sockets / kSuperuserNote));
  return [=](const std::string& database) {
    const Fd opened(open(sockets.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    return OpenOwnSession(SocketConninfo(SocketHost(sockets, opened), port, superuser, database), major, {});
  };
}

}  // namespace pgdiode
