#include "past/vault/wal_writer.h"

#include "past/vault/period_wal.h"

namespace pgdiode::vault {
namespace {

// Finding a time unpacks one block, however well its WAL has packed.
constexpr Lsn kMaxBlockWal = 16 << 20;
// The time of a plant that has long been idle is written less often.
constexpr Duration kLongIdle = 5min, kIdleStep = 10s;

// A catalogue only saves reading, so a volume with a missing or damaged file goes without.
Result<> CatalogueVolume(const Period& period, uint32_t volume) {
  WalEntries files;
  for (const uint32_t number : TRY(period.WalFiles(volume))) {
    const auto file = WalFile::Open(period, number).value_or(std::nullopt);
    if (!file || (!files.empty() && file->summary().start != files.back().summary.end)) return {};
    files.push_back({number, file->summary()});
  }
  return files.empty() ? Result<>() : WriteCatalogue(period, volume, files);
}

Result<> MoveReceiptTo(const Period& period, uint32_t number) {
  TRY(period.WriteReceipt(WalReceiptName(number)));
  for (const uint32_t other : TRY(period.WalReceipts())) {
    if (other != number) TRY(period.disk().Remove(period.PathOf(WalReceiptName(other))));
  }
  return {};
}

// Copies the sound blocks of an unfinished file into a finished one. Going on in place would reuse nonces,
// and would trust bytes that a failed sync has left only in the kernel's cache. False if there are none.
Result<bool> Salvage(const Period& period, uint32_t number) {
  constexpr const char* kSalvaged = ".salvage.part";
  const std::optional<WalFile> old = TRY(WalFile::Open(period, number));
  if (old && !old->finished) {
    SealedWriter file = TRY(SealedWriter::Create(period, WalName(number), kSalvaged));
    WalEntries blocks = old->blocks;
    for (WalEntry& block : blocks) block.place = TRY(file.Add(TRY(old->reader.Read(block.place)).content));
    TRY(file.Finish(EncodeEntries(blocks)));
  }
  const Path directory = period.PathOf(WalName(number)).parent_path();
  TRY(period.disk().SyncDirectory(directory));  // A process that was killed may have renamed the file.
  TRY(period.disk().Remove(period.PathOf(WalName(number) + kUnfinished)));
  TRY(period.disk().SyncDirectory(directory));
  if (old) TRY(MoveReceiptTo(period, number));
  return old.has_value();
}

// The number of the next file to write.
Result<uint32_t> SalvageLastFile(const Period& period) {
  std::vector<uint32_t> volumes = TRY(period.Volumes());
  for (; !volumes.empty(); volumes.pop_back()) {
    const std::vector<uint32_t> files = TRY(period.WalFiles(volumes.back()));
    if (!files.empty()) return files.back() + (TRY(Salvage(period, files.back())) ? 1 : 0);
  }
  return 0;
}

}  // namespace

Result<> WriteCatalogue(const Period& period, uint32_t volume, const WalEntries& files) {
  SealedWriter catalogue = TRY(SealedWriter::Create(period, CatalogueName(volume)));
  TRY(catalogue.Add(EncodeEntries(files)));
  return catalogue.Finish(EncodeEntries({{volume, Total(files)}}));
}

WalWriter::WalWriter(Period period, WalContext context, Lsn start, const Limits& limits)
    : period_(std::move(period)),
      limits_(limits),
      context_(std::move(context)),
      scanner_(context_.layout, start),
      last_commit_end_(start) {
  BeginBlockAfter({.end = start, .record_end = start, .clocks = {{.from = start}}});
}

Result<std::unique_ptr<WalWriter>> WalWriter::Resume(const Period& period, const Limits& limits) {
  auto writer = Reopen(period, limits);
  if (!writer && writer.error().code == kVaultDamaged) return nullptr;
  return writer;
}

Result<std::unique_ptr<WalWriter>> WalWriter::Reopen(const Period& period, const Limits& limits) {
  const uint32_t next_file = TRY(SalvageLastFile(period));
  const auto wal = TRY(PeriodWal::Open(period));
  // A file that could not be read for a moment must not be taken for the end of the WAL.
  if (next_file > 0 && period.disk().Exists(period.PathOf(WalName(next_file - 1)))) {
    const std::optional<WalFile> last = TRY(WalFile::Open(period, next_file - 1));
    if (last && (!wal->total() || wal->total()->end != last->summary().end))
      return Fail(Error{"cannot read " + period.PathOf(WalName(next_file - 1)).string(), "check the disk",
                        kVaultUnreadable});
  }
  if (!wal->total()) return nullptr;
  const WalSummary& total = *wal->total();

  // A context is written before its first frame, which may have been lost.
  std::vector<ContextId> contexts = TRY(period.Contexts());
  for (; !contexts.empty() && contexts.back().from >= total.end; contexts.pop_back())
    TRY(period.disk().Remove(period.PathOf(ContextName(contexts.back()))));
  const WalContext context = TRY(WalContext::Load(period, total.context));
  TRY(period.disk().SyncDirectory(period.PathOf(ContextName(total.context)).parent_path()));
  // A snapshot is written after its WAL. Without that WAL, another history could grow up to it.
  const std::vector<SnapshotId> snapshots = TRY(period.SnapshotsAndPatches());
  if (!snapshots.empty() && snapshots.back().consistent_at > total.end) return nullptr;

  auto writer = std::make_unique<WalWriter>(period, context, total.record_end, limits);
  TRY(wal->Scan(writer->scanner_, total.end, [](const CommitScanner::Record&) {}));
  writer->context_id_ = total.context;
  writer->file_number_ = next_file;
  writer->last_frame_age_ = total.age;
  writer->BeginBlockAfter(total);
  return writer;
}

void WalWriter::BeginBlockAfter(const WalSummary& last) {
  const ClockStretch& clock = last.clocks.back();
  block_ = {{last.end, last.end, last.record_end, last.record_end, clock.latest_commit, {}, 0, {}, {clock}}};
  block_bytes_ = 0;
  block_changed_ = false;
}

Result<> WalWriter::UpdateContext(const Frame& frame, const FrameNotes& notes, const KeeperTime& now) {
  const FrameHeader& header = frame.header();
  const ContextId id{end(), header.place.segment.run, frame.key()};
  bool changed =
      std::exchange(context_lost_, false) || id.run != context_id_.run || id.key != context_id_.key;
  const auto update = [&](auto& field, const auto& value) {
    changed |= std::exchange(field, value) != value;
  };
  update(context_.timeline, header.timeline);
  if (!notes.history.empty()) update(context_.histories[header.timeline], notes.history);
  if (!notes.inventory.empty()) update(context_.inventory, notes.inventory);
  if (!changed) return {};
  // The last beacon of a run must not pass for one of the next.
  block_changed_ |= context_id_.run != 0 && id.run != context_id_.run;
  TRY(Sync(now));
  context_id_ = id;
  return TRY(SealedWriter::Create(period_, ContextName(id))).Finish(context_.Encode());
}

Result<> WalWriter::Add(const Frame& frame, const KeeperTime& now) {
  const FrameHeader& header = frame.header();
  CHECK(header.kind == FrameKind::kLog && header.start <= end() && header.end > end());
  const Frame::Opened opened = TRY(frame.Open());
  TRY(UpdateContext(frame, opened.notes, now));
  WalSummary& summary = block_.summary;
  bool lacks_images = false;
  const auto note = [&](const CommitScanner::Record& record) {
    lacks_images |= record.lacks_images;
    if (!record.committed) return;
    summary.Note(AfterCommit(summary.clocks.back(), record.after, *record.committed, now.wall));
    last_commit_end_ = record.end;
  };
  TRY(scanner_.Feed(ByteView(opened.content).subspan(end() - header.start), note));
  if (lacks_images) TRY(period_.WriteReceipt(kNoImagesReceipt));
  summary.end = header.end;
  summary.record_end = scanner_.record_end();
  block_.frames.push_back(frame);
  block_bytes_ += frame.bytes().size();
  block_changed_ = true;
  last_frame_age_ = now.age;
  // Each WAL segment begins a block, so a search never needs a segment that has expired.
  const bool full = block_bytes_ >= limits_.block_bytes || summary.end - summary.start >= kMaxBlockWal ||
                    summary.end % context_.layout.segment_bytes == 0;
  return full ? WriteBlock(now) : Result<>();
}

void WalWriter::NoteQuiet(Lsn committed, WallTime time, const KeeperTime& now) {
  if (committed > end()) return;
  const ClockStretch& last = block_.summary.clocks.back();
  const ClockStretch next = AfterQuiet(last, record_end(), time, now.wall);
  // This adds no moment, so it waits for the next block.
  if (next.number == last.number && next.latest() <= last.latest()) return block_.summary.Note(next);
  if (committed < last_commit_end_) return;
  const Duration step = now.age - last_frame_age_ > kLongIdle ? kIdleStep : 0s;
  if (next.number == last.number && next.latest() <= last.latest() + step) return;
  block_.summary.Note(next);
  block_changed_ = true;
}

Result<> WalWriter::WriteBlock(const KeeperTime& now) {
  if (!block_changed_) return {};
  if (!file_) {
    if (const uint32_t volume = file_number_ / kFilesPerVolume;
        volume > 0 && file_number_ % kFilesPerVolume == 0 &&
        !period_.disk().Exists(period_.PathOf(CatalogueName(volume - 1)))) {
      TRY(CatalogueVolume(period_, volume - 1));
    }
    file_ = TRY(SealedWriter::Create(period_, WalName(file_number_)));
  }
  block_.summary.age = now.age;
  block_.summary.context = context_id_;
  file_blocks_.push_back({TRY(file_->Add(block_.Encode())), block_.summary});
  file_changed_ = true;
  BeginBlockAfter(file_blocks_.back().summary);
  return file_->size() >= limits_.file_bytes ? FinishFile() : Result<>();
}

Result<> WalWriter::FinishFile() {
  if (!file_) return {};
  TRY(file_->Finish(EncodeEntries(std::exchange(file_blocks_, {}))));
  file_.reset();
  ++file_number_;
  context_lost_ = !WalContext::Load(period_, context_id_);
  return MoveReceiptTo(period_, file_number_ - 1);
}

Result<> WalWriter::Sync(const KeeperTime& now) {
  TRY(WriteBlock(now));
  if (!file_) return {};
  if (now.age - file_blocks_.front().summary.age >= limits_.file_age) return FinishFile();
  return std::exchange(file_changed_, false) ? file_->Sync() : Result<>();
}

Result<> WalWriter::Close(const KeeperTime& now) {
  TRY(WriteBlock(now));
  return FinishFile();
}

}  // namespace pgdiode::vault
