#include "sender/packing_turns.h"

namespace pgdiode {
namespace {

constexpr size_t kSmallFrameBytes = 32 << 10;
constexpr Duration kAboutAsOld = 100ms;

}  // namespace

// Packing is about half of a log's work. With more places, the oldest log's thread would get less of a core.
PackingLines& PackingLines::OfProcess() {
  static auto* const kLines =  // Packers may outlive main().
      new PackingLines(std::clamp<size_t>(std::thread::hardware_concurrency() / 2, 2, 8));
  return *kLines;
}

void PackingTurns::NoteOldest(Instant since, size_t historians, Instant now) {
  live_ = true;
  since_ = std::min(since, now);
  now_ = now;
  quiet_bytes_per_second_ = kAllQuietBytesPerSecond / static_cast<double>(historians);
}

PackingTurns::Turn PackingTurns::Next(size_t bytes) {
  if (bytes <= kSmallFrameBytes) return {};
  if (HasBacklog()) return {&lines_->backlog};
  if (quiet_.next() > now_) return {&lines_->by_age, since_};
  quiet_.Spend(now_, FromSeconds(static_cast<double>(bytes) / quiet_bytes_per_second_));
  return {&lines_->quiet};
}

bool PackingTurns::DeservesHelp() const {
  return HasBacklog() || since_ - kAboutAsOld <= lines_->by_age.Earliest();
}

}  // namespace pgdiode
