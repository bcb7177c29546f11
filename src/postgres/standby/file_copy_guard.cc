#include "postgres/standby/file_copy_guard.h"

#include <algorithm>

#include "postgres/files/control_file.h"

namespace pgdiode {
namespace {

// The segments from the one that holds `from`, with where each starts, by timeline and then by position.
std::vector<std::pair<Path, Lsn>> SegmentsFrom(const Path& pg_wal, std::vector<std::string> names,
                                               const WalLayout& layout, Lsn from) {
  std::ranges::sort(names);
  std::vector<std::pair<Path, Lsn>> segments;
  for (const std::string& name : names) {
    if (name.size() != 24) continue;
    const Result<Lsn> number = ParseLsn(name.substr(8, 8) + "/" + name.substr(16));
    if (!number) continue;
    const Lsn start = (*number >> 32 << 32) + (*number & UINT32_MAX) * layout.segment_bytes;
    if (start >= layout.SegmentStart(from)) segments.emplace_back(pg_wal / name, start);
  }
  return segments;
}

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

Result<> FileCopyGuard::Survey(const std::stop_token& stop) {
  if (const auto known = refusal()) return Fail(*known);
  const FileCopies::Files files = ReadFiles();
  FileCopies copies(files);
  const auto note = [&](const Landmark& landmark) { copies.Note(landmark); };
  const Path pg_wal = pgdata_ / "pg_wal";
  std::optional<WalFilter> filter;
  Bytes bytes(1 << 20);  // The smallest segment size.
  for (const auto& [path, start] : SegmentsFrom(pg_wal, TRY(RealDisk().List(pg_wal)), layout_, files.redo)) {
    if (!filter || filter->position() != start) filter.emplace(layout_, major_version_, start, start);
    const auto file = RealDisk().Open(path, Disk::Mode::kRead);
    for (uint64_t offset = 0; offset < layout_.segment_bytes; offset += bytes.size()) {
      if (stop.stop_requested()) return Fail("stopping");
      if (file && (*file)->Read(offset, bytes) && filter->Skim(bytes, note)) continue;
      filter.reset();  // The server cannot read on here either, and streams the rest.
      break;
    }
  }
  copies_.Set(copies);
  asked_for_ = 0;
  if (copies.refusal()) return Fail(*copies.refusal());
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
  const std::optional<Lsn> hold = copies_.Get().hold();
  if (!hold || replayed < *hold || asked_for_ == *hold) return {};
  // The server carries on after we hang up, and it may take longer than our caller can wait.
  TRY(TRY(connect()).Send("CHECKPOINT"));
  asked_for_ = *hold;
  return {};
}

}  // namespace pgdiode
