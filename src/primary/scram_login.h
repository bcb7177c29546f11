// Proves a password to a server in libpq's stead.
//
// libpq derives SCRAM's keys from the password at each login. That takes 4,096 rounds of hashing, which is
// nearly all that a login costs, and several times as long when threads contend for OpenSSL's locks. Before
// version 18 it cannot be given the keys. So we make the exchange, on its socket or its TLS session, with
// keys that were derived once. libpq then finds that the server has let it in.
#pragma once

#include <cstdint>
#include <functional>

#include "base/result.h"

struct pg_conn;

namespace pgdiode {

// Call when libpq has just sent its startup packet, and call PQconnectPoll() next, with no wait. Whatever the
// server says other than SCRAM's messages is left for libpq to read, such as its refusal of the password. So
// is the whole exchange if libpq has to check it, or the password is not ASCII and needs libpq's SASLprep.
// `wait` is given the events for poll(), and returns when the socket has one. After a failure, close the
// connection.
Result<> LogInByScram(pg_conn* conn, const std::function<Result<>(int16_t events)>& wait);

// How often this process has derived keys for a login.
uint64_t ScramDerivations();

}  // namespace pgdiode
