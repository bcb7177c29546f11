#include "cli/export_draft.h"

namespace pgdiode {

Result<Secret> SealingKey(const Path& key_file) {
  const KeyFile keys = TRY(KeyFile::Read(key_file));
  if (const PlantKey* signing = keys.Signing()) return *signing->ExportKey();
  const auto newest = std::find_if(keys.plant.rbegin(), keys.plant.rend(),
                                   [](const PlantKey& key) { return !key.revoked_at && key.ExportKey(); });
  if (newest != keys.plant.rend()) return *newest->ExportKey();
  return Fail("every plant key is revoked, so there is none to seal an export with", "enrol a new one first");
}

Result<std::unique_ptr<ExportDraft>> ExportDraft::Begin(const Keys& keys, const Path& out) {
  const Secret key = TRY(SealingKey(keys.file));
  Disk& disk = RealDisk();
  if (disk.Exists(out)) return Fail(out.string() + " exists already", "choose another name");
  std::unique_ptr<ExportDraft> draft(new ExportDraft(keys.verifier.historian(), key, out));
  TRY(disk.Remove(draft->draft_));
  draft->file_ = TRY(disk.Open(draft->draft_, Disk::Mode::kWrite));
  TRY(draft->Append(draft->writer_.heading()));
  return draft;
}

ExportDraft::~ExportDraft() { std::ignore = RealDisk().Remove(draft_); }

Result<> ExportDraft::Finish() {
  TRY(Append(writer_.End()));
  TRY(file_->Sync());
  TRY(RealDisk().Rename(draft_, out_));
  return RealDisk().SyncDirectory(std::filesystem::absolute(out_).parent_path());
}

}  // namespace pgdiode
