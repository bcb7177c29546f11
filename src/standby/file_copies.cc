#include "standby/file_copies.h"

#include "standby/standby.h"

namespace pgdiode {
namespace {

constexpr Lsn kLongReplay = 128 << 20;  // Over a second at each start.

}  // namespace

void FileCopies::Note(const Landmark& landmark) {
  switch (landmark.kind) {
    case Landmark::Kind::kFileCopy:
      if (landmark.start < files_.redo) break;
      if (landmark.start < files_.copied_until)
        Refuse(landmark.start, "while this base copy was being taken");
      unsettled_.try_emplace(landmark.start);
      latest_ = std::max(latest_, landmark.start);
      break;
    case Landmark::Kind::kCheckpoint:
      if (!shortcut_ && files_.copied_until == 0 && landmark.began >= began_ + kLongReplay)
        shortcut_ = landmark.end;
      // One that was already under way when the record was written does not count.
      for (auto& [record, hold] : unsettled_) {
        if (hold || landmark.began <= record) continue;
        hold = landmark.end;
        if (files_.newest > landmark.end)
          Refuse(record, "and the standby crashed before its next restartpoint");
      }
      break;
    case Landmark::Kind::kBackupEnd:
      // A standby's copy may begin where the copy that it grew from did, and so meet that one's end.
      if (landmark.began == began_ && files_.copied_until == kUntilItsEndRecord)
        files_.copied_until = landmark.end;
      break;
  }
}

void FileCopies::NoteRestartpoint(Lsn redo) {
  files_.redo = std::max(files_.redo, redo);
  unsettled_.erase(unsettled_.begin(), unsettled_.lower_bound(files_.redo));
}

std::optional<Lsn> FileCopies::hold() const {
  return unsettled_.empty() ? std::nullopt : unsettled_.begin()->second;
}

void FileCopies::Refuse(Lsn record, std::string_view when) {
  if (refusal_) return;
  refusal_ = {fmt::format("the plant created or moved a database by copying its files at {}, {}, so replay "
                          "would copy later changes too",
                          FormatLsn(record), when),
              "a mirror that has never opened takes the next base copy by itself, and any other needs "
              "`pgdiode reseed`. To send one now, run `pgdiode resend --copy` on the plant side",
              kNeedsNewerCopy};
}

}  // namespace pgdiode
