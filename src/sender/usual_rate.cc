#include "sender/usual_rate.h"

#include <algorithm>

namespace pgdiode {
namespace {

constexpr size_t kMostPeriods = 16;
constexpr uint8_t kMostDoublings = 16;  // Of a second: 18 hours.

}  // namespace

void UsualRate::Add(uint64_t bytes, Duration time) {
  bytes_ += bytes;
  time_ += time;
  while (time_ >= period()) {
    const auto part = static_cast<uint64_t>(static_cast<double>(bytes_) * Seconds(period()) / Seconds(time_));
    periods_.push_back(part);
    bytes_ -= std::min(bytes_, part);
    time_ -= period();
    if (periods_.size() < kMostPeriods) continue;
    if (doublings_ == kMostDoublings) {
      periods_.erase(periods_.begin());
      continue;
    }
    for (size_t i = 0; i < kMostPeriods / 2; ++i) periods_[i] = periods_[2 * i] + periods_[2 * i + 1];
    periods_.resize(kMostPeriods / 2);
    ++doublings_;
  }
}

double UsualRate::bytes_per_second() const {
  if (periods_.empty()) return 0;
  std::vector<uint64_t> sorted = periods_;
  std::ranges::sort(sorted);
  return static_cast<double>(sorted[sorted.size() / 2]) / Seconds(period());
}

void UsualRate::Write(ByteWriter& out) const {
  out.U8(doublings_);
  out.U8(periods_.size());
  for (const uint64_t bytes : periods_) out.U64(bytes);
  out.U64(bytes_);
  out.Span(time_);
}

UsualRate UsualRate::Read(ByteReader& in) {
  UsualRate rate;
  rate.doublings_ = std::min(in.U8(), kMostDoublings);
  rate.periods_.resize(in.U8() % kMostPeriods);
  for (uint64_t& bytes : rate.periods_) bytes = in.U64();
  rate.bytes_ = in.U64();
  rate.time_ = std::clamp<Duration>(in.Span(), 0s, rate.period());
  return rate;
}

}  // namespace pgdiode
