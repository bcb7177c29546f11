#pragma once

#include "base/disk.h"
#include "base/net/endpoint.h"
#include "past/moments/orders.h"

namespace pgdiode::moments {

// Where the mirror's servers have their directories: `moments` in its data_dir. If the operator has made that
// a link to another disk, it is a directory of this mirror's own there.
Path ParentOfServers(const Path& data_dir);
// Ends every PostgreSQL that works within a server's `directory`, and removes that. It follows no link.
Result<> RemoveServer(const Path& directory);
// The same for each that an earlier start has left.
Result<> RemoveLeftServers(const Path& parent);

// A process that runs one server of the past, with its port. It is always ended by force, and also dies with
// the thread that started it. Its directory is left for RemoveServer(), so a crash of the mirror is no other
// case.
class ServerProcess {
 public:
  struct Setup {
    Path config_file;
    Path parent;  // Of its directory.
    std::string host;
    uint16_t first_port = 0;  // As in Config.
    KeyRing channel_keys;
  };

  static Result<std::unique_ptr<ServerProcess>> Start(const Setup& setup, const NamedMoment& moment,
                                                      const std::string& person);
  ~ServerProcess();

  pid_t pid() const { return pid_; }
  const Path& directory() const { return directory_; }
  uint16_t port() const { return port_; }
  const std::string& ticket() const { return ticket_; }
  // Readable when there is news for TakeReport().
  const Fd& reports() const { return reports_; }
  // Nothing if there is no further one yet. If the process has ended, one that says so.
  std::optional<Report> TakeReport() const;

 private:
  ServerProcess() = default;

  Fd port_holder_;
  uint16_t port_ = 0;
  std::string ticket_;
  Path directory_;
  Fd reports_;
  pid_t pid_ = 0;
};

}  // namespace pgdiode::moments
