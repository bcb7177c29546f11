#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/thread.h"
#include "pgformat/inventory.h"
#include "standby/access/answerability.h"
#include "standby/access/past_instance.h"
#include "standby/access/roles.h"
#include "standby/access/standby_config.h"
#include "standby/process/bulletin.h"
#include "standby/process/room.h"
#include "standby/process/wal_socket.h"

namespace pgdiode {

// How long replay waits for a query in its way. A century stands for no limit.
inline Duration ConflictPatience(StandbyConfig::Role role) {
  return role == StandbyConfig::kLive ? Duration(200ms) : Duration(std::chrono::years(100));
}

// Every file in the standby's data directory that we write. Its private socket is in the subdirectory
// "pgdiode". The server reads its configuration in the Bulletin. What is on the disk admits no reader.
class DataDirectory {
 public:
  // Takes the directory for this object alone, and finds the programs of its major version.
  static Result<DataDirectory> Open(const StandbyConfig& config, std::optional<PastInstance> past = {});

  const Path& path() const { return config_.pgdata; }
  const RootDirectory& root() const { return config_.root; }
  const Path& bin_dir() const { return config_.bin_dir; }
  int major_version() const { return major_version_; }
  const std::optional<PastInstance>& past() const { return past_; }
  const WalSocket& wal_socket() const { return wal_socket_; }
  // For the private socket. If the path is long, it is good only while this object lives.
  std::string Conninfo(const std::string& user, const std::string& database) const;
  Bulletin& bulletin() const { return *bulletin_; }
  // Whether the server has said that it accepts connections.
  bool IsReady() const;

  // What the WAL replayed so far demands.
  Result<Limits> RequiredLimits() const;
  // Readies a start with no readers allowed, whatever the last server left. Returns the limits that it set.
  Result<Limits> Prepare(const Limits& at_least, const std::vector<std::string>& preload) const;
  // Makes pg_promote() and pg_ctl promote fail. Each start undoes this.
  Result<> BlockPromotion() const;
  // Undoes a chmod that would let others reach the private socket, or make PostgreSQL refuse its files.
  Result<> KeepPrivate() const;

  // What the server proves itself with: the keys for hubs, which count at once, and the certificate. Returns
  // whether the latter has changed, and so needs a reload.
  Result<bool> WriteIdentity() const;
  // These take effect at the next reload.
  Result<> WriteReaders(const Admissions& admissions, const Refusals& refusals,
                        const Withdrawals& withdrawals = {}) const;
  Result<> WritePlantSettings(const SettingValues& settings) const;
  // What the server reads in place of "zone/NAME", "abbreviations/NAME" or "dictionary/NAME", from now on. An
  // empty one is an error. Those under "list/" are for our library.
  Result<> WriteShadows(const std::map<std::string, std::string>& files) const;

  // A small file that outlasts the server, though maybe not a power cut. It reads as empty if it is lost.
  Result<> WriteNote(const std::string& name, const std::string& text) const;
  std::string ReadNote(const std::string& name) const;

  // Writes again whichever of our files on the disk is no longer as we wrote it.
  Result<> Restore() const;

 private:
  using Written = std::map<Path, std::string>;

  Result<> Write(const Path& path, const std::string& text) const;
  Result<> WriteAndPost(const std::string& name, const std::string& text) const;
  Path SocketDirectory() const;
  uint16_t port() const { return config_.port != 0 ? config_.port : 5432; }

  StandbyConfig config_;
  std::optional<PastInstance> past_;
  int major_version_ = 0;
  Fd lock_;  // On the socket's directory.
  WalSocket wal_socket_;
  std::unique_ptr<Bulletin> bulletin_;
  std::unique_ptr<Guarded<Written>> written_ = std::make_unique<Guarded<Written>>();
};

}  // namespace pgdiode
