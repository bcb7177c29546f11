// Copies bytes between a routed session's client and its mirror.
#pragma once

#include "hub/fdw/route_login.h"

namespace pgdiode::hub {

// Ends the client's login with the mirror's parameters, and relays until either side or the hub ends the
// session. Its connection must be idle, and libpq reads nothing more from it.
[[noreturn]] void Relay(const RoutedSession& session);

}  // namespace pgdiode::hub
