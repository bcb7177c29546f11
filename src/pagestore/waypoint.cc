#include "pagestore/waypoint.h"

#include <fstream>

#include "pagestore/comparison.h"
#include "pgformat/format.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

// Replay writes an unsettled page again, or else fails before any reader comes in.
bool IsLongEnough(const Manifest& manifest, const std::string& path, const Expectation& file,
                  uint64_t bytes) {
  const size_t end = std::min<size_t>(file.tags.size(), manifest.UnsettledFrom(path).value_or(UINT32_MAX));
  for (size_t index = bytes / kPageBytes; index < end; ++index) {
    if (manifest.IsSettled(file, index) && !file.marked.contains(index) && !file.steps.contains(index) &&
        (file.tags[index] & ~kNotAllVisible) != kZeroTag)
      return false;
  }
  return true;
}

// Replay then finds each page that it found the first time, and has no file to fill with zeros. It removes
// the pages again before any reader comes in.
Result<> RestoreLength(Disk& disk, const Path& pgdata, const EffectReader& names, PriorImage::Place fork,
                       PageLedger& ledger) {
  static constexpr std::array<uint8_t, kPageBytes> kZeros{};
  const uint64_t blocks = fork.block;
  for (uint64_t first = 0; first < blocks; first += kPagesPerSegment) {
    fork.block = first;
    const std::string path = TRY(PathOf(fork, names));
    if (!disk.Exists(pgdata / path)) ledger.Add(path);
    const auto file = TRY(disk.Open(pgdata / path, Disk::Mode::kWrite));
    const uint64_t bytes = std::min<uint64_t>(blocks - first, kPagesPerSegment) * kPageBytes;
    if (TRY(file->Size()) >= bytes) continue;
    TRY(file->Write(bytes - kPageBytes, kZeros));
    // A truncation would miss a segment that a power cut has left behind a short one.
    if (first + kPagesPerSegment < blocks) TRY(file->Sync());
  }
  return {};
}

// The restored pages that wait in the page cache. Left alone, the kernel would write none until they were too
// many, and then fill the disk's queue just as the standby starts.
class WaitingPages {
 public:
  WaitingPages(Disk& disk, uint64_t may_wait) : disk_(disk), may_wait_(may_wait) {}

  // So many more will be added, in the files' order.
  void Expect(uint64_t pages) {
    expected_ = pages;
    excess_ = added_ + pages - std::min(added_ + pages, may_wait_);
    added_ = 0;
  }

  // The disk gets the excess evenly, so that it works from the first page to the last, and in whole stripes,
  // so that its requests are long.
  Result<> Add(PriorImage::Place place, const Path& file) {
    const uint32_t block = std::exchange(place.block, place.block - place.block % kStripePages);
    Stripe& stripe = stripes_[place];
    if (stripe.pages++ == 0) stripe.file = file;
    stripe.runs += std::exchange(stripe.next_block, block + 1) != block;
    ++added_;
    while (started_ * expected_ < excess_ * added_ && stripes_.begin()->first < place) {
      const auto first = stripes_.extract(stripes_.begin());
      TRY(Start(first.key().block % kPagesPerSegment, first.mapped()));
    }
    return {};
  }

 private:
  static constexpr uint32_t kStripePages = 1024;
  static constexpr uint32_t kMostRuns = 100;  // A disk takes as long for these as for a whole stripe.
  struct Stripe {
    Path file;
    uint32_t pages = 0, runs = 0, next_block = 0;
  };

  Result<> Start(uint64_t first_page, const Stripe& stripe) {
    const auto file = TRY(disk_.Open(stripe.file, Disk::Mode::kWrite));
    const uint64_t offset = first_page * kPageBytes;
    const uint64_t bytes = std::min<uint64_t>(kStripePages * kPageBytes, TRY(file->Size()) - offset);
    if (stripe.runs > kMostRuns) {
      // The pages in between get the bytes that they have, so a torn write cannot change them.
      whole_.resize(bytes);
      TRY(file->Read(offset, whole_));
      TRY(file->Write(offset, whole_));
    }
    file->StartWriting(offset, bytes);
    started_ += stripe.pages;
    return {};
  }

  Disk& disk_;
  const uint64_t may_wait_;
  uint64_t expected_ = 0, excess_ = 0, added_ = 0, started_ = 0;
  std::map<PriorImage::Place, Stripe> stripes_;  // By the first block.
  Bytes whole_;
};

}  // namespace

Result<std::string> PathOf(const PriorImage::Place& place, const EffectReader& names) {
  constexpr std::array<std::string_view, 4> kForks = {"", "_fsm", "_vm", "_init"};
  if (place.fork >= kForks.size()) return Fail("the standby has named a page of an unknown fork");
  return SegmentOfFork(fmt::format("{}/{}{}", names.DatabasePath(place.tablespace, place.database),
                                   place.number, kForks[place.fork]),
                       place.block / kPagesPerSegment);
}

uint64_t PagesThatMayWait() {
  std::ifstream vmstat("/proc/vmstat");
  std::map<std::string, uint64_t> counts;
  for (std::string name; vmstat >> name;) vmstat >> counts[name];
  const uint64_t threshold = counts["nr_dirty_background_threshold"] * sysconf(_SC_PAGESIZE);
  return std::max<uint64_t>(threshold / 4 * 3, 1 << 30) / kPageBytes;
}

std::optional<WaypointHeader> ParseWaypoint(ByteView bytes) {
  if (bytes.size() < sizeof(WaypointHeader)) return std::nullopt;
  const auto header = LoadNative<WaypointHeader>(bytes, 0);
  if (header.crc != Crc32c(bytes.subspan(sizeof header.crc)) || header.version != WaypointHeader::kVersion)
    return std::nullopt;
  return header;
}

std::optional<Waypoint> Waypoint::Read(Disk& disk, const Path& pgdata) {
  const auto header = ParseWaypoint(AsBytes(disk.ReadFile(pgdata / kWaypointPath).value_or("")));
  if (!header) return std::nullopt;
  ImageJournals journals = ImageJournals::Scan(disk, pgdata, header->position);
  // Rot must not pass for a tail that was never synced.
  if (journals.logged_to() < header->logged_to) return std::nullopt;
  return Waypoint{*header, std::move(journals)};
}

Result<> Waypoint::Remove(Disk& disk, const Path& pgdata) {
  if (!disk.Exists(pgdata / "pg_wal")) return {};
  TRY(disk.Remove(pgdata / kWaypointPath));
  // Even if it was not there, since whoever removed it may not have lived to sync that.
  TRY(disk.SyncDirectory(pgdata / "pg_wal"));
  return RemoveImageJournals(disk, pgdata);
}

Result<size_t> Waypoint::RestorePages(Disk& disk, const Path& pgdata, const EffectReader& names, Lsn until,
                                      PageLedger& ledger, uint64_t may_wait) const {
  constexpr size_t kMostOpenFiles = 100;
  for (const PriorImage::Place& fork : journals.RemovedForks(until))
    TRY(RestoreLength(disk, pgdata, names, fork, ledger));
  struct Target {
    Path path;
    std::shared_ptr<File> file;
    uint64_t pages = 0;
    PageLedger::File in_ledger;
  };
  std::map<PriorImage::Place, Target> targets;  // By the segment's first block.
  WaitingPages waiting(disk, may_wait);
  size_t restored = 0;
  const auto restore = [&](PriorImage& image) -> Result<> {
    PriorImage::Place first = image.place;
    const uint32_t index = first.block % kPagesPerSegment;
    first.block -= index;
    if (targets.size() > kMostOpenFiles) targets.clear();
    const auto [found, added] = targets.try_emplace(first);
    Target& target = found->second;
    if (added) {
      const std::string path = TRY(PathOf(first, names));
      if (!disk.Exists(pgdata / path)) return {};
      target.path = pgdata / path;
      target.file = TRY(disk.Open(target.path, Disk::Mode::kWrite));
      target.pages = TRY(target.file->Size()) / kPageBytes;
      target.in_ledger = ledger.Find(path);
    }
    // An earlier record gives the file that length again, or the file is damaged and its check will fail.
    if (index >= target.pages) return {};
    const MutableBytes page(reinterpret_cast<uint8_t*>(image.page.data()), kPageBytes);
    if (StateOfPage(page, image.place.block) != PageState::kZero) SetChecksum(page, image.place.block);
    if (!ledger.BeginWrite(target.in_ledger, index)) return Fail("there is no room for a page's mark");
    TRY(target.file->Write(uint64_t{index} * kPageBytes, page));
    ledger.EndWrite(target.in_ledger, index, image.page.data());
    ++restored;
    return waiting.Add(image.place, target.path);
  };
  TRY(journals.ForEachImage(until, restore, [&](size_t pages) { waiting.Expect(pages); }));
  return restored;
}

std::string WhyNoWaypoint(const WaypointBoard& board, Lsn redo, Lsn replayed) {
  using Obstacle = WaypointBoard::Obstacle;
  constexpr Lsn kMostMissed = 4;
  const bool keeps_images = board.state.load().phase == WaypointBoard::State::kLogging;
  const Lsn start = std::max<Lsn>(redo, keeps_images ? board.needed_from.load() : 0);
  if (board.distance == 0 || replayed < start + kMostMissed * board.distance) return "";
  if (board.obstacle == Obstacle::kNoCheckpoint) {
    return "the plant has made no checkpoint since it was promoted, or changed a setting or its databases. "
           "Hint: "
           "CHECKPOINT on the plant ends this";
  }
  if (board.obstacle == Obstacle::kTransactions)
    return "the plant has millions of subtransactions open, or one very old transaction. Hint: end those "
           "there";
  if (board.lacks_images) {
    return "it cannot save the images of the pages that replay changes. Hint: check its disk's room and "
           "speed, or "
           "raise postgres.shared_buffers_mb";
  }
  return "";
}

void CheckLengths(const Manifest& manifest, Lsn since, const FileStamps& listed, FileStamps& to_check) {
  std::erase_if(to_check, [&](const auto& file) {
    return FileName::Of(file.first).kind == FileName::kPages && manifest.UnsettledFrom(file.first) == 0U;
  });
  for (const std::string& path : manifest.Paths()) {
    const Expectation& file = *manifest.Find(path);
    if (file.written_at <= since) continue;
    const auto found = listed.find(path);
    const FileStamp stamp = found != listed.end() ? found->second : kAbsentFile;
    const FileName name = FileName::Of(path);
    if (name.kind != FileName::kPages || (stamp == kAbsentFile && !manifest.IsBusy(path)) ||
        (!IsUnlogged(manifest, name) && !IsLongEnough(manifest, path, file, stamp.bytes))) {
      to_check[path] = stamp;
    } else {
      to_check.erase(path);
    }
  }
}

}  // namespace pgdiode
