#include "past/restore/sparse_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "pagestore/file_name.h"
#include "past/restore/snapshot_files.h"
#include "pgext/shared/board.h"

namespace pgdiode {
namespace {

using Slot = SnapshotOverlay::Slot;

// The server reads these only through calls that the shim replaces.
bool IsReadByPage(const std::string& name, uint64_t size) {
  const FileName file = FileName::Of(name);
  return (file.has_pages() || file.kind == FileName::kLog) && size > 0 && size % kPageBytes == 0;
}

}  // namespace

Result<std::unique_ptr<SparseFiles>> SparseFiles::LayOut(RestoreSource& source, const Path& pgdata,
                                                         Lsn stop) {
  Fd memory(memfd_create(SnapshotOverlay::kName, MFD_CLOEXEC));
  if (!memory || ftruncate(memory.get(), sizeof(SnapshotOverlay)) != 0)
    return FailErrno("cannot make a file in memory");
  void* const overlay =
      mmap(nullptr, sizeof(SnapshotOverlay), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (overlay == MAP_FAILED) return FailErrno("cannot share memory with the server");
  madvise(overlay, sizeof(SnapshotOverlay), MADV_DONTDUMP);  // A core dump would fill all that is unused.
  std::unique_ptr<SparseFiles> files(
      new SparseFiles(source, std::move(memory), *static_cast<SnapshotOverlay*>(overlay)));
  files->overlay_.stop = stop;
  TRY(files->MakeFiles(pgdata));
  TRY(files->ShareEntries());
  for (Slot& slot : files->overlay_.slots) {
    files->threads_->Start(
        "past-pages", [self = files.get(), &slot](const std::stop_token& end) { self->Serve(slot, end); });
  }
  return files;
}

SparseFiles::~SparseFiles() {
  threads_.reset();
  munmap(&overlay_, sizeof overlay_);
}

Result<> SparseFiles::MakeFiles(const Path& pgdata) {
  TRY(RealDisk().MakeDirectories(pgdata));
  for (const std::string& name : TRY(RealDisk().List(pgdata))) {
    if (name != "pgdiode") TRY(RealDisk().Remove(pgdata / name));
  }
  for (const auto& [name, size] : TRY(MakeSnapshotDirectories(source_, pgdata))) {
    if (!IsReadByPage(name, size)) {
      TRY(WriteSnapshotFile(source_, name, size, pgdata));
      continue;
    }
    const Path path = pgdata / name;
    const Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    struct stat facts {};
    if (!file || ftruncate(file.get(), static_cast<off_t>(size)) != 0 || fstat(file.get(), &facts) != 0)
      return FailErrno("cannot create " + path.string(), "check the disk and its free space");
    overlay_.device = facts.st_dev;
    entries_.push_back({facts.st_ino, name, size / kPageBytes});
  }
  return {};
}

Result<> SparseFiles::ShareEntries() {
  std::ranges::sort(entries_, {}, &Entry::inode);
  uint64_t pages = 0;
  for (const Entry& entry : entries_) {
    if (overlay_.file_count == SnapshotOverlay::kMaxFiles ||
        pages + entry.pages > SnapshotOverlay::kMaxPages) {
      return Fail(fmt::format("the database has over {} files or 64 TiB, so it cannot be read on demand",
                              SnapshotOverlay::kMaxFiles),
                  "restore it with --out");
    }
    SnapshotOverlay::File& file = overlay_.files[overlay_.file_count++];
    file.inode = entry.inode;
    file.first_bit = std::exchange(pages, pages + entry.pages);
    file.pages = static_cast<uint32_t>(entry.pages);
  }
  return {};
}

void SparseFiles::Serve(Slot& slot, const std::stop_token& stop) {
  const std::stop_callback wake(stop, [&] {
    slot.state = UINT32_MAX;
    AnnounceChange(slot.state);
  });
  for (uint32_t state = slot.state; !stop.stop_requested(); state = slot.state) {
    if (state != Slot::kAsked) {
      AwaitChange(slot.state, state, 999);
      continue;
    }
    const Result<> answered = Answer(slot);
    if (!answered) {
      if (failure_.Get().value_or(Error{}).message != answered.error().message)
        spdlog::error("a page cannot be read, so whatever needs it fails: {}", answered.error().Text());
      failure_.Set(answered.error());
    }
    slot.state = answered ? Slot::kAnswered : Slot::kFailed;
    AnnounceChange(slot.state);
  }
}

Result<> SparseFiles::Answer(Slot& slot) {
  const uint64_t file = slot.file;
  const uint64_t first_page = slot.first_page;
  const uint64_t pages = slot.pages;
  if (file >= entries_.size() || pages > SnapshotOverlay::kMaxPagesPerRequest ||
      first_page + pages > entries_[file].pages)
    return Fail("the server has asked for a page that is not in the snapshot");
  return source_.Read(entries_[file].name, first_page * kPageBytes, {slot.bytes.data(), pages * kPageBytes});
}

}  // namespace pgdiode
