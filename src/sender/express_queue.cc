#include "sender/express_queue.h"

#include "link/wire/packet.h"

namespace pgdiode {
namespace {

// Unused credit lasts this long, or for this many symbols. Live frames wait while it is spent.
constexpr double kCreditSeconds = 0.1;
constexpr double kLeastCreditSymbols = 4;

}  // namespace

void ExpressQueue::Add(const SegmentId& name, Bytes signed_report) {
  const size_t size = signed_report.size();
  const auto count = static_cast<uint32_t>((size + symbol_size_ - 1) / symbol_size_);
  const SymbolRange range{name, 0, count, symbol_size_};
  if (!range.Valid()) return;
  waiting_.emplace(size, Waiting{range, std::move(signed_report)});
  for (bytes_ += size; bytes_ > kMostBytes;) bytes_ -= waiting_.extract(std::prev(waiting_.end())).key();
}

std::vector<ExpressSymbol> ExpressQueue::TakeDue(Instant now) {
  credit_ = std::min(credit_ + bytes_per_second_ * Seconds(now - std::exchange(credited_at_, now)),
                     std::max(bytes_per_second_ * kCreditSeconds, kLeastCreditSymbols * symbol_size_));
  std::vector<ExpressSymbol> due;
  for (auto entry = waiting_.begin(); entry != waiting_.end() && credit_ > 0;) {
    Waiting& report = entry->second;
    while (report.due <= now && credit_ > 0) {
      const ByteView rest = ByteView(report.bytes).subspan(size_t{report.next} * symbol_size_);
      const ByteView payload = rest.first(std::min<size_t>(rest.size(), symbol_size_));
      due.push_back({report.range, report.next, Bytes(payload.begin(), payload.end())});
      credit_ -= static_cast<double>(payload.size() + kPacketOverhead + kFramingBytes);
      if (++report.next < report.range.count) continue;
      report.next = 0;
      report.due = now + gap_;
      --report.waves_left;
    }
    if (report.waves_left > 0) {
      ++entry;
    } else {
      bytes_ -= entry->first;
      entry = waiting_.erase(entry);
    }
  }
  return due;
}

}  // namespace pgdiode
