#pragma once

#include "hub/node/hub_files.h"
#include "hub/node/plant_defaults.h"
#include "primary/connection.h"
#include "standby/process/installation.h"
#include "standby/process/process.h"

namespace pgdiode {

struct HubPrograms {
  // The newest version for which we carry the wrapper. An empty `configured` means the usual places.
  static Result<HubPrograms> Find(const Path& configured);

  Path bin_dir;
  int major = 0;
};

// A hub's PostgreSQL: its files and its processes. It does not outlive the thread that created or opened it.
class HubServer {
 public:
  // Replaces any cluster in the data directory by a new one with the wrapper. It runs, but does not listen
  // yet.
  static Result<std::unique_ptr<HubServer>> Create(const HubConfig& config, const HubFiles& files,
                                                   const PlantDefaults& defaults,
                                                   const std::stop_token& stop);
  ~HubServer();

  // Starts it again, now listening for people.
  Result<> Open();
  // A superuser's session.
  Result<Connection> Connect() const { return Connect(database_); }
  // Why it must be replaced, if it must. Call this every few seconds.
  std::optional<std::string> Ended();

  // Writes the inert files, and has the server check them without using them. Follow it with Use(), of these
  // files or the old ones.
  Result<> Stage(const HubFiles& files);
  // Puts the files in force, with the wrapper's setting `unhealthy_mirrors`. Does nothing if they are
  // already.
  Result<> Use(const HubFiles& files, const std::string& unhealthy_mirrors);
  // Puts PlantDefaults::settings in force.
  Result<> UsePlantSettings(const std::string& settings);

 private:
  Result<Connection> Connect(const std::string& database) const;
  Result<> Initialize(const HubConfig& config, const HubFiles& files, const PlantDefaults& defaults);
  Result<> RunInitdb(const std::string& locale, const std::vector<std::string>& arguments);
  Result<> Start();
  Result<> Write(const std::map<std::string, std::string>& files);
  Result<> WriteRuntimeSettings(const std::string& unhealthy_mirrors);

  HubPrograms programs_;
  Installation installation_;
  Path pgdata_;
  Fd opened_pgdata_;
  Endpoint listen_;
  std::string database_;
  std::stop_token stop_;
  std::map<std::string, std::string> written_;
  bool open_ = false;
  bool reload_due_ = false;
  std::shared_ptr<Postmaster> postmaster_;
};

}  // namespace pgdiode
