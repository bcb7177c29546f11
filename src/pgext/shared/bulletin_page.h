// The memory in which a mirror posts its state and its standby's configuration. process/bulletin.h says what
// for. The library links with nothing but the C library, so all of this is inline.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <ctime>
#include <span>
#include <string_view>

#include "pgext/shared/activity_report.h"
#include "pgext/shared/history.h"
#include "pgext/shared/hub_login.h"

namespace pgdiode {

// The descriptor under which the server inherits the mirror's own standard error, for pgext/reader_log.h.
inline constexpr int kMirrorsLogFd = 5;

// It goes on while the machine is suspended.
inline int64_t UptimeNs() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

// A value with one writer. Nobody waits, so any process may freeze or die at any point.
template <typename T>
class Posted {
 public:
  // `fill` must set all of it.
  void Write(auto fill) {
    std::atomic_thread_fence(std::memory_order_release);
    fill(copies_[(edition_ + 1) % 2]);
    ++edition_;
  }
  // Only the last call of `take` counts. The others may have seen a mixture of two values.
  void Read(auto take) const {
    for (uint64_t edition = edition_;;) {
      take(copies_[edition % 2]);
      std::atomic_thread_fence(std::memory_order_acquire);
      const uint64_t taken = edition;
      edition = edition_;
      if (edition == taken) return;
    }
  }

 private:
  std::atomic<uint64_t> edition_;
  std::array<T, 2> copies_;
};

// It begins as zeros, and takes memory only where it is written.
struct BulletinPage {
  // The descriptor under which the server inherits it, and the name of its file.
  static constexpr int kFd = 7;
  static constexpr const char* kName = "pgdiode-bulletin";

  struct Notice {
    std::array<char, 32> state;
    std::array<char, 1801> reason;
  };
  static constexpr Notice kSilence = {
      {"stale"}, {"the pgdiode process of this mirror does not respond, so nothing new is replayed"}};

  // Its times are of UptimeNs().
  struct State {
    Notice notice;
    int64_t expiry;
    int64_t live_since;  // 0 unless it is live.
    Notice before;       // What was said until then.

    // A statement reads the data as it was when it began, so it is live only if that was.
    const Notice& For(int64_t statement_began, int64_t now) const {
      if (now >= expiry) return kSilence;
      return live_since != 0 && statement_began < live_since ? before : notice;
    }
  };

  // The server reads these here, and not in its data directory.
  static constexpr std::array<std::string_view, 7> kFiles = {
      "postgresql.conf",    "postgresql.auto.conf", "pg_hba.conf",         "pg_ident.conf",
      "pgdiode/plant.conf", "pgdiode/refused.conf", "pgdiode/identity.pem"};
  struct File {
    uint32_t size;
    std::array<char, 8 << 20> text;

    std::string_view View() const { return {text.data(), std::min<size_t>(size, text.size())}; }
  };

  struct Databases {
    size_t count;  // If there is no room for so many, it means all.
    std::array<uint32_t, 4096> oids;

    bool Has(uint32_t oid) const {
      const size_t listed = count;
      return listed > oids.size() || std::count(oids.begin(), oids.begin() + listed, oid) > 0;
    }
  };

  // Those that a process has tried to load for good: see pgext/held_locales.h.
  struct Locales {
    struct One {
      uint64_t name;    // A hash of it.
      uint64_t digest;  // 0 if it did not load.
    };
    size_t count;
    std::array<One, 1024> all;  // More than an inventory has room for.

    std::span<const One> Tried() const { return {all.data(), std::min(count, all.size())}; }
    const One* Find(uint64_t name) const {
      const std::span<const One> tried = Tried();
      const auto found = std::ranges::find(tried, name, &One::name);
      return found == tried.end() ? nullptr : &*found;
    }
  };

  // The postmaster writes these.
  std::atomic<uint32_t> loading_library;  // Which of the plant's libraries it is loading, from 1, or else 0.
  std::array<char, 256> slow_replay;      // Why fast replay is off, or empty. It counts once `ready` is set.
  std::atomic<bool> ready;                // The extension has loaded, and has passed its self-test.
  std::atomic<uint64_t> failed_loads;     // How often it has passed over a setting.
  Posted<Locales> locales;

  // The startup process writes these.
  std::atomic<bool> consistent;        // Replay has reached a consistent state.
  std::atomic<uint64_t> failed_reads;  // How often it could not read its WAL. Once is usual at each start.

  // The last message in which the server itself, rather than a session, told of a failure.
  using Message = std::array<char, 1024>;
  Message last_failure;

  // The limit on what sessions log: see pgext/server_log.h.
  struct SessionMessages {
    std::atomic<int64_t> second;
    std::atomic<uint32_t> count;     // In that second.
    std::atomic<uint32_t> left_out;  // Since the mirror last said so.
  } session_messages;

  // The time of a commit that was replayed before this server's start, in microseconds since 1970, or 0.
  std::atomic<int64_t> earlier_commit;
  // Of UptimeNs(): see pgext/readers_lease.h. It is 0 until the mirror has first published its state.
  std::atomic<int64_t> readers_until;
  // Of UptimeNs(): see pgext/strict_sessions.h. It is 0 until the mirror has been live.
  std::atomic<int64_t> strict_until;
  Posted<Databases> closed;  // No reader may begin a transaction there.
  Posted<HubAccess> hub_access;
  Posted<State> state;
  Posted<ServedHistory::Text> history;
  std::array<Posted<File>, kFiles.size()> files;
  // See shim/shadow_files.cc. Each has its name and a zero byte, its size (4), and its text.
  Posted<File> shadows;
  ActivityReport activity;
};

}  // namespace pgdiode
