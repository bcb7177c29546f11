#include "mirror/succession.h"

#include <charconv>

#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

constexpr const char* kNotesName = "notes";
constexpr std::string_view kDatabasePrefix = "db-";

}  // namespace

Path DatabaseDirectory(const Path& data_dir, uint64_t number) {
  return data_dir / fmt::format("{}{}", kDatabasePrefix, number);
}

uint64_t DatabaseNumber(const Path& directory) {
  const std::string name = directory.filename();
  uint64_t number = 0;
  if (name.starts_with(kDatabasePrefix))
    std::from_chars(&name[kDatabasePrefix.size()], name.data() + name.size(), number);
  return number;
}

Result<std::map<uint64_t, Path>> ListDatabases(Disk& disk, const Path& data_dir) {
  std::map<uint64_t, Path> numbered;
  for (const std::string& name : TRY(disk.List(data_dir))) {
    const uint64_t number = DatabaseNumber(name);
    if (Path directory = DatabaseDirectory(data_dir, number); name == directory.filename())
      numbered[number] = std::move(directory);
  }
  return numbered;
}

Result<MirrorNotes> MirrorNotes::Load(Disk& disk, const Path& data_dir, bool skips_gaps) {
  const auto saved = TRY(LoadState(disk, data_dir / kNotesName));
  if (!saved) return MirrorNotes{};
  ByteReader in(*saved);
  const uint8_t scope = in.U8();
  MirrorNotes notes{.service = std::min(static_cast<Service>(in.U8()), kDamaged), .reseeded_at = in.Time()};
  const bool only_for_gap = in.U8() != 0;
  const Lsn gap_end = in.U64();
  const bool unasked = in.rest().empty() ? only_for_gap && skips_gaps : in.U8() != 0;
  notes.descent = {in.U64(), in.U8() != 0, in.Time()};
  if (scope == 0) return notes;
  using enum ReseedOrder::Scope;
  notes.order = {scope == 1 ? kSameHistory : std::min(static_cast<ReseedOrder::Scope>(scope), kPastFork),
                 gap_end, unasked};
  if (only_for_gap) notes.order->scope = kOnlyForGap;
  return notes;
}

Result<> MirrorNotes::Save(Disk& disk, const Path& data_dir) const {
  Bytes bytes;
  ByteWriter out(bytes);
  const auto [scope, gap_end, unasked] = order.value_or(ReseedOrder());
  const bool only_for_gap = scope == ReseedOrder::kOnlyForGap;
  out.U8(order ? std::max<uint8_t>(scope, 1) : 0);
  out.U8(service);
  out.Time(reseeded_at);
  const bool has_descent = unasked || descent != Descent{};
  if (only_for_gap || gap_end != 0 || has_descent) out.U8(only_for_gap);
  if (gap_end != 0 || has_descent) out.U64(gap_end);
  if (has_descent) {
    out.U8(unasked);
    out.U64(descent.life);
    out.U8(descent.forked);
    if (descent.found_at != WallTime()) out.Time(descent.found_at);
  }
  return SaveState(disk, data_dir / kNotesName, bytes);
}

Succession NextInSuccession(const MirrorNotes& notes, size_t databases, bool switched,
                            const std::optional<Health>& current, const std::optional<Health>& staged,
                            bool allowed) {
  if (databases == 0) return Succession::kBuildFirst;
  if (!current) return Succession::kLaunchCurrent;
  if (switched) return Succession::kRemoveReplaced;
  const bool wanted = notes.WantAnother(*current);
  if (databases == 1) return wanted ? Succession::kBuildAnother : Succession::kWait;
  if (!wanted && !notes.replaceable()) return Succession::kCancelStaged;
  if (!staged) return Succession::kLaunchStaged;
  if (staged->DeadEnd()) return Succession::kRejectStaged;
  if (!allowed) return Succession::kWait;
  // The old one serves its readers until the new one can serve them better.
  return staged->state == State::kLive || current->cause == kDamageCause ? Succession::kSwitch
                                                                         : Succession::kWait;
}

}  // namespace pgdiode
