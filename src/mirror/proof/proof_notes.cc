#include "mirror/proof/proof_notes.h"

#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

constexpr const char* kName = "proof";
constexpr size_t kRoomBytes = 128 << 10;  // For six pieces in dispute, with two witnesses each.

std::optional<WallTime> ReadTime(ByteReader& in) {
  const WallTime time = in.Time();
  return time == WallTime() ? std::nullopt : std::optional(time);
}

}  // namespace

Result<ProofNotes> ProofNotes::Load(Disk& disk, const Path& data_dir) {
  const auto saved = TRY(LoadBan(disk, data_dir / kName)).content;
  if (!saved) return ProofNotes{};
  ByteReader in(*saved);
  ProofNotes notes{in.U64(), in.U64(), {in.U64(), in.U64()}};
  const uint8_t origin = in.U8();
  notes.database.inherited = origin % 2 != 0;
  notes.database.turn = origin / 2;
  notes.compared_copy = in.U64();
  if (const Proof last{in.Time(), in.U8() != 0, in.U64()}; last.at != WallTime()) notes.proof = last;
  notes.pass.scrub_after = in.Text();
  notes.pass.scrub_began = ReadTime(in);
  notes.pass.scrub_ended = ReadTime(in);
  notes.pass_pages = in.U64();
  notes.disputes.assign(in.rest().begin(), in.rest().end());
  return notes;
}

Result<> ProofNotes::Save(Disk& disk, const Path& data_dir) const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U64(system_id);
  out.U64(yielded_at);
  out.U64(database.copy);
  out.U64(database.built_at);
  out.U8(2 * database.turn + static_cast<int>(database.inherited));
  out.U64(compared_copy);
  const Proof last = proof.value_or(Proof{});
  out.Time(last.at);
  out.U8(last.by_plant);
  out.U64(last.pages);
  out.Text(pass.scrub_after);
  out.Time(pass.scrub_began.value_or(WallTime()));
  out.Time(pass.scrub_ended.value_or(WallTime()));
  out.U64(pass_pages);
  out.Raw(disputes);
  return SaveBan(disk, data_dir / kName, bytes, kRoomBytes);
}

}  // namespace pgdiode
