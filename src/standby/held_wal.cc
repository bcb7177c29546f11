#include "standby/held_wal.h"

#include <algorithm>
#include <functional>

#include "wal/record_scanner.h"

namespace pgdiode {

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

}  // namespace pgdiode
