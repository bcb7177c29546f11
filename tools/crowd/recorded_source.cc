#include "tools/crowd/recorded_source.h"

#include <thread>

#include "tools/crowd/survey_cost.h"

namespace pgdiode::crowd {

RecordedSource::RecordedSource(const Recording& wal, Schedule schedule, Duration survey_cpu)
    : wal_(wal), schedule_(std::move(schedule)) {
  if (survey_cpu > 0s) surveys_.emplace(kSurveyPeriod, [survey_cpu] { ImitateSurvey(survey_cpu); });
}

Result<> RecordedSource::StartStreaming(Timeline /*timeline*/, Lsn start) {
  received_ = start;
  return {};
}

Instant RecordedSource::NextCommitTime() const {
  return committed_ < schedule_.commits.size() ? schedule_.commits[committed_].time : Instant::max();
}

Result<StreamEvent> RecordedSource::Read(Instant deadline) {
  constexpr size_t kMessageBytes = 128 << 10;  // A walsender's largest.
  for (;;) {
    const Instant now = Now();
    while (NextCommitTime() <= now) ++committed_;
    if (received_ < flushed()) {
      const ByteView message = TRY(wal_.Between(received_, std::min(flushed(), received_ + kMessageBytes)));
      const Lsn start = std::exchange(received_, received_ + message.size());
      return StreamEvent{StreamEvent::Kind::kData, start, message, flushed()};
    }
    if (now >= deadline) return StreamEvent{.start = received_, .server_end = flushed()};
    std::this_thread::sleep_until(std::min(deadline, NextCommitTime()));
  }
}

Result<StreamEvent> RecordedSource::Pause(Instant deadline) {
  std::this_thread::sleep_until(deadline);
  return StreamEvent{.start = received_, .server_end = flushed()};
}

}  // namespace pgdiode::crowd
