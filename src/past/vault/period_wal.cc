#include "past/vault/period_wal.h"

namespace pgdiode::vault {
namespace {

template <typename Entry>
const Entry* FirstThat(const std::vector<Entry>& entries, const PeriodWal::Reached& reached) {
  const auto found = std::partition_point(entries.begin(), entries.end(),
                                          [&](const Entry& entry) { return !reached(entry.summary); });
  return found == entries.end() ? nullptr : &*found;
}

PeriodWal::Reached Beyond(Lsn lsn) {
  return [lsn](const WalSummary& summary) { return summary.end > lsn; };
}

Result<WalEntry> ReadCatalogueTotal(const Period& period, uint32_t volume) {
  const SealedReader reader = TRY(SealedReader::Open(period, CatalogueName(volume)));
  const std::optional<WalEntries> total = ParseEntries(TRY(reader.ReadTrailer()));
  if (!total) return reader.Malformed();
  return total->front();
}

// What a catalogue would list, from the files themselves. It passes over damaged ones.
Result<WalEntries> SurveyFiles(const Period& period, uint32_t volume) {
  WalEntries files;
  for (const uint32_t number : TRY(period.WalFiles(volume))) {
    auto file = WalFile::Open(period, number);
    if (!file && IsDamage(file.error())) continue;
    if (const auto opened = TRY(std::move(file))) files.push_back({number, opened->summary()});
  }
  return files;
}

Result<WalEntries> FilesOf(const Period& period, uint32_t volume) {
  if (auto files = ReadCatalogue(period, volume)) return files;
  return SurveyFiles(period, volume);
}

}  // namespace

Result<WalEntries> ReadCatalogue(const Period& period, uint32_t volume) {
  const SealedReader reader = TRY(SealedReader::Open(period, CatalogueName(volume)));
  std::optional<WalEntries> files = ParseEntries(TRY(reader.Read(kFirstBlock)).content);
  if (!files) return reader.Malformed();
  return std::move(*files);
}

Result<std::shared_ptr<PeriodWal>> PeriodWal::Open(const Period& period) {
  std::shared_ptr<PeriodWal> reader(new PeriodWal(period));
  for (const uint32_t volume : TRY(period.Volumes())) TRY(reader->AddVolume(volume, reader->parts_.empty()));
  for (const Part& part : reader->parts_) {
    reader->held_.add(Interval(part.summary.start, part.summary.end));
    if (reader->total_) {
      reader->total_->Extend(part.summary);
    } else {
      reader->total_ = part.summary;
    }
  }
  return reader;
}

// The first volume's oldest files may have expired.
Result<> PeriodWal::AddVolume(uint32_t volume, bool first) {
  if (!first) {
    if (const auto total = ReadCatalogueTotal(period_, volume)) {
      parts_.push_back({*total, true});
      return {};
    }
  }
  const std::vector<uint32_t> present = TRY(period_.WalFiles(volume));
  for (const WalEntry& file : TRY(FilesOf(period_, volume))) {
    if (!present.empty() && file.place >= present.front()) parts_.push_back({file});
  }
  return {};
}

Result<> PeriodWal::CheckUnbroken() {
  for (const uint32_t volume : TRY(period_.Volumes())) {
    if (period_.disk().Exists(period_.PathOf(CatalogueName(volume)))) continue;
    for (const uint32_t number : TRY(period_.WalFiles(volume))) TRY(WalFile::Open(period_, number));
  }
  if (held_.iterative_size() > 1) TRY(FileHolding(held_.begin()->upper()));
  return {};
}

WalSummary PeriodWal::KnownAt(Lsn end) const {
  const Lsn reach = ReachFrom(held_, end - 1);
  WalSummary known;
  for (const Part& part : parts_) {
    if (part.summary.end <= reach) known.Extend(part.summary);
  }
  return known;
}

WallTime PeriodWal::LatestCommitNear(Lsn lsn, uint32_t stretch) const {
  if (const Part* part = FirstThat(parts_, Beyond(lsn - 1))) {
    for (const ClockStretch& clock : part->summary.clocks) {
      if (clock.number == stretch) return clock.latest_commit;
    }
  }
  return WallTime::max();
}

WallTime PeriodWal::LatestTimeNear(WallTime time, uint32_t stretch) const {
  for (const Part& part : parts_) {
    for (const ClockStretch& clock : part.summary.clocks) {
      if (clock.number == stretch && clock.latest() > time) return clock.latest();
    }
  }
  return WallTime::max();
}

// A run is one history, so any of its frames from there on proves it.
Result<bool> PeriodWal::SharesHistory(RunId run, Lsn end) {
  if (!Holds(held_, end - 1)) return false;
  for (const ContextId& context : TRY(period_.Contexts())) {
    if (context.run == run && context.from >= end && Holds(held_, context.from)) return true;
  }
  return TRY(BlockHolding(end - 1)).context.run == run;
}

Result<std::optional<WalEntry>> PeriodWal::FindFile(const Reached& reached) {
  const Part* part = FirstThat(parts_, reached);
  if (part == nullptr) return std::nullopt;
  if (!part->is_volume) return WalEntry{part->place, part->summary};
  const auto files = TRY(catalogues_.Get(part->place, [&] { return FilesOf(period_, part->place); }));
  const WalEntry* file = FirstThat(*files, reached);
  if (file == nullptr) return period_.Damaged(CatalogueName(part->place), "lists files that are missing");
  return *file;
}

Result<PeriodWal::Located> PeriodWal::Locate(uint32_t number, const Reached& reached) {
  const auto file = TRY(files_.Get(number, [&]() -> Result<WalFile> {
    std::optional<WalFile> opened = TRY(WalFile::Open(period_, number));
    if (!opened) return period_.Damaged(WalName(number), "is missing");
    return std::move(*opened);
  }));
  const WalEntry* block = FirstThat(file->blocks, reached);
  if (block == nullptr) return period_.Damaged(WalName(number), "ends too early");
  return Located{number, file, block};
}

Result<std::optional<WalSummary>> PeriodWal::FindBlock(const Reached& reached, Lsn limit) {
  const std::optional<WalEntry> file = TRY(FindFile(reached));
  if (!file || file->summary.start >= limit) return std::nullopt;
  const Located found = TRY(Locate(file->place, reached));
  return found.block->summary.start < limit ? std::optional(found.block->summary) : std::nullopt;
}

Result<uint32_t> PeriodWal::FileHolding(Lsn lsn) {
  const std::optional<WalEntry> file = TRY(FindFile(Beyond(lsn)));
  if (file && file->summary.start <= lsn) return file->place;
  if (file && file->place > 0) return period_.Damaged(WalName(file->place - 1), "is missing or damaged");
  return Fail(Error{fmt::format("{} lacks the WAL at {}", period_.PathOf("wal").string(), FormatLsn(lsn)),
                    "put its files back from a copy of the vault", kVaultDamaged});
}

Result<WalSummary> PeriodWal::BlockHolding(Lsn lsn) {
  const Located found = TRY(Locate(TRY(FileHolding(lsn)), Beyond(lsn)));
  return found.block->summary;
}

Result<std::shared_ptr<const Frame>> PeriodWal::FrameHolding(Lsn lsn) {
  const Located found = TRY(Locate(TRY(FileHolding(lsn)), Beyond(lsn)));
  if (found.block->summary.start > lsn) return period_.Damaged(WalName(found.number), "begins too late");
  const auto block =
      TRY(blocks_.Get({found.number, found.block->place}, [&] { return found.file->Read(*found.block); }));
  const auto frame = std::partition_point(block->frames.begin(), block->frames.end(),
                                          [&](const Frame& each) { return each.header().end <= lsn; });
  return std::shared_ptr<const Frame>(block, &*frame);
}

Result<> PeriodWal::ForEachRecord(Lsn from, Lsn end, const OnRecord& visit, const std::stop_token& stop) {
  const WalLayout layout = TRY(WalContext::LoadAny(period_)).layout;
  RecordScanner scanner(layout, from - from % layout.page_bytes);
  scanner.Gather(SIZE_MAX);
  return Read(scanner.position(), end, [&](ByteView bytes) -> Result<> {
    if (stop.stop_requested()) return Fail("stopping");
    return scanner.Feed(bytes, [&](const WalRecord& record) {
      if (record.start >= from) visit(record, scanner.bytes());
    });
  });
}

Result<> PeriodWal::Scan(CommitScanner& scanner, Lsn end,
                         const std::function<void(const CommitScanner::Record&)>& visit) {
  return Read(scanner.position(), end, [&](ByteView wal) { return scanner.Feed(wal, visit); });
}

Result<> PeriodWal::Read(Lsn from, Lsn end, const std::function<Result<>(ByteView)>& visit) {
  while (from < end) {
    const auto frame = TRY(FrameHolding(from));
    const Bytes wal = TRY(frame->Open()).content;
    const FrameHeader& header = frame->header();
    TRY(visit(ByteView(wal).first(std::min(end, header.end) - header.start).subspan(from - header.start)));
    from = header.end;
  }
  return {};
}

}  // namespace pgdiode::vault
