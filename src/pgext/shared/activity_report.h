// The memory in which the extension's background worker tells the mirror what its standby is doing. The
// worker sleeps until the mirror asks, so every report is newer than its request.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "pgext/shared/lock_loan.h"

namespace pgdiode {

// By OID, of which 0 is no relation.
inline bool IsCatalog(uint32_t relation) { return relation != 0 && relation < 16384; }

// One process of the standby, much as pg_stat_activity and pg_locks show it.
struct Backend {
  enum class Type : uint8_t {
    kOther,
    kReader,      // A session that came by TCP.
    kOwnSession,  // A session on the private socket.
    kLogin,       // A client of either kind that has sent its startup packet, and has no session yet.
    kStartup,     // The process that replays.
    kWalReceiver,
    kWriter,  // The checkpointer, the background writer or an I/O worker.
  };
  // Classes of wait events.
  enum class Wait : uint8_t {
    kNone,
    kWal,
    kLock,
    kConflict,  // For a buffer pin, or for a snapshot that conflicts with recovery.
    kIo,
    kOthersIo,  // For a lock whose holder is reading or writing a file.
    kLwLock,
    kClientWrite,
    kClient,
    kTimer,  // Or for paused recovery to be resumed.
    kOther,
  };
  struct Login {
    std::array<char, 64> user, database;  // As the client named them.
    bool by_hub;
    uint32_t hub_key;  // The ID of the key that admitted it.
  };

  pid_t pid;
  Type type;
  Wait wait;
  bool active;  // It is running a statement.
  bool has_snapshot;
  bool conflicts;       // Replay has cancelled it or its parallel leader, and it has yet to give way.
  bool holds_relation;  // The one of the request. It is set only while some process waits for a relation.
  uint32_t role, database;
  uint32_t awaited_relation;       // The one whose lock it waits for, or 0.
  uint32_t locks;                  // How many it has, if ServerActivity::locks_counted.
  uint32_t claimed_mb;             // Of the readers' memory.
  uint32_t untracked_transaction;  // With track_activities off, the local ID of its transaction. Otherwise 0.
  int64_t backend_start, xact_start, query_start;  // In microseconds since 1970, or 0.
  Login login;                                     // Of a session.
};

struct ActivityRequest {
  LockLoan::Relation relation;  // For Backend::holds_relation.
  uint64_t locks_needed;        // With less room than this, each process's locks are counted.
};

struct ServerActivity {
  uint64_t replayed;    // It is read after `commit_time`, and before all else.
  int64_t commit_time;  // As pg_last_xact_replay_timestamp(), in microseconds since 1970, or 0.
  int64_t clock;        // The wall clock after the processes were read, in the same unit.
  bool in_recovery;
  bool paused;
  bool locks_counted;
  uint64_t free_locks;      // The lock table has room for at least so many more.
  uint32_t pinned_percent;  // Of the buffers, by a sample.
  uint32_t reloads;         // Counts the SIGHUPs that have reached the worker.
};

// It begins as zeros, and takes memory only where it is written.
struct ActivityReport {
  static constexpr uint32_t kMostBackends = 1 << 18;  // PostgreSQL's own limit.

  // The mirror writes `request` and raises `asked`. The worker writes the report and copies `asked` to
  // `answered`. Both are futexes.
  std::atomic<pid_t> worker;  // 0 until it has started.
  std::atomic<uint32_t> asked, answered;
  ActivityRequest request;

  ServerActivity server;
  uint32_t backend_count, replay_lock_count;
  std::array<Backend, kMostBackends> backends;
  // The relations that replay has locked. If they do not fit, it still has a catalog if any is among them.
  std::array<LockLoan::Relation, LockLoan::kMost + 1> replay_locks;

  // The server's other processes leave these for the worker.
  std::array<Backend::Login, kMostBackends> logins;  // By the number of the PGPROC.
  std::array<std::atomic<int64_t>, 2> lock_peaks;    // The most entries seen in the LOCK and PROCLOCK tables.
  std::atomic<bool> replay_lacks_lock_room;

  // See pgext/memory_budget.h. The mirror writes the first.
  std::atomic<int64_t> budget_mb, all_claimed_mb;
  std::array<std::atomic<uint32_t>, kMostBackends> claimed_mb;  // By the number of the PGPROC.
  std::atomic<uint32_t> refused_claims;
};

}  // namespace pgdiode
