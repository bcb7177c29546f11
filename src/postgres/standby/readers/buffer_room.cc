#include "postgres/standby/readers/buffer_room.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>

#include "base/thread.h"
#include "postgres/standby/access/tcp_sessions.h"

namespace pgdiode {
namespace {

constexpr uint32_t kMostPinnedPercent = 67;

// In pages. What it has touched of the buffers does not count.
int64_t PrivateMemory(pid_t pid) {
  int64_t all = 0;
  int64_t resident = 0;
  int64_t shared = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> all >> resident >> shared;
  return resident - shared;
}

}  // namespace

Result<> BufferRoom::Tend(Connection& session) {
  if (board_.pinned_percent <= kMostPinnedPercent) return {};
  // Until it is gone, and the pins have been counted again, another look would pick others as well.
  if (ended_ != 0 && Now() < ended_at_ + 1s) {
    if (kill(ended_, 0) == 0) return {};
    ended_ = 0;
    Sleep(StandbyBoard::kPinsCountedEveryMs * 1ms, {});
    TRY(session.Query("SELECT"));
    if (board_.pinned_percent <= kMostPinnedPercent) return {};
  }
  std::pair<int64_t, pid_t> largest;
  for (const Row& row : TRY(session.Query("SELECT pid FROM pg_stat_get_activity(NULL) WHERE client_addr IS "
                                          "NOT NULL AND xact_start IS NOT NULL"))) {
    const auto pid = static_cast<pid_t>(TRY(ParseInteger(row[0])));
    largest = std::max(largest, {PrivateMemory(pid), pid});
  }
  if (largest.second == 0) return {};
  spdlog::warn("ending the session in process {}: readers have pinned most buffers, and replay needs some",
               largest.second);
  EndSession(largest.second);
  ended_ = largest.second;
  ended_at_ = Now();
  return {};
}

std::optional<std::string> BufferRoom::warning() const {
  if (ended_at_ == Instant() || Now() >= ended_at_ + 1min) return std::nullopt;
  return "readers' open cursors hold most buffers, so the largest of their sessions are being disconnected: "
         "have them "
         "close cursors sooner, or raise postgres.shared_buffers_mb";
}

}  // namespace pgdiode
