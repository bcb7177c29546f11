// The historians that the hub's catalog names, and what this session knows of each.
#pragma once

#include "hub/fdw/connection.h"
#include "pgext/shared/history.h"

namespace pgdiode::hub {

// The latest data that this session has had from a historian.
struct Seen {
  uint64 position = 0;
  // A commit is visible a moment before the position passes it. If the mirror was replaying, another mirror
  // must therefore be beyond `position`.
  bool replaying = false;
  TimestampTz data_from = 0;      // The plant's time at the last commit. It is read after `position`.
  std::array<char, 80> mirror{};  // Its label.
  ServedHistory history;
  TimestampTz server_start = 0;  // Of that mirror's PostgreSQL.
};

// The warnings that a statement has given about a historian.
struct Warned {
  int64 statement = 0;    // When it started.
  unsigned outcomes = 0;  // A bit for each Outcome.
  bool of_lack = false;
};

// It lasts as long as the session, even if its server is dropped.
struct Historian {
  const char* name = nullptr;
  Datum name_as_text = 0;

  // These four are valid until the next call of Historians().
  bool is_listed = false;
  List* mirrors = NIL;  // Of MirrorAddress.
  List* audit_mirrors = NIL;
  Login login;

  ConnectionPool connections;
  bool hides_catalog = false;  // Its plant has refused the exact check of redefinitions.h.
  Seen seen;
  mutable Warned warned;
};

// Every historian, sorted by strcmp() of its name. The array is in the current memory context.
std::span<Historian*> Historians();

// The place of the one whose name is that text, or -1. `historians` is sorted as by Historians().
int PlaceOfHistorian(Datum name, std::span<Historian*> historians);

// An option of the server that stands for all historians.
const char* FleetOption(const char* name);

// Whether the hub has a historian of that name, or lists it as retired.
bool IsOrWasHistorian(const char* name);

}  // namespace pgdiode::hub
