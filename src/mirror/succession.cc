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

Result<MirrorNotes> MirrorNotes::Load(Disk& disk, const Path& data_dir) {
  const auto saved = TRY(LoadState(disk, data_dir / kNotesName));
  if (!saved) return MirrorNotes{};
  ByteReader in(*saved);
  const uint8_t order = in.U8();
  const uint8_t replaceable = in.U8();
  return MirrorNotes{order != 0,
                     replaceable != 0,
                     in.Time(),
                     in.U8() != 0,
                     static_cast<Leave>(std::clamp(order - 1, 0, 2)),
                     replaceable > 1,
                     in.U64()};
}

Result<> MirrorNotes::Save(Disk& disk, const Path& data_dir) const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U8(reseeding ? 1 + static_cast<int>(leave) : 0);
  out.U8(replaceable ? 1 + static_cast<int>(has_served) : 0);
  out.Time(reseeded_at);
  if (only_for_gap || gap_end != 0) out.U8(only_for_gap);
  if (gap_end != 0) out.U64(gap_end);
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
  if (!wanted && !notes.replaceable) return Succession::kCancelStaged;
  if (!staged) return Succession::kLaunchStaged;
  if (staged->DeadEnd()) return Succession::kRejectStaged;
  if (!allowed) return Succession::kWait;
  // The old one serves its readers until the new one can serve them better.
  return staged->state == State::kLive || current->cause == kDamageCause ? Succession::kSwitch
                                                                         : Succession::kWait;
}

}  // namespace pgdiode
