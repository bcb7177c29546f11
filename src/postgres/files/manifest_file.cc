#include "postgres/files/manifest_file.h"

#include "link/spool/state_file.h"
#include "postgres/files/control_file.h"

namespace pgdiode {
namespace {

constexpr uint64_t kLeastGrowthBytes = 4 << 20;

}  // namespace

Result<Manifest> ManifestFile::Load() {
  const std::string content = TRY(disk_.ReadFile(path_, UINT64_MAX));
  const size_t wrapping = WrapRecord({}).size();
  Manifest manifest;
  uint64_t end = 0;
  while (const std::optional<ByteView> record = TRY(UnwrapRecord(AsBytes(content).subspan(end), path_))) {
    if (!manifest.Merge(*record)) return FailDamaged(path_.filename().string() + " is malformed");
    if (end == 0) first_bytes_ = record->size();
    end += record->size() + wrapping;
  }
  if (end == 0) return FailDamaged(path_.filename().string() + " is damaged, so nothing can be checked");
  end_ = end == content.size() ? std::optional(end) : std::nullopt;
  return manifest;
}

Result<> ManifestFile::Save(Manifest& manifest) {
  const std::optional<uint64_t> end = std::exchange(end_, std::nullopt);
  if (!end || *end > 2 * first_bytes_ + kLeastGrowthBytes || !Exists()) {
    TRY(Replace(manifest.EncodeWhole()));
  } else {
    const Bytes record = WrapRecord(manifest.EncodeChanges());
    const auto file = TRY(disk_.Open(path_, Disk::Mode::kWrite));
    if (TRY(file->Size()) != *end) return Fail(path_.string() + " was changed, and is written again");
    TRY(file->Write(*end, record));
    TRY(file->Sync());
    end_ = *end + record.size();
  }
  manifest.ForgetChanges();
  return {};
}

Result<> ManifestFile::Replace(ByteView encoded) {
  TRY(SaveState(disk_, path_, encoded));
  first_bytes_ = encoded.size();
  end_ = encoded.size() + WrapRecord({}).size();
  return {};
}

}  // namespace pgdiode
