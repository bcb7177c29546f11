#include "mirror/origin.h"

#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

constexpr const char* kOriginName = "pgdiode.origin";
constexpr const char* kTwinName = "pgdiode.history";

}  // namespace

Result<std::vector<Origin>> Origin::Load(Disk& disk, const Path& pgdata) {
  std::vector<Origin> origins;
  for (const char* name : {kOriginName, kTwinName}) {
    const auto saved = TRY(LoadState(disk, pgdata / name));
    if (!saved) return std::vector<Origin>();
    ByteReader in(*saved);
    origins.push_back({in.U64(), in.U64()});
    const bool has_twin = in.U8() != 0;
    if (!has_twin) break;
  }
  return origins;
}

Result<> Origin::Save(Disk& disk, const Path& pgdata) const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U64(copy);
  out.U64(run);
  out.U8(1);
  TRY(SaveState(disk, pgdata / kTwinName, bytes));
  return SaveState(disk, pgdata / kOriginName, bytes);
}

bool Origin::Fits(const Branch& branch, Lsn end) const {
  const auto& legs = branch.legs;
  const auto leg = std::find_if(legs.rbegin(), legs.rend(), [&](const auto& l) { return l.run == run; });
  if (copy != branch.copy || leg == legs.rend()) return false;
  return leg == legs.rbegin() || end <= std::prev(leg)->from;  // The branch left the run there.
}

}  // namespace pgdiode
