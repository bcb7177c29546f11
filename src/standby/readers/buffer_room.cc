#include "standby/readers/buffer_room.h"

namespace pgdiode {
namespace {

constexpr uint32_t kMostPinnedPercent = 67;

}  // namespace

Terminations BufferRoom::Decide(const Observation& seen, int64_t (*private_memory)(pid_t)) {
  if (seen.pinned_percent <= kMostPinnedPercent) return {};
  if (seen.Find(ended_) && seen.at < ended_at_ + 1s) return {};  // Its pins still count.
  std::pair<int64_t, pid_t> largest;
  for (const Backend& reader : seen.Readers(&Backend::xact_start))
    largest = std::max(largest, {private_memory(reader.pid), reader.pid});
  if (largest.second == 0) return {};
  ended_ = largest.second;
  ended_at_ = seen.at;
  return {{ended_, "readers have pinned most buffers, and replay needs some"}};
}

std::optional<std::string> BufferRoom::warning() const {
  if (ended_at_ == Instant() || Now() >= ended_at_ + 1min) return std::nullopt;
  return "readers' open cursors hold most buffers, so the largest of their sessions are being disconnected: "
         "have them "
         "close cursors sooner, or raise postgres.shared_buffers_mb";
}

}  // namespace pgdiode
