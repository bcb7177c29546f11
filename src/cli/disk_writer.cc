#include "cli/disk_writer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "cli/export_draft.h"
#include "link/clocks/this_boot.h"
#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

constexpr const char* kStateName = "disks";
constexpr uint64_t kPartBytes = 256 << 20;  // Any file system takes it, and an import scans it in a moment.
constexpr uint64_t kLeastPartBytes = 2 << 20;
constexpr uint64_t kKeptFree = 2 << 20;  // For the part's end, and for what the file system needs itself.
constexpr uint64_t kSyncBytes = 4 << 20;
constexpr int kMostTakenNames = 1000;

Path Unended(const Path& part) { return part.string() + DiskLabel::kUnended; }

bool HasName(const Path& path) {
  std::error_code unknown;
  return exists(symlink_status(path, unknown));
}

}  // namespace

DiskWriter::DiskWriter(const NodeConfig& sender, std::vector<Path> directories, const Secret& key,
                       OnDurable on_durable)
    : historian_(sender.keys.verifier.historian()),
      data_dir_(sender.data_dir),
      directories_(std::move(directories)),
      key_(key),
      on_durable_(std::move(on_durable)) {
  for (const Path& directory : directories_) {
    // A disk that was never mounted must not fill the plant's own.
    const uint64_t disk = DiskId(directory);
    std::error_code unknown;
    const bool own = disk == DiskId("/") || disk == DiskId(data_dir_);
    mounts_[directory] = {disk, std::max(kKeptFree, own ? space(directory, unknown).available / 2 : 0)};
  }
}

Result<std::unique_ptr<DiskWriter>> DiskWriter::Open(const NodeConfig& sender, std::vector<Path> directories,
                                                     OnDurable on_durable) {
  for (const Path& directory : directories) {
    if (std::error_code unknown; !is_directory(directory, unknown))
      return Fail(directory.string() + " is not a directory",
                  "mount the disk, and give --out its mount point");
    if (eaccess(directory.c_str(), W_OK | X_OK) != 0)
      return FailErrno("cannot write in " + directory.string(), "mount the disk so that this user may write");
  }
  std::unique_ptr<DiskWriter> writer(new DiskWriter(
      sender, std::move(directories), TRY(SealingKey(sender.keys.file)), std::move(on_durable)));
  const auto saved = TRY(WithHint(LoadState(RealDisk(), sender.data_dir / kStateName),
                                  "run this as the user who began the export"));
  if (saved) writer->label_ = DiskLabel::Parse(*saved).value_or(DiskLabel{});
  return writer;
}

uint64_t DiskWriter::RoomOn(const Path& directory) const {
  std::error_code error;
  const uint64_t free = space(directory, error).available;
  const auto [disk, kept] = mounts_.at(directory);
  if (DiskId(directory) != disk) return 0;  // It has been unmounted, which bares the plant's own.
  return error || free < kept + kLeastPartBytes ? 0 : free - kept;
}

bool DiskWriter::HasRoom() const {
  return std::ranges::any_of(directories_, [&](const Path& directory) { return RoomOn(directory) > 0; });
}

Result<bool> DiskWriter::BeginPart(const FrameHeader& first) {
  const RunId run = first.place.segment.run;
  if (first.start == 0 && CopyBasis::Of(first).parent == 0) {
    label_ = {.copy = run};
    used_.clear();
  }
  // Only the disk's number rests on this.
  const auto has_last_part = [&](const Path& directory) {
    const Path last = directory / label_.FileName(historian_);
    return HasName(Unended(last)) || HasName(last);
  };
  auto directory = std::ranges::find_if(directories_, has_last_part);
  if (directory == directories_.end() || RoomOn(*directory) == 0) {
    directory = std::ranges::find_if(directories_, [&](const Path& any) { return RoomOn(any) > 0; });
    if (directory == directories_.end()) return false;
    ++label_.disk;
  }
  if (label_.starts.empty() || label_.starts.back().disk != label_.disk || label_.starts.back().pass != run)
    label_.starts.push_back({label_.disk, run, first.start});

  Path path;
  Fd file;
  for (int taken = 0; !file; ++taken) {
    ++label_.part;
    path = *directory / label_.FileName(historian_);
    // It is sealed, and the user who imports it may have another number.
    file = Fd(open(Unended(path).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
    if (!file && (errno != EEXIST || taken == kMostTakenNames))
      return FailErrno("cannot create " + Unended(path).string(), "check the disk");
  }
  std::ignore = fchmod(file.get(), 0644);
  TRY(RealDisk().SyncDirectory(*directory));
  TRY(SaveState(RealDisk(), data_dir_ / kStateName, label_.Encode()));
  used_[label_.disk] = *directory;
  part_.emplace(Part{.file = std::make_shared<Fd>(std::move(file)),
                     .path = path,
                     .writer = ExportWriter(historian_, key_, Secret::Random(), label_.Encode()),
                     .room = std::min(kPartBytes, RoomOn(*directory)),
                     .run = run});
  TRY(Append(part_->writer.heading()));
  return true;
}

Result<> DiskWriter::Append(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(part_->file->get(), bytes.data(), bytes.size());
    if (written < 0) return FailErrno("cannot write " + Unended(part_->path).string(), "check the disk");
    bytes = bytes.subspan(written);
    part_->size += written;
  }
  return {};
}

Result<> DiskWriter::Settle() { return syncing_.valid() ? syncing_.get() : Result<>(); }

// On another thread, so that the disk is never idle while the next frames are being made.
Result<> DiskWriter::Sync(bool ends_part, bool ends_copy) {
  if (ends_part) TRY(Append(part_->writer.End()));
  TRY(Settle());
  part_->synced_size = part_->size;
  syncing_ = TRY(Detached([=, this, file = part_->file, path = part_->path, run = part_->run,
                           position = part_->position]() -> Result<> {
    if (fdatasync(file->get()) != 0)
      return FailErrno("cannot sync " + Unended(path).string(), "check the disk");
    posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);  // The primary has better use for that memory.
    if (ends_part) {
      TRY(RealDisk().Rename(Unended(path), path));
      TRY(RealDisk().SyncDirectory(path.parent_path()));
    }
    if (ends_copy) TRY(RealDisk().Remove(data_dir_ / kStateName));
    on_durable_(run, position);
    return {};
  }));
  if (ends_part) part_.reset();
  return {};
}

Result<> DiskWriter::SyncSoon() {
  if (syncing_.valid() && syncing_.wait_for(0s) != std::future_status::ready) return {};
  return part_ && part_->size > part_->synced_size ? Sync(/*ends_part=*/false) : Settle();
}

Result<bool> DiskWriter::Add(const Frame& frame) {
  const FrameHeader& header = frame.header();
  if (part_ && (part_->run != header.place.segment.run || part_->size + frame.bytes().size() > part_->room))
    TRY(Sync(/*ends_part=*/true));
  if (!part_ && !TRY(BeginPart(header))) {
    TRY(Settle());
    return false;
  }
  TRY(Append(part_->writer.Add(frame)));
  part_->position = header.end;
  if (header.kind == FrameKind::kCopyEnd) {
    TRY(Sync(/*ends_part=*/true, /*ends_copy=*/true));
    TRY(Settle());
    ended_ = true;
  } else if (part_->size >= part_->synced_size + kSyncBytes) {
    TRY(SyncSoon());
  }
  return true;
}

}  // namespace pgdiode
