#include "standby/storage/write_back.h"

#include <fcntl.h>

#include <fstream>

#include "base/disk_watch.h"
#include "base/fd.h"
#include "pagestore/stamps.h"

namespace pgdiode {
namespace {

// Neighbouring pages that are written meanwhile go in one request.
constexpr Duration kRest = 2s;
constexpr Duration kLongestRest = 30s;  // For files that are written other than page by page.
// A standby with much to write cuts its rest short if the kernel may soon flush. A quiet one never looks.
constexpr Duration kShortestRest = 100ms;
constexpr Duration kBusyPass = 100ms;
constexpr Duration kStaysBusy = 1min;
constexpr int kRestPerListing = 20;     // For a database of 100,000 files.
constexpr Duration kCleanPiece = 50us;  // A piece that takes less had nothing to write.

// Cut short if the kernel may soon flush.
void GiveWay(Duration pause, const std::stop_token& stop) {
  const Instant until = Now() + pause;
  while (Now() < until && !KernelMaySoonFlush(std::ifstream("/proc/vmstat")) &&
         Sleep(std::min(kShortestRest, until - Now()), stop)) {
  }
}

}  // namespace

// A restartpoint's scattered pages would use up a disk's requests, and every mirror's syncs would wait.
Duration PauseAfterPiece(uint64_t writes_before, uint64_t writes_after) {
  constexpr Duration kForEachWrite = 2ms;
  constexpr uint64_t kMostWrites = 250;  // The count is of the whole device, which others may keep busy.
  const uint64_t writes = writes_after > writes_before ? writes_after - writes_before : 0;
  return kForEachWrite * static_cast<int>(std::min(writes, kMostWrites));
}

bool KernelMaySoonFlush(std::istream&& vmstat) {
  constexpr uint64_t kMargin = 16;  // A vacuum dirties hundreds of MB in a second.
  std::map<std::string, uint64_t> pages;
  for (std::string name; vmstat >> name;) vmstat >> pages[name];
  return pages["nr_dirty"] * kMargin > pages["nr_dirty_background_threshold"];
}

WriteBack::WriteBack(Path pgdata, const std::atomic<uint64_t>& page_writes)
    : pgdata_(std::move(pgdata)),
      page_writes_(page_writes),
      thread_(StartThread("standby-write", [this](const std::stop_token& stop) { Run(stop); })) {}

void WriteBack::Run(const std::stop_token& stop) {
  std::optional<FileStamps> before;
  Instant rested;
  Instant busy_until;
  uint64_t writes = 0;
  for (Duration rest{}; Sleep(std::exchange(rest, kShortestRest), stop);) {
    if (Now() < rested && !KernelMaySoonFlush(std::ifstream("/proc/vmstat"))) continue;
    const Instant began = Now();
    const uint64_t writes_before = std::exchange(writes, page_writes_.load());
    if (before && writes == writes_before && began >= busy_until && began < rested + kLongestRest) {
      rest = kRest;
      continue;
    }
    Result<FileStamps> files = ReadStamps(pgdata_);  // The checks of the files report a failure.
    const Duration for_listing = (Now() - began) * kRestPerListing;
    rest = std::max(kRest, for_listing);
    if (!files) continue;
    const Instant listed = Now();
    for (const auto& [path, stamp] : *files) {
      if (!before) break;
      const auto known = before->find(path);
      if (known == before->end() || known->second != stamp) WriteFile(pgdata_ / path, stamp.bytes, stop);
    }
    before = std::move(*files);
    rested = Now() + kRest;
    if (Now() - listed >= kBusyPass) busy_until = Now() + kStaysBusy;
    if (Now() < busy_until) rest = std::max(kShortestRest, for_listing);
  }
}

void WriteBack::WriteFile(const Path& path, uint64_t bytes, const std::stop_token& stop) {
  constexpr unsigned kWriteAndWait =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  uint64_t writes = CompletedWrites(path);
  for (uint64_t at = 0; file && at < bytes && !stop.stop_requested(); at += kPieceBytes) {
    const Instant began = Now();
    ++begun_;
    const bool failed = sync_file_range(file.get(), static_cast<off_t>(at), kPieceBytes, kWriteAndWait) != 0;
    // Some sandboxes lack the call.
    if (failed && errno != ENOSYS && errno != EPERM)
      outcome_.Set(FailErrno("cannot write " + path.string(), "free some space on that disk, or repair it"));
    ended_.Notify();
    if (failed) return;
    if (Now() - began < kCleanPiece) continue;
    GiveWay(PauseAfterPiece(writes, CompletedWrites(path)), stop);
    writes = CompletedWrites(path);
  }
}

Result<> WriteBack::AwaitPieces(uint64_t count, const std::stop_token& stop) const {
  for (uint64_t ended = 0; (ended = ended_.count()) < count; ended_.Wait(ended, Now() + 1h, stop)) {
    if (stop.stop_requested()) return Fail("stopping");
  }
  return outcome_.Get();
}

}  // namespace pgdiode
