#include "pagestore/withheld.h"

#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

constexpr const char* kName = "pgdiode.withheld";

}  // namespace

Result<WithheldPages> LoadWithheld(const Path& pgdata) {
  const Bytes saved = TRY(LoadState(RealDisk(), pgdata / kName)).value_or(Bytes());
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
  return SaveState(RealDisk(), pgdata / kName, bytes);
}

}  // namespace pgdiode
