// What a mirror's operator decides about its standby.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/crypto/key_ring.h"
#include "base/root_directory.h"
#include "pgformat/lsn.h"
#include "standby/feed/wal_feed.h"
#include "standby/process/tls.h"

namespace pgdiode {

class Peers;

struct StandbyConfig {
  enum Role {
    kLive,   // Replay wins: a query in its way is cancelled within a fraction of a second.
    kAudit,  // Long queries win, and replay waits for them.
  };

  Path pgdata;         // An unpacked base copy, or what an earlier Standby left.
  RootDirectory root;  // The system that PostgreSQL runs in. `bin_dir` is a path inside it.
  Path bin_dir;        // Empty: look for the plant's major version in the usual places.
  std::string host = "127.0.0.1";
  uint16_t port = 0;  // 0: no TCP, and so no readers.
  TlsFiles tls;
  Role role = kLive;
  std::string reader_group = "pgdiode_readers";  // A role made on the plant.
  std::vector<std::string> hub_roles;            // The readers that a hub may log in as.
  std::string moments_socket;                    // Where a hub's session asks for a server of the past.
  KeyRing channel_keys{std::vector<Secret>()};   // A hub's keys are derived from these.
  std::string log_readers = "logins";            // Or "statements", or "none".
  std::string node_name;                         // For those records.
  Path log_backlog;  // Where they wait while the log is full. Empty: logins then fail.
  Path history;      // A directory that the server may read, if any.
  std::map<std::string, std::string> settings;  // Each has passed CheckOperatorSetting().
  uint64_t shared_buffers_mb = 1024;
  uint64_t waypoint_mb = 256;     // The least WAL between two waypoints. 0: none is made.
  uint64_t reader_memory_mb = 0;  // 0: an eighth of the machine's.
  int max_connections = 500;      // For readers.
  WalLayout layout;
  // With less free space than this, replay waits and readers go on. Unset: 512 MB, or 5% of a small disk.
  std::optional<uint64_t> disk_reserve_bytes;
  Duration scrub_within = 24h;  // Damage under a running standby is found within this time.
  OpenWalAhead wal_ahead;       // Where to look for revocations while replay stands still.
  Peers* peers = nullptr;       // If there are any. They must outlive the standby.
  // While it is set, the standby stops in its turn and stays down, for a restart of pgdiode.
  std::shared_ptr<std::atomic<bool>> retire = std::make_shared<std::atomic<bool>>();
  // It is told when the standby opens, closes, sticks or replays, and must not wait.
  std::function<void()> on_change = [] {};
};

}  // namespace pgdiode
