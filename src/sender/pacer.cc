#include "sender/pacer.h"

#include <algorithm>

namespace pgdiode {
namespace {

constexpr Duration kWindow = 10ms;
constexpr Duration kLateWaking = 1ms;  // The most that a caller can be late without wasting any of the link.
constexpr double kMaxDepth = 62'000;
// The link's clock is not ours. Just under its rate, a queue that has filled always drains again.
constexpr double kShare = 0.99;

// A slow link takes a whole window's worth at once, so that its sender wakes only once a window.
double DepthFor(double rate) {
  const double whole_window = rate * Seconds(kWindow + kLateWaking);
  return whole_window <= kMaxDepth / 2 ? whole_window : std::min(kMaxDepth, rate * Seconds(kWindow) / 2);
}

}  // namespace

Pacer::Pacer(double bytes_per_second)
    : rate_(bytes_per_second * kShare),
      depth_(DepthFor(rate_)),
      window_limit_(bytes_per_second * Seconds(kWindow)) {}

bool Pacer::Ready(Instant now) {
  if (now > now_) {
    const double earned = tokens_ + rate_ * Seconds(now - now_);
    tokens_ = std::min(depth_, earned);
    missed_ += earned - tokens_;
    now_ = now;
  }
  for (; !window_.empty() && window_.front().at + kWindow <= now_; window_.pop_front()) {
    window_bytes_ -= window_.front().bytes;
  }
  return tokens_ > 0 && window_bytes_ < window_limit_;
}

void Pacer::Sent(size_t wire_bytes, Instant now) {
  const auto bytes = static_cast<double>(wire_bytes);
  tokens_ -= bytes;
  if (window_.empty() || (window_.back().at != now && !window_.full())) window_.push_back({now, 0});
  window_.back().at = now;  // With no room, the last batch counts for a little longer.
  window_.back().bytes += bytes;
  window_bytes_ += bytes;
}

Instant Pacer::NextReady(bool needed) const {
  const double headroom = std::min(depth_ / 2, rate_ * Seconds(kLateWaking)) / (needed ? 1 : 3);
  const Instant refilled = now_ + FromSeconds((depth_ - headroom - tokens_) / rate_);
  return window_bytes_ < window_limit_ ? refilled : std::max(refilled, window_.front().at + kWindow);
}

}  // namespace pgdiode
