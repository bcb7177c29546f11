#pragma once

#include <map>
#include <optional>

#include "base/result.h"
#include "standby/feed/wal_records.h"

namespace pgdiode {

// A file-copy record says only "copy that directory", so replay gets it right only if no file is newer than
// the record. Files are newer in a base copy that was still being read, and after a crash, when replay goes
// back to the last restartpoint.
//
// The primary follows each such record with a checkpoint before the source can change. So WAL beyond that
// checkpoint waits until the standby has made it a restartpoint, and the record is never replayed over later
// changes. Files that are already too new are refused. It does no I/O.
class FileCopies {
 public:
  // A stopped standby's files.
  struct Files {
    Lsn redo = 0;          // Where replay begins.
    Lsn newest = 0;        // How far an earlier replay's changes to them may reach.
    Lsn copied_until = 0;  // If they are a base copy that is not yet consistent, its end. Otherwise 0.
  };
  // A copy of a primary ends at a record that names its start.
  static constexpr Lsn kUntilItsEndRecord = UINT64_MAX;

  FileCopies() = default;
  explicit FileCopies(const Files& files) : files_(files), began_(files.redo) {}

  // Takes the WAL's landmarks in order. Any stretch of them may come again.
  void Note(const Landmark& landmark);
  // Replay will never again begin before `redo`.
  void NoteRestartpoint(Lsn redo);

  // Why these files can never be right, with the code kNeedsNewerCopy.
  const std::optional<Error>& refusal() const { return refusal_; }
  // The start of the latest file-copy record that this start replays, or 0.
  Lsn latest() const { return latest_; }
  // The end of a checkpoint record. WAL beyond it must wait for the restartpoint.
  std::optional<Lsn> hold() const;
  // The end of one whose restartpoint should be made at once, though no WAL waits. A start's first is not
  // spread if it saves much, or else kills that come faster would have each start replay more than the last.
  std::optional<Lsn> shortcut() const { return files_.redo == began_ ? shortcut_ : std::nullopt; }

 private:
  void Refuse(Lsn record, std::string_view when);

  Files files_;
  Lsn began_ = 0;
  Lsn latest_ = 0;
  std::map<Lsn, std::optional<Lsn>> unsettled_;  // Records that a crash would replay, with their hold().
  std::optional<Lsn> shortcut_;
  std::optional<Error> refusal_;
};

}  // namespace pgdiode
