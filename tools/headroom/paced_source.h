#pragma once

#include <deque>

#include "base/thread.h"
#include "sender/log_source.h"
#include "tools/headroom/endless_wal.h"

namespace pgdiode::headroom {

// When a plant that writes at a steady rate has written how much.
struct Pace {
  Instant start;
  double bytes_per_second = 0;
  Lsn end = 0;  // Of the WAL that is checked. The plant goes on writing.

  Instant TimeOf(Lsn lsn) const {
    return start + FromSeconds(static_cast<double>(lsn - EndlessWal::kBegin) / bytes_per_second);
  }
};

// Stands in for a connection to the primary. Like a walsender, it works beside its reader, and is held up by
// a full buffer. It streams once, from the beginning.
class PacedSource final : public LogSource {
 public:
  PacedSource(const Sample& sample, const Pace& pace) : wal_(sample), pace_(pace) {}

  const WalLayout& layout() const override { return EndlessWal::kLayout; }
  Timeline timeline() const override { return 1; }
  Lsn flushed() const override { return received_; }
  Result<Slot> EnsureSlot() override { return Slot{EndlessWal::kBegin}; }
  Result<std::string> History(Timeline /*timeline*/) override { return ""; }
  Result<> StartStreaming(Timeline timeline, Lsn start) override;
  Result<StreamEvent> Read(Instant deadline) override;
  Result<StreamEvent> Pause(Instant /*deadline*/) override { return Fail("the log outruns the link"); }
  void Keep(Lsn /*lsn*/) override {}
  Instant heard() const override { return Now(); }

 private:
  void Write(const std::stop_token& stop);

  EndlessWal wal_;
  const Pace pace_;
  Guarded<std::deque<Bytes>> buffer_;
  Signal written_;
  Bytes message_;
  Lsn received_ = EndlessWal::kBegin;
  Threads threads_;
};

}  // namespace pgdiode::headroom
