#include "base/bytes.h"
#include "primary/timeline_history.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto history = pgdiode::ParseTimelineHistory(1000, pgdiode::AsText({data, size}));
  if (!history) return 0;
  pgdiode::Lsn covered = 0;
  for (const pgdiode::TimelineSpan& span : *history) {
    CHECK(span.begin == covered && span.begin <= span.end);
    covered = span.end;
  }
  CHECK(covered == pgdiode::TimelineSpan::kOpen);
  return 0;
}
