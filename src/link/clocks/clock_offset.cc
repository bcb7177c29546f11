#include "link/clocks/clock_offset.h"

#include <fmt/format.h>

#include <tuple>

namespace pgdiode {
namespace {

constexpr Duration kJitter = 100ms;  // Further from the offset than this, a beacon was delayed.
constexpr Duration kCredit = 10s;    // Beacons that were delayed save up this much time to drift in.

}  // namespace

void WriteSigned(ByteWriter& out, Duration duration) {
  out.U8(duration < 0s);
  out.Span(abs(duration));
}

// Within 36 years, so that sums cannot overflow.
Duration ReadSigned(ByteReader& in) {
  const bool negative = in.U8() != 0;
  const Duration size = std::min<Duration>(in.Span(), std::chrono::microseconds(int64_t{1} << 50));
  return negative ? -size : size;
}

ClockOffset ClockOffset::Accepting(Duration offset, Duration shown, WallTime wall,
                                   WallTime plant_time) const {
  return {Withdrawing(wall).decided_at, offset, offset, offset - shown, plant_time, plant_time};
}

// Whole microseconds survive the channel, and the date never goes back, whatever this machine's clock does.
ClockOffset ClockOffset::Withdrawing(WallTime wall) const {
  return {.decided_at = floor<std::chrono::microseconds>(std::max<WallTime>(wall, decided_at + 1us))};
}

bool ClockOffset::Merge(const ClockOffset& other) {
  if (other.decided_at < decided_at) return false;
  if (other.decided_at > decided_at) {
    *this = other;
    return true;
  }
  heard_at = std::max(heard_at, other.heard_at);
  if (std::tie(other.followed_at, other.value) > std::tie(followed_at, value))
    std::tie(followed_at, value) = std::tie(other.followed_at, other.value);
  return false;
}

void ClockOffset::Follow(WallTime plant_time, Duration skew, Duration highest) {
  if (!accepted) return;
  const Duration expected = value - standing;
  // A jump ahead is no silence, and must not hide one that comes after it has been put back.
  const WallTime unjumped = std::max(plant_time - std::max(skew - expected, Duration{}), WallTime{});
  const Duration silence = unjumped - heard_at;
  // A late beacon would hide a jump ahead.
  const bool drifted = std::max(expected - skew, highest - expected) <= kJitter + Drift(silence);
  heard_at = std::max(heard_at, drifted ? plant_time : unjumped);
  if (!drifted || plant_time <= followed_at) return;
  const Duration most = Drift(std::min(plant_time - followed_at, std::max(silence, kCredit)));
  value += std::clamp(highest - expected, -most, most);
  followed_at = plant_time;
}

std::string ClockOffset::Describe() const {
  if (!accepted) return "no offset of the plant's clock is accepted";
  return fmt::format("the plant's clock is accepted to be {:.3f} s {} ours", Seconds(abs(*accepted)),
                     *accepted < 0s ? "behind" : "ahead of");
}

void ClockOffset::Write(ByteWriter& out) const {
  out.Time(decided_at);
  out.U8(accepted.has_value());
  if (!accepted) return;
  for (const Duration duration : {*accepted, value, standing}) WriteSigned(out, duration);
  out.Time(followed_at);
  out.Time(heard_at);
}

ClockOffset ClockOffset::Read(ByteReader& in) {
  const WallTime decided_at = in.Time();
  if (in.U8() == 0) return {.decided_at = decided_at};
  return {decided_at, ReadSigned(in), ReadSigned(in), ReadSigned(in), in.Time(), in.Time()};
}

}  // namespace pgdiode
