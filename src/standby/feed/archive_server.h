// Lets stock pg_receivewal archive the plant's WAL. It only reads: a client can neither reach the standby nor
// make the mirror keep anything. The standby's own walsender would not do, since its WAL has tablespaces
// rewritten, and whoever may stream from it may also make slots.
#pragma once

#include "base/net/tcp_server.h"
#include "standby/feed/wal_feed.h"
#include "standby/process/tls.h"

namespace pgdiode {

struct ArchiveConfig {
  Endpoint listen;
  Path clients;  // The very certificates that are admitted, in PEM. It is read again while clients stream.
};

struct ArchiveSource {
  WalLayout layout;
  int major_version = 0;
  // Makes a feed for one client, or says why there is none yet. Called from any thread.
  std::function<Result<std::unique_ptr<WalFeed>>(const std::stop_token&)> open;
};

Result<std::unique_ptr<TcpServer>> StartArchiveServer(const ArchiveConfig& config, const TlsFiles& tls,
                                                      ArchiveSource source);

}  // namespace pgdiode
