#include "past/restore/unpacking.h"

#include "pagestore/control_file.h"
#include "past/vault/vault.h"
#include "standby/process/process.h"

namespace pgdiode {
namespace {

constexpr size_t kChecksumOffset = 8;  // Of pd_checksum, in storage/bufpage.h.

// Replay makes links to new tablespaces, and a copy has directories in their places.
Result<> MoveTablespacesIn(const Path& pgdata) {
  namespace fs = std::filesystem;
  const std::string version = TRY(RealDisk().ReadFile(pgdata / "PG_VERSION"));
  const std::string ours = fmt::format("PG_{}_", version.substr(0, version.find('\n')));
  for (const std::string& oid : TRY(RealDisk().List(pgdata / "pg_tblspc"))) {
    const Path link = pgdata / "pg_tblspc" / oid;
    std::error_code error;
    const Path place = fs::read_symlink(link, error);
    if (error) continue;
    fs::remove(link, error);
    TRY(RealDisk().MakeDirectories(link));
    for (const std::string& name : TRY(RealDisk().List(place))) {
      if (!name.starts_with(ours)) continue;
      fs::copy(place / name, link / name, fs::copy_options::recursive, error);
      if (error) return Fail(fmt::format("cannot copy {}: {}", (place / name).string(), error.message()));
      TRY(RealDisk().Remove(place / name));
    }
  }
  return {};
}

}  // namespace

Result<> PassUnpacker::Add(ByteView bytes) {
  parser_.Add(bytes);
  for (std::optional<CopyRecord> record; !listing_ && (record = TRY(parser_.Next()));) {
    if (auto* listing = std::get_if<CopyListing>(&*record)) listing_ = std::move(*listing);
    if (auto* piece = std::get_if<CopyPiece>(&*record)) TRY(Put(*piece));
  }
  return {};
}

Result<> PassUnpacker::Put(CopyPiece& piece) {
  if (piece.path == kControlFile) {
    control_ = piece.bytes;
    return {};
  }
  Bytes own = piece.left_out.any() ? TRY(ReadPlaceOf(piece, pgdata_)) : Bytes();
  for (size_t at = 0; !summed_ && at + kPageBytes <= own.size(); at += kPageBytes)
    own[at + kChecksumOffset] = own[at + kChecksumOffset + 1] = 0;
  // No digest covers the hint bits of a page that is left out.
  TRY(piece.Settle(own, [](ByteView page) { return HintsHold(page, [](uint32_t, bool) { return false; }); }));
  piece.Retouch(own);
  return pieces_.Put(piece);
}

Result<CopyListing> PassUnpacker::Finish() {
  if (!listing_ || listing_->files.erase(kControlFile) == 0) return Fail("the base copy lists no pg_control");
  TRY(pieces_.Finish(*listing_));
  return *listing_;
}

// A session could prune a page of a catalog, which would then differ from the plant's. PostgreSQL runs
// recovery_end_command once it has written all pages, and exits if the shell cannot execute that.
Result<std::unique_ptr<PassUnpacker>> ReplayUpToPatch(const Path& pgdata, SettingValues required,
                                                      const RecoveryTarget& target, const Path& postgres,
                                                      const RootDirectory& root) {
  required["recovery_end_command"] = "exit 126";
  required["allow_in_place_tablespaces"] = "on";
  TRY(RealDisk().ReplaceFile(pgdata / "postgresql.conf", FormatSettings(required)));
  TRY(target.Write(pgdata));
  const Result<std::string> ran = RunProgram({postgres, "--single", "-D", pgdata, "template1"}, root, pgdata);
  const ControlFile control = TRY(ReadControlFile(pgdata));
  if (control.unstarted_copy || control.redo <= target.last_record)
    return Fail(
        Error{"PostgreSQL did not replay the WAL before the patch: " + (ran ? *ran : ran.error().message), "",
              kReplayFailed});
  TRY(MoveTablespacesIn(pgdata));
  TRY(RealDisk().Remove(pgdata / "pg_wal"));
  return std::make_unique<PassUnpacker>(pgdata, control.has_checksums);
}

}  // namespace pgdiode
