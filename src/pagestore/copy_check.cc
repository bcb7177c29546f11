#include "pagestore/copy_check.h"

#include <spdlog/spdlog.h>

#include "pagestore/control_file.h"
#include "pagestore/page_map_file.h"
#include "pagestore/seals.h"

namespace pgdiode {
namespace {

Result<CopyListing> ListingOf(const CopySums& sums) {
  if (!sums.listing) return FailDamaged("the record of what its files should hold is damaged");
  CopyListing listing = *sums.listing;
  for (const std::string& path : HiddenSegments(listing.files)) listing.files.erase(path);
  return listing;
}

// Whether Compare() would pass every slice of a file with those pages, and no replay from `redo` writes it.
bool Matches(const Manifest& manifest, const std::string& path, const KnownTags::Pages& pages, Lsn redo) {
  const auto& [tags, seals] = pages;
  const Expectation* file = manifest.Find(path);
  if (file == nullptr || file->written_at > redo || tags.empty() || file->tags.size() != tags.size())
    return false;
  const FileName name = FileName::Of(path);
  if (tags.size() < kPagesPerSegment && manifest.Find(SegmentOfFork(name.fork, name.segment + 1)) != nullptr)
    return false;
  for (size_t page = 0; page < tags.size(); ++page) {
    if (tags[page] == kUnlearnedTag || ((tags[page] ^ file->tags[page]) & ~kNotAllVisible) != 0) return false;
    if ((page < seals.size() ? seals[page] : PageSeal()) != SealOf(*file, page)) return false;
  }
  return true;
}

}  // namespace

Result<> TrimToListing(const Path& pgdata, const CopySums& sums) {
  return PieceWriter(pgdata).Finish(TRY(ListingOf(sums)));
}

CopyCheck::CopyCheck(Path pgdata, KnownTags known, OnRead on_read)
    : pgdata_(std::move(pgdata)),
      on_read_(std::move(on_read)),
      known_(std::move(known)),
      thread_(StartThread("read-back", [this](const std::stop_token& stop) { Work(stop); })) {}

// TakeIn() reads the other files from the cache, so Prove() checks those just before it.
void CopyCheck::Queue(const std::string& path) {
  if (FileName::Of(path).kind != FileName::kPages) return;
  queue_.With([&](std::deque<std::string>& queue) { queue.push_back(path); });
  queued_.Notify();
}

void CopyCheck::Work(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const uint64_t seen = queued_.count();
    for (const std::string& path : queue_.With([](auto& queue) { return std::exchange(queue, {}); })) {
      if (stop.stop_requested()) return;
      std::ignore = ReadBack(path, stop);  // Prove() reads whatever is missing, and reports any failure.
    }
    queued_.Wait(seen, Now() + 1h, stop);
  }
}

Result<uint32_t> CopyCheck::Read(CopyPiece& piece, const std::stop_token& stop) {
  if (stop.stop_requested()) return Fail("stopping");
  TRY(known_.SpillTo(pgdata_.parent_path()));
  const auto from =
      FileName::Of(piece.path).has_pages() ? SliceReader::From::kDisk : SliceReader::From::kCache;
  const ByteView bytes = TRY(reader_.Read(piece.path, piece.index * kPagesPerPiece, from)).bytes;
  if (bytes.size() != piece.size())
    return FailDamaged(fmt::format("MiB {} of {} has changed on this disk", piece.index, piece.path));
  piece.bytes.assign(bytes.begin(), bytes.end());
  bytes_read_ += bytes.size();
  if (on_read_) on_read_(piece, readings_.at(piece.path).stamp);
  return Crc32c(bytes);
}

Result<> CopyCheck::ReadBack(const std::string& path, const std::stop_token& stop) {
  const FileStamp stamp = TRY(ReadStamp(pgdata_ / path)).value_or(FileStamp{});
  Reading& reading = readings_[path];
  if (reading.stamp == stamp) return {};
  reading = {stamp};
  known_.Forget(path);
  for (CopyPiece piece{path, stamp.bytes}; piece.offset() < piece.file_bytes; ++piece.index) {
    reading.sums.push_back(TRY(Read(piece, stop)));
    known_.Note(piece, {});
  }
  return {};
}

Result<> CopyCheck::Prove(const CopySums& sums, const OnBytes& progress, const std::stop_token& stop) {
  thread_ = {};
  const CopyListing listing = TRY(ListingOf(sums));
  std::vector<CopyPiece> files;
  uint64_t total = 0;
  for (const auto& [path, size] : listing.files) {
    // No map is believed, and TakeIn() may have begun to mend them.
    const FileName::Kind kind = FileName::Of(path).kind;
    if (kind == FileName::kVisibilityMap || kind == FileName::kFreeSpaceMap) continue;
    files.push_back({path, size});
    total += size;
  }
  std::stable_partition(files.begin(), files.end(),
                        [](const auto& file) { return FileName::Of(file.path).has_pages(); });
  const uint64_t read_back = bytes_read_;
  uint64_t done = 0;
  for (CopyPiece& piece : files) {
    const FileStamp stamp = TRY(ReadStamp(pgdata_ / piece.path)).value_or(FileStamp{});
    Reading& reading = readings_.try_emplace(piece.path, Reading{stamp}).first->second;
    if (reading.stamp != stamp) {
      reading = {stamp};
      known_.Forget(piece.path);
    }
    for (; piece.offset() < piece.file_bytes; ++piece.index) {
      progress(done += piece.size(), total);
      const auto is_right = [&](uint32_t found) {
        return sums.pieces.Find(piece.path, piece.index) == found;
      };
      if (known_.Has(piece) && (piece.index >= reading.sums.size() || is_right(reading.sums[piece.index])))
        continue;
      if (!is_right(TRY(Read(piece, stop))))
        return FailDamaged(fmt::format("MiB {} of {} has changed on this disk", piece.index, piece.path));
      known_.Note(piece, {});
    }
    piece.bytes = Bytes();
  }
  spdlog::info("checked the copy's {} MB, of which {} had to be read after its end", total / 1'000'000,
               (bytes_read_ - read_back) / 1'000'000);
  return {};
}

Result<> CopyCheck::StampWhatMatchesManifest() {
  const Manifest manifest = TRY(PageMapFile(RealDisk(), pgdata_).Load());
  const WallTime now = WallNow();
  CheckNotes notes{.settled = TRY(ReadControlFile(pgdata_)).redo,
                   .open_from = manifest.position(),
                   .scrub_began = now,
                   .scrub_ended = now};
  for (const auto& [path, reading] : readings_) {
    if (Matches(manifest, path, TRY(known_.Take(path)), notes.settled)) notes.stamps[path] = reading.stamp;
  }
  TRY(manifest.blocks().Check());
  return notes.Save(RealDisk(), pgdata_);
}

Result<CopyStore> CopyStore::Open(const Path& pgdata, const Path& sums, CopyCheck& check) {
  SumsFile file = TRY(SumsFile::Open(sums));
  file.found().pieces.ForEach([&](const std::string& path, uint32_t index, uint32_t /*crc*/) {
    if (index == 0) check.Queue(path);
  });
  return CopyStore(pgdata, std::move(file), check);
}

Result<> CopyStore::Put(CopyPiece& piece, const std::function<bool(ByteView)>& trusts_hints) {
  const Bytes own = TRY(SettlePiece(piece, pgdata_, trusts_hints));
  piece.Retouch(own);
  unsaved_.Note(piece, own);
  TRY(writer_.Put(piece));
  if (piece.offset() + piece.size() == piece.file_bytes) finished_.push_back(piece.path);
  return {};
}

Result<> CopyStore::Sync() {
  TRY(writer_.Sync());
  for (const std::string& path : std::exchange(finished_, {})) check_.Queue(path);
  return file_.Append(std::exchange(unsaved_, {}));
}

Result<> CopyStore::Finish(const CopyListing& listing) {
  TRY(writer_.Finish(listing));
  unsaved_.listing = listing;
  return Sync();
}

}  // namespace pgdiode
