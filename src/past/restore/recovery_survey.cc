#include "past/restore/recovery_survey.h"

#include "pgformat/commit_record.h"
#include "standby/feed/wal_records.h"

namespace pgdiode {

RecoverySurvey::RecoverySurvey(const WalLayout& layout, int major_version, Lsn redo, Lsn consistent_at)
    : major_version_(major_version),
      redo_(redo),
      consistent_at_(consistent_at),
      scanner_(layout, layout.SegmentStart(redo)) {
  // A longer ROLLBACK PREPARED is not read, which only makes most_prepared() higher.
  scanner_.Gather(layout.page_bytes);
}

Result<> RecoverySurvey::Feed(ByteView wal) {
  Result<> sound;
  TRY(scanner_.Feed(wal, [&](const WalRecord& record) {
    last_record_ = record.start;
    if (sound && record.start >= redo_) sound = Note(record, scanner_.bytes());
  }));
  return sound;
}

Result<> RecoverySurvey::Note(const WalRecord& record, ByteView whole) {
  const RecordHeader header{.info = record.info, .rmid = record.rmid};
  if (CopiesFiles(record.rmid, record.info) && record.start < consistent_at_) {  // See FileCopies.
    return Fail(
        "the plant copied a database's files while this snapshot was taken, so replay would copy later "
        "changes too");
  }
  if (ChangesParameters(record.rmid, record.info)) {
    if (LowersWalLevel(whole))
      return Fail("the plant went on with wal_level = minimal, so its WAL lacks changes");
    if (const auto change = Leading<pg::XlParameterChange>(MainData(whole)))
      keeps_commit_times_ = change->track_commit_timestamp != 0;
  } else if (header.IsXact(pg::kXlogXactPrepare)) {
    prepared_.insert(record.xid);
    most_prepared_ = std::max(most_prepared_, prepared_.size());
  } else if (header.EndsTransaction() && !prepared_.empty()) {
    if (const auto end = ParseTransactionEnd(record.info, MainData(whole), pg::FormatOf(major_version_)))
      prepared_.erase(end->prepared);
  }
  return {};
}

}  // namespace pgdiode
