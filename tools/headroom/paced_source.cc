#include "tools/headroom/paced_source.h"

namespace pgdiode::headroom {
namespace {

constexpr size_t kMessageBytes = 128 << 10;  // A walsender's largest.
constexpr size_t kBufferedMessages = 48;     // The 6 MB to which Linux grows a TCP socket's buffer.

}  // namespace

Result<> PacedSource::StartStreaming(Timeline /*timeline*/, Lsn start) {
  if (start != received_) return Fail("the benchmark's WAL cannot be read a second time");
  threads_.Start("plant", [this](const std::stop_token& stop) { Write(stop); });
  return {};
}

void PacedSource::Write(const std::stop_token& stop) {
  for (;;) {
    const ByteView message = wal_.Next(kMessageBytes);
    if (!Sleep(pace_.TimeOf(wal_.position()) - Now(), stop)) return;
    const size_t buffered =
        buffer_.With([&, copy = Bytes(message.begin(), message.end())](auto& buffer) mutable {
          buffer.push_back(std::move(copy));
          return buffer.size();
        });
    written_.Notify();
    for (size_t left = buffered; left >= kBufferedMessages && Sleep(1ms, stop);)
      left = buffer_.With([](const auto& buffer) { return buffer.size(); });
  }
}

Result<StreamEvent> PacedSource::Read(Instant deadline) {
  for (;;) {
    const uint64_t seen = written_.count();
    size_t waiting = 0;  // As a server does, it says how much more it has.
    const bool taken = buffer_.With([&](std::deque<Bytes>& buffer) {
      if (buffer.empty()) return false;
      message_ = std::move(buffer.front());
      buffer.pop_front();
      for (const Bytes& message : buffer) waiting += message.size();
      return true;
    });
    if (taken) {
      const Lsn start = std::exchange(received_, received_ + message_.size());
      return StreamEvent{StreamEvent::Kind::kData, start, message_, received_ + waiting};
    }
    if (Now() >= deadline) return StreamEvent{.start = received_, .server_end = received_};
    written_.Wait(seen, deadline);
  }
}

}  // namespace pgdiode::headroom
