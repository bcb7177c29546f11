#include "ops/status/freshest.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <vector>

#include "base/bytes.h"

namespace pgdiode {
namespace {

constexpr uint64_t kLongestTime = uint64_t{1} << 50;  // So that sums cannot overflow.

// Takes everything up to the next '_' off `text`, and returns it if it is `N` numbers with dots between them.
template <size_t N>
std::optional<std::array<uint64_t, N>> TakeNumbers(std::string_view& text) {
  const size_t end = text.find('_');
  std::string_view item = text.substr(0, end == std::string_view::npos ? 0 : end + 1);
  text.remove_prefix(item.empty() ? text.size() : item.size());
  std::array<uint64_t, N> numbers{};
  for (size_t i = 0; i < N; ++i) {
    const auto [next, error] = std::from_chars(item.begin(), item.end(), numbers[i]);
    if (error != std::errc() || *next != (i + 1 < N ? '.' : '_')) return std::nullopt;
    item = {next + 1, item.end()};
  }
  return numbers;
}

int64_t Milliseconds(uint64_t number) { return static_cast<int64_t>(std::min(number, kLongestTime)); }

// The log's position misleads after a fork, and the plant's clock after it was set back. Where the two
// disagree about different runs, the mirrors' own measure of their lag decides.
const FreshnessMark& Freshest(const std::vector<FreshnessMark>& marks) {
  const FreshnessMark& by_log = *std::ranges::max_element(
      marks, {}, [](const FreshnessMark& mark) { return std::pair(mark.replayed, mark.data_from_ms); });
  const FreshnessMark& by_clock = *std::ranges::max_element(
      marks, {}, [](const FreshnessMark& mark) { return std::pair(mark.data_from_ms, mark.replayed); });
  if (by_log.run != 0 && by_log.run == by_clock.run) return by_log;  // One run is one history.
  if (by_log.lag_ms != by_clock.lag_ms) return by_log.lag_ms < by_clock.lag_ms ? by_log : by_clock;
  return by_log.data_from_ms == 0 ? by_log : by_clock;
}

}  // namespace

std::optional<Duration> ClockRepeats::Note(WallTime commit, Instant now) {
  if (commit != last_.first) last_ = {commit, now};
  if (commit + kAsFresh < latest_) repeats_until_ = latest_ + kAsFresh;
  latest_ = std::max(latest_, commit);
  return commit <= repeats_until_ ? std::optional(now - last_.second) : std::nullopt;
}

FreshnessMark FreshnessMark::Of(const Json& status) {
  const std::optional<double> quiet = NumberAt(status, "clock_back_quiet_seconds");
  const double time = quiet ? 0 : NumberAt(status, "data_from_ms").value_or(0);
  const std::optional<double> lag = quiet ? quiet : NumberAt(status, "lag_seconds");
  return {Crc32c(AsBytes(TextAt(status, "historian"))), ParseLsn(TextAt(status, "replayed_lsn")).value_or(0),
          static_cast<int64_t>(std::max(0.0, time)),
          lag ? static_cast<int64_t>(std::max(0.0, *lag) * 1000) : kUnknownLag,
          TextAt(status, "run").empty() ? 0 : Crc32c(AsBytes(TextAt(status, "run")))};
}

std::string FreshnessMark::Text() const {
  return fmt::format("{}.{}.{}.{}.{}", historian, replayed, data_from_ms, lag_ms, run);
}

std::optional<bool> IsAmongFreshest(const FreshnessMark& own, std::string_view relayed) {
  const auto now = TakeNumbers<1>(relayed);
  if (!now) return std::nullopt;
  std::vector<FreshnessMark> marks = {own};
  while (!relayed.empty()) {
    const auto answer = TakeNumbers<6>(relayed);
    if (!answer) continue;  // A mirror that is closed gives no mark.
    const auto [at, historian, replayed, data_from_ms, lag_ms, run] = *answer;
    const int64_t age_ms = Milliseconds(now->front()) - Milliseconds(at);
    if (historian != own.historian || std::abs(age_ms) > kAnswerLife / 1ms) continue;
    marks.push_back({own.historian, replayed, Milliseconds(data_from_ms),
                     std::min(Milliseconds(lag_ms), FreshnessMark::kUnknownLag), static_cast<uint32_t>(run)});
    if (marks.back().lag_ms != FreshnessMark::kUnknownLag) marks.back().lag_ms += age_ms;
  }
  const FreshnessMark& freshest = Freshest(marks);
  return own.replayed == freshest.replayed ||
         (own.data_from_ms != 0 && std::abs(own.data_from_ms - freshest.data_from_ms) <= kAsFresh / 1ms);
}

}  // namespace pgdiode
