// Bringing a standby's files up to date in place, with a copy that leaves out the pages that they have.
#pragma once

#include <stop_token>

#include "pagestore/copy_sums.h"
#include "pagestore/stamps.h"
#include "pagestore/take_in.h"

namespace pgdiode {

// A patch that has been checked against a standby's files, and stored. Afterwards those differ from a fresh
// copy only in hints, so a wrong base costs a refusal, with the code kMisfit, and never an answer.
class CheckedPatch {
 public:
  // It only reads `pgdata`, whose standby may run, once that has made a restartpoint at or after the base.
  static Result<CheckedPatch> Store(const CopySource& source, const Path& pgdata, const Path& file);

  // Where the replay of the patched files begins, or 0 if the patch does not say.
  Lsn redo() const { return redo_; }

  // Call once the standby has stopped. It settles again the files that may have changed meanwhile, and checks
  // that they hold nothing from after `start`, where the patch's own WAL begins. Returns what TakeIn() can be
  // told of the patched files.
  Result<KnownTags> Confirm(Lsn start);
  // Then, of the patched files.
  const CopySums& sums() const { return sums_; }

 private:
  Path pgdata_;
  Path file_;
  uint64_t listing_at_ = 0;  // In that file.
  uint32_t crc_ = 0;         // Of all of it.
  Lsn redo_ = 0;
  KnownTags known_;
  CopySums sums_;
  FileStamps settled_;  // Of the files that had been at rest for a while when the check began.
};

// Nobody may start the standby between the first call and its success. After a crash, call it again.
Result<> ApplyPatch(const Path& file, const Path& pgdata, const std::stop_token& stop);

// Of the pages that a stored patch leaves out, for TakeIn(). They are not written again just for their flag.
Result<VisiblePages> ReadVisiblePages(const Path& file);

}  // namespace pgdiode
