// What a site file says: every service of the corporate side, with its machine and all its settings.
// docs/site-file.md describes the file.
#pragma once

#include <set>

#include "ops/fleet/fleet_file.h"
#include "site/site_settings.h"

namespace pgdiode {

// The settings that name a directory which no two services may share.
inline constexpr std::array kServiceDirectories{"data_dir", "past.directory", "history.directory"};
inline bool IsServiceDirectory(std::string_view key) {
  return std::ranges::count(kServiceDirectories, key) > 0;
}

inline constexpr const char* kWrittenFileHeading =
    "# pgdiode wrote this from the site file. Make changes there.";

inline bool IsWildcard(const Endpoint& address) { return address.host == "0.0.0.0" || address.host == "::"; }

struct SiteMachine {
  std::string name;
  std::string address;
  std::string listen;
  bool has_fibre = true;
  std::vector<std::string> remote_shell;
};

// A line of a node's own file, and the place in the site file that answers for it.
struct ConfigLine {
  std::string text;
  std::string where;
};

struct SiteService {
  const ServiceKind* kind;
  std::string historian;  // Empty if it serves all.
  std::shared_ptr<const SiteMachine> machine;
  ConfigValues values;
  std::string placed_at;                        // "FILE, line N" of its historian, or else of its table.
  std::map<std::string, std::string> given_at;  // The same for each value that the site file gives.
  std::vector<ConfigLine> tables;               // What follows `values` in a hub's file.
  std::vector<std::string> key_files;           // Their names in key_dir.

  std::vector<ConfigLine> Lines() const;
  // Such as: the mirror of "north" on corp-a.
  std::string Title() const;
  // The place in the site file that answers for a value.
  const std::string& Where(const std::string& key) const;
  // Where other machines reach the address on which it listens.
  Endpoint Reached(const std::string& key) const;
};

struct SiteHistorian {
  std::string name;
  int number = 0;
  std::string database;
  std::vector<std::string> may_lack;
  std::vector<SiteService> services;  // By kind, and then by the machine's name.

  bool retired() const { return services.empty(); }
  std::vector<const SiteService*> Of(const ServiceKind& kind) const;
  // A line for each port of its balancers, or of its mirrors if it has no balancer.
  std::string ReaderAddresses() const;
};

// Whom a site file lets in to its hubs.
struct SiteAccess {
  // Each login, membership and group of the directory, and what to call it. The former may hold a hash.
  std::map<std::string, std::string> admissions;
  std::map<std::string, bool> may_log_in;  // For each person who is listed.
  bool has_directory = false;              // It may admit people who are not.
  // Each name and value that a person or a group is given, and the start of an error about the first of them.
  std::map<std::pair<std::string, std::string>, std::string> settings;
};

struct SitePlan {
  // These read no other file and ask no name server, so every machine comes to the same plan.
  static Result<SitePlan> Parse(const std::string& text, const Path& path);
  // With the hubs' people, groups and mappings, and the mirrors' reader groups, of another site file.
  static Result<SitePlan> Parse(const std::string& text, const Path& path, const std::string& access_text);
  static Result<SitePlan> Load(const Path& path);

  std::vector<const SiteService*> Services() const;
  Fleet ToFleet() const;

  Path path;
  std::string text;
  Path key_dir;
  bool has_people = false;  // So the file may hold hashes of passwords.
  SiteAccess access;
  Path hubs_bin_dir;  // Of a hub, also one that waits for its first historian. Empty for the usual places.
  std::map<std::string, std::shared_ptr<const SiteMachine>> machines;
  std::vector<SiteHistorian> historians;  // By name, so that their order in the file changes nothing.
  std::vector<SiteService> shared;        // Those that serve all historians.
};

// The nodes of a fleet file or a site file. `file` was loaded from `path`.
Result<Fleet> ReadFleetOrSite(TomlFile& file, const Path& path);

}  // namespace pgdiode
