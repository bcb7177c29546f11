#include "standby/readers/shedder.h"

namespace pgdiode {
namespace {

constexpr Duration kLate = 500ms;  // More than a conflict costs.
constexpr Duration kLookInterval = 200ms;

}  // namespace

std::vector<pid_t> Shedder::Decide(const Observation& seen, Lsn sent, size_t processors) {
  if (delay_.Observe(sent, seen.replayed, seen.at) < kLate || seen.at < next_look_) return {};
  next_look_ = seen.at + kLookInterval;
  std::vector<Backend> running = seen.Readers([&](const Backend& reader) {
    using enum Backend::Wait;
    const bool asleep = reader.wait == kClient || reader.wait == kClientWrite || reader.wait == kLock ||
                        reader.wait == kTimer;
    return reader.active && !asleep && reader.query_start < seen.clock - 1s / 1us;
  });
  // The oldest are spared, since most work would be lost with them.
  std::ranges::sort(running, {}, &Backend::query_start);
  std::vector<pid_t> excess;
  for (size_t index = processors; index < running.size(); ++index) excess.push_back(running[index].pid);
  if (!excess.empty()) warn_until_ = seen.at + 1min;
  return excess;
}

std::optional<std::string> Shedder::warning() const {
  if (Now() >= warn_until_) return std::nullopt;
  return "readers overload this mirror, so queries that have run for over 1 s are being cancelled: add "
         "mirrors, or "
         "send long queries to an audit mirror";
}

}  // namespace pgdiode
