#include "pagestore/withheld.h"

#include "link/spool/state_file.h"
#include "pagestore/control_file.h"

namespace pgdiode {
namespace {

constexpr const char* kName = "pgdiode.withheld";
constexpr size_t kRoomBytes = 64 << 10;  // For a page in each of 1,500 files.

}  // namespace

Result<WithheldPages> LoadWithheld(const Path& pgdata) {
  const Stored<Bytes> list = TRY(LoadBan(RealDisk(), pgdata / kName));
  if (list.damaged) return FailDamaged(fmt::format("{} is damaged, so any page may be in doubt", kName));
  const Bytes saved = list.content.value_or(Bytes());
  WithheldPages pages;
  for (ByteReader in(saved); in.ok() && !in.rest().empty();) {
    const std::string path = in.Text();
    pages[path] = ReadIntervals(in);
  }
  return pages;
}

Result<> SaveWithheld(const Path& pgdata, const WithheldPages& pages) {
  Bytes bytes;
  ByteWriter out(bytes);
  for (const auto& [path, set] : pages) {
    out.Text(path);
    WriteIntervals(out, set);
  }
  return SaveBan(RealDisk(), pgdata / kName, bytes, kRoomBytes);
}

void SpoilWithheld(const Path& pgdata) {
  for (const Path& path : {pgdata / kName, TwinOf(pgdata / kName)}) {
    std::error_code failed;
    resize_file(path, 0, failed);
    if (failed) continue;
    if (const auto file = RealDisk().Open(path, Disk::Mode::kWrite)) std::ignore = (*file)->Sync();
  }
}

WithheldPages Without(const WithheldPages& pages, const WithheldPages& others) {
  WithheldPages rest;
  for (const auto& [path, set] : pages) {
    Intervals more = others.contains(path) ? set - others.at(path) : set;
    if (!more.empty()) rest[path] = std::move(more);
  }
  return rest;
}

}  // namespace pgdiode
