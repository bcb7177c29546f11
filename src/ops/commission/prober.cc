#include "ops/commission/prober.h"

#include <random>

#include "sender/link_limits.h"
#include "sender/planner.h"

namespace pgdiode {
namespace {

constexpr double kSlowest = kLeastMbit * kMbit;
constexpr Duration kSizingLength = 2s;  // Each size is tried some 14 times.
constexpr double kStepRatio = 1.25;
constexpr double kStaircaseHeight = 100;
constexpr Duration kLongestStep = 500ms;

}  // namespace

Prober::Prober(const ProbeScript& script, uint64_t test, Instant now)
    : rates_{script.bytes_per_second},
      began_(now),
      probe_{.test = test,
             .step = Probe::kSizing,
             .payload = script.payload,
             .length = kSizingLength + script.length},
      pacer_(kSlowest),
      noise_(script.payload) {
  const double slowest = std::max(kSlowest, script.bytes_per_second / kStaircaseHeight);
  while (!script.steady && rates_.front() / kStepRatio >= slowest)
    rates_.insert(rates_.begin(), rates_.front() / kStepRatio);
  step_length_ = std::min(kLongestStep, script.length / std::ssize(rates_));
  // Only these sizes make a difference to a sender.
  for (uint32_t size = kLeastPayload; size < script.payload; size += 64) sizes_.push_back(size);
  sizes_.push_back(script.payload);
  std::ranges::generate(noise_, std::independent_bits_engine<std::mt19937_64, 8, uint16_t>(test));
}

std::optional<Instant> Prober::Poll(Instant now, Datagrams& out) {
  probe_.sent = now - began_;
  if (probe_.sent >= probe_.length) return std::nullopt;
  const bool sizing = probe_.sent < kSizingLength;
  if (const auto step = (probe_.sent - kSizingLength) / step_length_ % std::ssize(rates_);
      !sizing && step != probe_.step) {
    probe_.step = static_cast<uint8_t>(step);
    pacer_ = Pacer(rates_[step]);
  }
  for (; pacer_.Ready(now); ++probe_.number) {
    const auto datagram =
        MutableBytes(noise_).first(sizing ? sizes_[probe_.number % sizes_.size()] : probe_.payload);
    probe_.Stamp(datagram);
    out.Add(datagram);
    pacer_.Sent(datagram.size() + kFramingBytes, now);
  }
  return pacer_.NextReady();
}

}  // namespace pgdiode
