#include "sender/node/cpu_watch.h"

#include <array>
#include <fstream>
#include <sstream>

namespace pgdiode {
namespace {

constexpr Duration kWaitSpan = 50ms;
constexpr int kSpanPerWait = 4;  // A thread that waits for less of its time would be behind without that too.
constexpr Duration kShortageLasts = 300ms;
// The thread may be blocked behind others that wait for a core, and so be found waiting only now and then.
constexpr Duration kWaitRemembered = 3s;
constexpr Duration kStolenSpan = 10s;

}  // namespace

Duration CoreWait::OfThisThread() {
  int64_t ran_ns = 0;
  int64_t waited_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> ran_ns >> waited_ns;
  return std::chrono::nanoseconds(waited_ns);
}

bool CoreWait::Note(Duration uncut, Instant now, Duration (*waited)()) {
  if (uncut < kBehind) {
    last_.reset();
    return false;
  }
  if (last_ && now - last_->at < kWaitSpan) return false;
  const std::optional<Reading> before = std::exchange(last_, Reading{now, waited()});
  if (!before || before->thread != last_->thread) return false;
  if (kSpanPerWait * (last_->waited - before->waited) < now - before->at) return false;
  until_ = now + kWaitRemembered;
  return true;
}

CpuWatch::Ticks CpuWatch::Ticks::Parse(const std::string& line) {
  std::istringstream words(line);
  std::string name;
  words >> name;
  std::array<double, 8> columns{};
  for (double& column : columns) words >> column;
  const auto [user, nice, system, idle, iowait, irq, softirq, steal] = columns;
  return {user + nice + system + irq + softirq + steal, steal};
}

void CpuWatch::NoteShortage(Instant now) { short_until_ = now + kShortageLasts; }

void CpuWatch::Tend(Instant now) {
  Instant last = read_at_;
  if (now - last < kStolenSpan || !read_at_.compare_exchange_strong(last, now)) return;
  std::string line;
  std::getline(std::ifstream("/proc/stat"), line);
  const Ticks ticks = Ticks::Parse(line);
  const Ticks before = ticks_.With([&](Ticks& held) { return std::exchange(held, ticks); });
  // An idle machine uses too few ticks for a ratio, so it counts as wanting one core.
  const double one_core = Seconds(std::min<Duration>(now - last, 2 * kStolenSpan)) * 100;
  stolen_ = std::max(0.0, ticks.stolen - before.stolen) / std::max(ticks.used - before.used, one_core);
}

}  // namespace pgdiode
