#include "standby/file_copy_guard.h"

#include <csignal>

#include "pagestore/control_file.h"

namespace pgdiode {

FileCopies::Files FileCopyGuard::ReadFiles() const {
  const auto control = [&](ControlField field) { return ReadControlField(pgdata_, field); };
  const Lsn newest = control(ControlField::kMinRecoveryPoint);
  if (const auto start = ParseLsn(ReadLabelField(pgdata_, "START WAL LOCATION"))) {
    const bool of_standby = ReadLabelField(pgdata_, "BACKUP FROM") == "standby";
    return {*start, newest, of_standby ? newest : FileCopies::kUntilItsEndRecord};
  }
  if (const Lsn start = control(ControlField::kBackupStart); start != 0) {
    const Lsn end = control(ControlField::kBackupEnd);
    return {start, newest, end != 0 ? end : FileCopies::kUntilItsEndRecord};
  }
  return {control(ControlField::kRedo), newest};
}

Result<> FileCopyGuard::Begin() {
  if (const auto known = refusal()) return Fail(*known);
  copies_.Set(FileCopies(ReadFiles()));
  failing_ = false;
  return {};
}

bool FileCopyGuard::MaySend(const WalFilter::Piece& piece) {
  const auto held = [&](const FileCopies& copies) {
    return piece.start + piece.bytes.size() > copies.hold().value_or(UINT64_MAX);
  };
  if (copies_.With(held)) {
    const Lsn redo = ReadControlField(pgdata_, ControlField::kRedo);
    copies_.With([&](FileCopies& copies) { copies.NoteRestartpoint(redo); });
  }
  return copies_.With([&](FileCopies& copies) {
    if (held(copies)) return false;
    if (piece.landmark) copies.Note(*piece.landmark);
    if (copies.refusal()) return false;
    // A start is also sent some records from before its redo point, which it does not replay.
    return !piece.landmark || piece.landmark->start != copies.latest() || may_copy_(copies.latest());
  });
}

std::optional<Error> FileCopyGuard::refusal() const { return copies_.Get().refusal(); }

void FileCopyGuard::Tend(Lsn replayed, bool open, RestartpointRequest& request) {
  using enum RestartpointRequest::State;
  const auto passed = [&](const std::optional<Lsn>& checkpoint) {
    return checkpoint && replayed >= *checkpoint;
  };
  if (!open && passed(copies_.Get().shortcut())) {
    const Lsn redo = ReadControlField(pgdata_, ControlField::kRedo);
    copies_.With([&](FileCopies& copies) { copies.NoteRestartpoint(redo); });
  }
  const FileCopies copies = copies_.Get();
  if (const auto outcome = request.state.load(); outcome == kMade || outcome == kFailed) {
    request.state = kNone;
    next_try_ = Now() + (outcome == kMade ? 100ms : 0ms);  // After an error, the server pauses for a second.
    failing_ = outcome == kFailed && passed(copies.hold());
  }
  if (!passed(copies.hold()) && (open || !passed(copies.shortcut()))) {
    failing_ = false;
    next_try_ = {};
  } else if (request.state == kNone && Now() >= next_try_) {
    request.state = kAsked;
  }
  // To PostgreSQL it only says to look for messages.
  if (request.state == kAsked && request.writer != 0) kill(request.writer, SIGUSR1);
}

}  // namespace pgdiode
