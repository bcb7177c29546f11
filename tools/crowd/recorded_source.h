#pragma once

#include "base/task.h"
#include "sender/log_source.h"
#include "tools/crowd/schedule.h"

namespace pgdiode::crowd {

// Stands in for a connection to the primary. Like a walsender, it sends whatever has been committed.
class RecordedSource final : public LogSource {
 public:
  // Unless `survey_cpu` is zero, it also spends that much CPU as often as a sender surveys its plant.
  RecordedSource(const Recording& wal, Schedule schedule, Duration survey_cpu);

  const WalLayout& layout() const override { return wal_.layout(); }
  Timeline timeline() const override { return 1; }
  Lsn flushed() const override { return schedule_.commits[committed_ - 1].end; }
  Result<Slot> EnsureSlot() override { return Slot{schedule_.SlotStart(layout())}; }
  Result<std::string> History(Timeline /*timeline*/) override { return ""; }
  Result<> StartStreaming(Timeline timeline, Lsn start) override;
  Result<StreamEvent> Read(Instant deadline) override;
  Result<StreamEvent> Pause(Instant deadline) override;
  void Keep(Lsn /*lsn*/) override {}
  Instant heard() const override { return Now(); }

 private:
  Instant NextCommitTime() const;

  const Recording wal_;
  const Schedule schedule_;
  size_t committed_ = 1;
  Lsn received_ = 0;
  std::optional<Task> surveys_;
};

}  // namespace pgdiode::crowd
