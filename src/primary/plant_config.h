#pragma once

#include <string>

#include "base/clock.h"
#include "base/disk.h"
#include "pgformat/lsn.h"
#include "primary/connection.h"

namespace pgdiode {

// Error::code for a plant that pgdiode could harm or could not mirror faithfully. The message names the cause
// and the hint the cure.
inline constexpr const char* kUnsafe = "unsafe";

struct PrimaryConfig {
  // A libpq connection string or URI. Of several hosts, a PrimaryFinder chooses. The role
  // needs LOGIN and REPLICATION, and pg_hba.conf must admit it to replication and to the named database
  // ("postgres" if none is named).
  std::string conninfo;
  std::string slot;  // Lower-case letters, digits and underscores.
  // The named database keeps old versions of rows this long, so that replay need not cancel shorter queries.
  Duration keep_old_rows{};
  bool ignore_subscriptions = false;
  Path setting_names;  // A file in which to remember the names of the server's custom settings. May be empty.
  std::string partner_slot;  // That of the historian's other sender, if it has two.
  Path data_dir;             // The sender's.

  // The sender fills in the rest.
  ServerLife server;                        // The one to use. If unknown, it is looked for.
  std::function<void()> on_reload = [] {};  // See Confirmer.
  bool has_shipped =
      false;  // Mirrors may depend on it, so it does not refuse a server for having no slot limit.
};

}  // namespace pgdiode
