#include "past/restore/patched_source.h"

#include "past/restore/plain_directory.h"

namespace pgdiode {
namespace {

constexpr const char* kFiles = "pgdata";

class PatchedSource final : public RestoreSource {
 public:
  PatchedSource(std::unique_ptr<RestoreSource> wal, std::unique_ptr<WorkDirectory> directory,
                CopyListing listing)
      : wal_(std::move(wal)), directory_(std::move(directory)), listing_(std::move(listing)) {}

  const CopyListing& listing() const override { return listing_; }
  Result<> Read(const std::string& path, uint64_t offset, MutableBytes out) override {
    if (!listing_.files.contains(path)) return Fail("the patch has no file " + path);
    return TRY(RealDisk().Open(directory_->path() / kFiles / path, Disk::Mode::kRead))->Read(offset, out);
  }
  Result<std::optional<WalFeed::Chunk>> ReadWal(Lsn from) override { return wal_->ReadWal(from); }

 private:
  const std::unique_ptr<RestoreSource> wal_;
  const std::unique_ptr<WorkDirectory> directory_;
  const CopyListing listing_;
};

}  // namespace

// NOLINTNEXTLINE(misc-no-recursion): once for each earlier patch
Result<std::unique_ptr<RestoreSource>> PinWithFiles(Vault& vault, const RestorePlan& plan,
                                                    const PastServer::Options& options,
                                                    const OnRestoreProgress& progress,
                                                    const std::stop_token& stop) {
  std::unique_ptr<RestoreSource> pinned = TRY(vault.Pin(plan));
  if (!plan.basis) return pinned;
  const auto basis = TRY(PinWithFiles(vault, *plan.basis, options, progress, stop));
  std::unique_ptr<WorkDirectory> directory = TRY(WorkDirectory::Make(options.work_dir));
  const Path pgdata = directory->path() / kFiles;
  const auto unpacker = TRY(WriteBasisOfPatch(*plan.basis, *basis, pgdata, options.standby, progress, stop));
  const Result<> laid = vault.ReadPatch(plan.snapshot, [&](ByteView bytes) {
    return stop.stop_requested() ? Fail("it was interrupted") : unpacker->Add(bytes);
  });
  if (!laid && laid.error().code == kMisfit) {
    return Fail("that moment needs a patch which does not fit the period before it: " + laid.error().message,
                "choose a moment after the period's first snapshot");
  }
  TRY(laid);
  CopyListing listing = TRY(unpacker->Finish());
  TRY(RealDisk().ReplaceFile(pgdata / kControlFile, AsText(unpacker->control())));
  listing.files[kControlFile] = unpacker->control().size();
  return std::make_unique<PatchedSource>(std::move(pinned), std::move(directory), std::move(listing));
}

}  // namespace pgdiode
