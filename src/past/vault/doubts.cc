#include "past/vault/doubts.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "pagestore/page_mask.h"
#include "past/vault/data_files.h"

namespace pgdiode::vault {
namespace {

// `page` is its number, its file and perhaps the CRC of the mirror's other form of it, or empty if no one
// page is known to be at fault.
Result<> Mark(const Period& period, const SnapshotId& id, const std::string& page) {
  const Path path = period.PathOf(DoubtName(id));
  TRY(period.disk().MakeDirectories(path.parent_path()));
  TRY(period.disk().ReplaceFile(path, page));
  spdlog::warn("{} may hold a wrong page, so restores no longer use it",
               period.PathOf(SnapshotName(id)).string());
  return {};
}

// A snapshot's page may have other hints than the mirror's.
Bytes WithoutHints(const Bytes& page, const std::string& path, uint64_t number) {
  const uint32_t block = CopyPiece{.path = path}.first_block() + number;
  Bytes masked(kPageBytes);
  return page.size() == kPageBytes && MaskPage(page, block, masked) ? masked : page;
}

class Review {
 public:
  Review(const Period& period, const MirrorPages& mirror) : period_(period), mirror_(mirror), data_(period) {}

  Result<> Run(const SnapshotId& id) {
    const Path mark = period_.PathOf(DoubtName(id));
    const bool marked = period_.disk().Exists(mark);
    if (id.signed_copy || (marked && !mirror_.serving)) return {};
    index_ = TRY(Snapshot::Load(period_, id)).index;
    if (marked && !TRY(IsCleared(TRY(period_.disk().ReadFile(mark))))) return {};
    for (const auto& [path, ranges] : mirror_.withheld) {
      for (const Interval& range : ranges) {
        for (uint64_t page = range.lower(); page < range.upper(); ++page) {
          const std::optional<Bytes> stored = TRY(Stored(path, page));
          if (!stored) continue;
          const Bytes mirrors = TRY(Mirrors(path, page));
          if (stored == mirrors) return Mark(period_, id, fmt::format("{} {}\n", page, path));
          if (mirror_.lacks_images)
            return Mark(period_, id, fmt::format("{} {} {}\n", page, path, Crc32c(mirrors)));
        }
      }
    }
    return marked ? period_.disk().Remove(mark) : Result<>();
  }

 private:
  Result<bool> IsCleared(const std::string& mark) {
    uint32_t page = 0;
    std::string path;
    std::istringstream words(mark);
    words >> page >> path;
    if (mirror_.withheld.contains(path) && Holds(mirror_.withheld.at(path), page)) return false;
    if (uint32_t crc = 0; words >> crc) return Crc32c(TRY(Mirrors(path, page))) == crc;
    const std::optional<Bytes> stored = TRY(Stored(path, page));
    return stored && stored == TRY(Mirrors(path, page));
  }

  Result<Bytes> Mirrors(const std::string& path, uint64_t page) const {
    return WithoutHints(TRY(mirror_.read(path, page)), path, page);
  }

  // Nothing for a page that lies in a signed copy, which is the plant's own.
  Result<std::optional<Bytes>> Stored(const std::string& path, uint64_t page) {
    const auto file = index_.files.find(path);
    if (file == index_.files.end() || (page + 1) * kPageBytes > file->second.stamp.bytes) return std::nullopt;
    const auto list = TRY(data_.Pages(file->second, page / kPagesPerPiece));
    const size_t place = page % kPagesPerPiece;
    if (place >= list->pages.size() || list->pages[place].address.kind != PageAddress::kInGroup)
      return std::nullopt;
    Bytes stored(kPageBytes);
    TRY(data_.Read(path, file->second, page * kPageBytes, stored));
    return WithoutHints(stored, path, page);
  }

  const Period& period_;
  const MirrorPages& mirror_;
  DataReader data_;
  SnapshotIndex index_;
};

}  // namespace

// One snapshot that cannot be read must not leave the others unmarked.
Result<> ReviewDoubts(const Period& period, const MirrorPages& mirror) {
  Review review(period, mirror);
  Result<> outcome;
  for (const SnapshotId& id : TRY(mirror.withheld.empty() ? period.DoubtedSnapshots() : period.Snapshots())) {
    const Result<> reviewed = review.Run(id);
    if (!reviewed && reviewed.error().code != kVaultDamaged) outcome = reviewed;
  }
  return outcome;
}

Result<> DoubtFrom(const Period& period, const SnapshotId& first) {
  for (const SnapshotId& id : TRY(period.Snapshots())) {
    if (id >= first && !id.signed_copy) TRY(Mark(period, id, ""));
  }
  return {};
}

}  // namespace pgdiode::vault
