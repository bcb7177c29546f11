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

bool Origin::Fits(const Branch& branch, const StandbyEnd& end) const {
  const auto& legs = branch.legs;
  const auto leg = std::find_if(legs.rbegin(), legs.rend(), [&](const auto& l) { return l.run == run; });
  if (copy != branch.copy || leg == legs.rend()) return false;
  if (leg == legs.rbegin()) return true;
  // The branch left the run here. The record that crosses this place may begin in the segment before.
  const Lsn left = std::prev(leg)->from;
  return end(left - std::min<Lsn>(left, branch.layout.segment_bytes)) <= left;
}

}  // namespace pgdiode
