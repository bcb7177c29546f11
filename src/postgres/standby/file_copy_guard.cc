#include "postgres/standby/file_copy_guard.h"

#include "postgres/files/control_file.h"

namespace pgdiode {
namespace {

constexpr const char* kInternalError = "XX000";

}  // namespace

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
  asking_.reset();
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
    return !copies.refusal();
  });
}

std::optional<Error> FileCopyGuard::refusal() const { return copies_.Get().refusal(); }

Result<> FileCopyGuard::Tend(Lsn replayed, const std::function<Result<Connection>()>& connect) {
  const auto passed = [&](const std::optional<Lsn>& checkpoint) {
    return checkpoint && replayed >= *checkpoint;
  };
  if (passed(copies_.Get().shortcut())) {
    const Lsn redo = ReadControlField(pgdata_, ControlField::kRedo);
    copies_.With([&](FileCopies& copies) { copies.NoteRestartpoint(redo); });
  }
  const FileCopies copies = copies_.Get();
  if (!passed(copies.hold()) && !passed(copies.shortcut())) {
    asking_.reset();
    failing_ = false;
    next_try_ = {};
  } else if (!asking_ && Now() >= next_try_) {
    Connection session = TRY(connect());
    TRY(session.Send("CHECKPOINT"));
    asking_ = std::move(session);
  } else if (asking_ && asking_->Answers(Now()).value_or(true)) {
    const Result<Rows> made = asking_->Finish();
    asking_.reset();
    next_try_ = Now() + (made ? 100ms : 1s);
    // Only the checkpointer's own failure counts, and not the end of our session.
    if (made || made.error().code == kInternalError) failing_ = !made && passed(copies.hold());
  }
  return {};
}

}  // namespace pgdiode
