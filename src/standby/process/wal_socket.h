#pragma once

#include <string>

#include "base/disk.h"
#include "base/fd.h"

namespace pgdiode {

// Where a standby asks for WAL. Its Sandbox denies it sockets with a path, so this one has a random abstract
// name. Any local process can reach that, and only the standby's own are let in.
//
// Keep it for as long as a standby may use the name, so that nobody else can take that.
class WalSocket {
 public:
  static constexpr int kPort = 1;  // Only part of the name.

  static Result<WalSocket> Listen(const Path& pgdata);

  // For libpq.
  const std::string& host() const { return host_; }
  const Fd& listener() const { return listener_; }
  // Fails if nobody waits. Yields no descriptor if it was a stranger.
  Result<Fd> Accept() const;

 private:
  Path pgdata_;
  std::string host_;
  Fd listener_;
};

}  // namespace pgdiode
