// A brief session in another database of the plant, which keeps nobody from dropping that.
#pragma once

#include "primary/connection.h"

namespace pgdiode {

// Error::code of a visit that gave way to a command.
inline constexpr const char* kGaveWay = "gave way";

// Opens a session with `options`, as from VisitBeside(), and calls `work` with it on another thread.
//
// DROP DATABASE ... WITH (FORCE) fails if it meets a session that its role may not end. So `peer` holds the
// lock of `database` until the session has left. Such a command then waits, and `work` is cancelled for it.
// `meanwhile` is called at the start and every 200 ms, and may query `peer`.
Result<> Visit(
    const std::string& conninfo, Connection& peer, int64_t database, const ConnectOptions& options,
    const std::function<Result<>(Connection&)>& work, const std::stop_token& stop,
    const std::function<void()>& meanwhile = [] {});

}  // namespace pgdiode
