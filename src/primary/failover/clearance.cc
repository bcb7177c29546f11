#include "primary/failover/clearance.h"

#include "pgformat/headers.h"

namespace pgdiode {

// After a record that fills its page, the insert position lies beyond the next page's header, which no flush
// reaches until there is another record.
Lsn Clearance::RecordEnd(Lsn inserted) const {
  const Lsn page = inserted - inserted % layout_.page_bytes;
  return inserted - page == PageHeaderBytes(layout_, page) ? page : inserted;
}

void Clearance::Note(const WalReading& reading) {
  waiting_.push_back(reading);
  Clear(end_);
}

void Clearance::Clear(Lsn lsn) {
  end_ = std::max(end_, lsn);
  for (; !waiting_.empty() && RecordEnd(waiting_.front().inserted) <= end_; waiting_.pop_front())
    as_of_ = waiting_.front().asked;
}

// The server does not say where the commit ended. But if it did not clear itself, each would call for
// another.
void Clearance::NoteCommit(const WalReading& before, const WalReading& after) {
  Clear(after.inserted - before.inserted < kLoneCommitBytes ? after.flushed : RecordEnd(before.inserted));
}

std::optional<Instant> Clearance::waiting_since() const {
  if (waiting_.empty()) return std::nullopt;
  return waiting_.front().asked;
}

}  // namespace pgdiode
