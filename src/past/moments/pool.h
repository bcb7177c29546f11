#pragma once

#include <list>

#include "base/text/json.h"
#include "base/thread.h"
#include "past/moments/config.h"
#include "past/moments/server_process.h"
#include "pgext/shared/moment_request.h"
#include "standby/access/standby_config.h"

namespace pgdiode::moments {

// A mirror's servers of the past: one for each moment that hubs ask for, up to a limit, and each until it is
// idle. They are processes of their own, so nothing that goes wrong there can hold the mirror up.
class Pool {
 public:
  // For StandbyConfig::moments_socket.
  static std::string NewSocketName();

  // It listens on the standby's `moments_socket` if the configuration allows any server.
  static Result<std::unique_ptr<Pool>> Open(Config config, const Path& config_file, const Path& data_dir,
                                            const StandbyConfig& standby);

  // Needs a thread of its own. It first removes what an earlier run has left, and ends all servers at its
  // end.
  void Run(const PlantNow& plant_now, const std::stop_token& stop);
  // Adds to `past` in the mirror's status. Thread-safe.
  void Describe(Json& status) const;

 private:
  struct Server {
    NamedMoment moment;
    std::unique_ptr<ServerProcess> process;
    uint64_t keys_version = 0;  // At its start. It does not follow the key file.
    Instant started_at = Now();
    Instant heard_at = Now();
    Instant asked_at = Now();  // When an Asker last had it.
    Instant used_at = Now();
    Report report;
  };
  // A hub's session on the live standby.
  struct Asker {
    Fd socket;  // Closed once it has gone, or has been refused.
    Instant came_at = Now();
    Instant told_at = Now();
    std::string person;
    std::optional<NamedMoment> moment;
    Server* server = nullptr;
    bool has_ticket = false;
  };
  struct Summary {
    Json servers = Json::array();
    uint64_t refusals = 0;
  };

  Pool(Config config, ServerProcess::Setup setup) : config_(std::move(config)), setup_(std::move(setup)) {}

  void AwaitNews() const;
  void AcceptAskers();
  void Hear(Asker& asker, const PlantNow& plant_now);
  void Hear(Server& server);
  Result<> FindServer(Asker& asker);
  Result<> MakeRoom(const Asker& asker);
  void Tell(Asker& asker);
  void Refuse(Asker& asker, const Error& error);
  bool IsIdle(const Server& server) const;
  void End(Server& server, const Error& why);
  void EndThoseDue();
  void Summarize();

  const Config config_;
  const ServerProcess::Setup setup_;
  Fd listener_;
  std::list<Server> servers_;
  std::list<Asker> askers_;
  uint64_t refusals_ = 0;  // For want of room.
  Guarded<Summary> summary_;
  std::list<std::future<void>> sweeps_;  // Of servers that have ended. Too many hold a new one back.
};

}  // namespace pgdiode::moments
