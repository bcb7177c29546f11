#include "postgres/standby/process/held_wal.h"

#include <algorithm>
#include <functional>

#include "postgres/wal/record_scanner.h"

namespace pgdiode {
namespace {

bool BeginAlike(Disk& disk, const Path& one, const Path& other, uint64_t size) {
  constexpr uint64_t kPiece = 1 << 20;
  const auto first = disk.Open(one, Disk::Mode::kRead);
  const auto second = disk.Open(other, Disk::Mode::kRead);
  if (!first || !second) return false;
  for (uint64_t at = 0; at < size; at += kPiece) {
    Bytes a(std::min(kPiece, size - at));
    Bytes b(a.size());
    if (!(*first)->Read(at, a) || !(*second)->Read(at, b) || a != b) return false;
  }
  return true;
}

}  // namespace

HeldWal EndOfHeldWal(Disk& disk, const Path& pg_wal, const WalLayout& layout, Lsn from) {
  constexpr size_t kTimelineDigits = 8;
  std::vector<std::string> names = disk.List(pg_wal).value_or(std::vector<std::string>());
  std::ranges::sort(names, std::greater());

  HeldWal held;
  const auto note = [&](const WalRecord& record) {
    held = {std::max(held.end, record.start + record.total_length), std::max(held.padded_end, record.end)};
  };
  RecordScanner scanner(layout, layout.SegmentStart(from));
  Bytes page(layout.page_bytes);
  const auto pass_through = [&](const std::string& name) {
    const auto file = disk.Open(pg_wal / name, Disk::Mode::kRead);
    RecordScanner attempt = scanner;
    for (uint64_t offset = 0; offset < layout.segment_bytes; offset += page.size()) {
      if (!file || !(*file)->Read(offset, page) || !attempt.Feed(page, note)) return false;
    }
    scanner = attempt;
    return true;
  };
  while (true) {
    const std::string number = layout.FileName(0, scanner.position()).substr(kTimelineDigits);
    // The segment in which a timeline begins is written again, from its start, under the new timeline's name.
    // Until that is done, the older file reaches further.
    if (std::ranges::none_of(names,
                             [&](const auto& name) { return name.ends_with(number) && pass_through(name); }))
      return held;
  }
}

std::vector<Path> UnfinishedSwitches(Disk& disk, const Path& pg_wal, const WalLayout& layout,
                                     const std::vector<TimelineSpan>& history) {
  std::vector<Path> unfinished;
  for (auto span = history.rbegin(); span != history.rend(); ++span) {
    const auto file = [&](const TimelineSpan& of) {
      return pg_wal / layout.FileName(of.timeline, span->begin);
    };
    const auto held = [&](const TimelineSpan& of) { return disk.Exists(file(of)); };
    const auto before = std::find_if(std::next(span), history.rend(), held);
    if (held(*span) && before != history.rend() &&
        !BeginAlike(disk, file(*span), file(*before), span->begin % layout.segment_bytes)) {
      unfinished.push_back(file(*span));
    }
  }
  return unfinished;
}

}  // namespace pgdiode
