// Chooses the mirror of a routed session, and logs in to it.
#pragma once

#include "hub/fdw/connection.h"
#include "hub/fdw/past_refusals.h"

namespace pgdiode::hub {

struct Route {
  const char* historian = nullptr;
  bool strict = false;
  bool audit = false;
  bool logged = false;                   // The mirror must log its statements.
  const char* moment_options = nullptr;  // For the login that asks for a moment of the past, if it names one.
  const List* mirrors = NIL;
  Login login;
  const char* options = "";
};

struct RoutedSession {
  // Call it when the mirror has refused the session a right.
  void NoteDenial() const;

  PGconn* connection = nullptr;
  const char* mirror_label = nullptr;  // Null on a server of the past.
  PastRefusals refusals;
  Freshness reached;         // Without a position if the mirror goes on replaying.
  int64 clock_ahead_us = 0;  // The plant's, of the hub's.
};

// Returns an idle session on a mirror that is live, or else on the freshest, with a warning. Any audit mirror
// will do. For a moment, it is on a server of the past. If no mirror admits it, this ends the process with a
// mirror's own error.
RoutedSession LogInForRoute(const Route& route);

}  // namespace pgdiode::hub
