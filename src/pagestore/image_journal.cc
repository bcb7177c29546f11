#include "pagestore/image_journal.h"

#include <fmt/format.h>

#include <charconv>

#include "pgformat/native.h"

namespace pgdiode {
namespace {

constexpr std::string_view kPrefix = "pgdiode.images.";
constexpr int kPackingLevel = 1;
// The page map's undo log reaches back to the last sync.
constexpr Lsn kMostUnsyncedWal = 8 << 20;
// A start would take longer over these than over the plant's own images.
constexpr uint64_t kMostJournalBytes = uint64_t{2} << 30;

// A batch whose images have a frame each begins with a skippable frame: this head, and an entry for each.
struct IndexHead {
  uint32_t magic = ZSTD_MAGIC_SKIPPABLE_START;
  uint32_t bytes = 0;
};
struct IndexEntry {
  uint64_t journal, record;
  Lsn page_lsn;
  PriorImage::Place place;
  uint32_t packed_bytes;

  static IndexEntry Of(const PriorImage& image, uint32_t packed_bytes = 0) {
    return {image.journal, image.record, page_layout::LsnOf(image.page.data()), image.place, packed_bytes};
  }
};

constexpr size_t kMostPackedBytes =
    sizeof(IndexHead) +
    WaypointBoard::kBatchImages * (sizeof(IndexEntry) + ZSTD_COMPRESSBOUND(sizeof(PriorImage)));

// In the machine's byte order. Frames of zstd follow, which together hold an array of PriorImage.
struct BatchHead {
  uint32_t crc;  // CRC-32C of the batch's later bytes.
  uint32_t packed_bytes;
  Lsn journal;      // These two tell a batch that is out of place.
  uint64_t offset;  // In the file.
  Lsn logged_to;    // With this batch, the journal has the images of all records up to here.
};

Path JournalPath(const Path& pgdata, Lsn begin) {
  return pgdata / "pg_wal" / fmt::format("{}{:016X}", kPrefix, begin);
}

// In order.
Result<std::vector<Lsn>> ListJournals(Disk& disk, const Path& pgdata) {
  std::vector<Lsn> begins;
  if (!disk.Exists(pgdata / "pg_wal")) return begins;
  for (const std::string& name : TRY(disk.List(pgdata / "pg_wal"))) {
    if (name.starts_with(kPrefix))
      std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), begins.emplace_back(), 16);
  }
  return begins;
}

// Nothing unless a sound batch is at that offset.
std::optional<BatchHead> ReadBatch(File& file, Lsn journal, uint64_t offset, Bytes& batch) {
  batch.resize(sizeof(BatchHead));
  if (!file.Read(offset, batch)) return std::nullopt;
  const auto head = LoadNative<BatchHead>(batch, 0);
  if (head.journal != journal || head.offset != offset || head.packed_bytes > kMostPackedBytes)
    return std::nullopt;
  batch.resize(sizeof head + head.packed_bytes);
  if (!file.Read(offset, batch) || head.crc != Crc32c(ByteView(batch).subspan(sizeof head.crc)))
    return std::nullopt;
  return head;
}

Result<size_t> Pack(ZSTD_CCtx* packer, std::span<const PriorImage> images, MutableBytes out) {
  const size_t packed =
      ZSTD_compressCCtx(packer, out.data(), out.size(), images.data(), images.size_bytes(), kPackingLevel);
  if (ZSTD_isError(packed)) return Fail(fmt::format("cannot pack pages: {}", ZSTD_getErrorName(packed)));
  return packed;
}

Result<size_t> PackSingly(ZSTD_CCtx* packer, std::span<const PriorImage> images, MutableBytes out) {
  const IndexHead head{.bytes = static_cast<uint32_t>(images.size() * sizeof(IndexEntry))};
  StoreNative(out, 0, head);
  size_t end = sizeof head + head.bytes;
  for (size_t i = 0; i < images.size(); ++i) {
    const size_t packed = TRY(Pack(packer, images.subspan(i, 1), out.subspan(end)));
    StoreNative(out, sizeof head + i * sizeof(IndexEntry), IndexEntry::Of(images[i], packed));
    end += packed;
  }
  return end;
}

// Empty if the batch has no index.
ByteView IndexOf(ByteView packed) {
  if (packed.size() < sizeof(IndexHead)) return {};
  const auto head = LoadNative<IndexHead>(packed, 0);
  const bool sound = head.magic == IndexHead().magic && head.bytes % sizeof(IndexEntry) == 0 &&
                     head.bytes <= packed.size() - sizeof head;
  return sound ? packed.subspan(sizeof head, head.bytes) : ByteView();
}

}  // namespace

Result<> RemoveImageJournals(Disk& disk, const Path& pgdata, Lsn from, Lsn until) {
  for (const Lsn begin : TRY(ListJournals(disk, pgdata))) {
    if (begin >= from && begin < until) TRY(disk.Remove(JournalPath(pgdata, begin)));
  }
  return {};
}

Result<> ImageJournalWriter::Drain(bool sync) {
  using State = WaypointBoard::State;
  // In this order, so that nothing of a later epoch is dropped.
  const uint64_t head = board_.head;
  const uint32_t late_head = board_.late_head;
  const Lsn journal = board_.journal;
  const State state = board_.state;
  Result<> written = state.phase == State::kLogging ? Write(sync) : Result<>();
  if (!written) board_.Break(board_.state);
  if (!written || state.phase != State::kLogging) {
    board_.tail = std::max<uint64_t>(board_.tail, head);
    if (static_cast<int32_t>(late_head - board_.late_tail) > 0) board_.late_tail = late_head;
    file_.reset();
  }
  const Lsn needed_from = state.phase == State::kOff ? journal + 1 : board_.needed_from.load();
  if (needed_from > kept_from_ && RemoveImageJournals(disk_, pgdata_, 0, needed_from))
    kept_from_ = needed_from;
  return written;
}

Result<> ImageJournalWriter::Write(bool sync) {
  // In this order. All images of the records before a journal are in the ring once it is named.
  const uint32_t late_head = board_.late_head;
  const Lsn logged = board_.logged_to;
  const Lsn journal = board_.journal;
  const uint64_t head = board_.head;
  const Lsn until = std::max(logged, journal);
  sync |= until >= board_.durable_to + kMostUnsyncedWal;
  // Even if it gets no image, since it leads from the earlier journals to the next.
  if (journal_ == 0 && board_.continued_at != 0) TRY(SwitchTo(board_.continued_at));
  for (uint64_t tail = board_.tail; tail < head; board_.tail = tail) {
    if (!sync && late_head == board_.late_tail && head - tail < WaypointBoard::kBatchImages) break;
    const size_t slot = board_.SlotOf(tail);
    const std::span waiting =
        std::span(board_.ring)
            .subspan(slot,
                     std::min<uint64_t>({head - tail, WaypointBoard::kBatchImages, board_.capacity - slot}));
    // Lengths get a batch to themselves, so that a start finds them without unpacking the images.
    const auto end = std::ranges::find_if(waiting, [&](const PriorImage& image) {
      return image.journal != waiting.front().journal || image.record > until ||
             (&image != &waiting.front() && (image.has_lengths() || waiting.front().has_lengths()));
    });
    if (end == waiting.begin()) break;
    TRY(SwitchTo(waiting.front().journal));
    TRY(Append({waiting.begin(), end}));
    tail += end - waiting.begin();
  }
  for (uint32_t tail = board_.late_tail; tail != late_head; board_.late_tail = tail) {
    const size_t slot = tail % board_.late_ring.size();
    const auto count =
        std::min<size_t>({late_head - tail, WaypointBoard::kBatchImages, board_.late_ring.size() - slot});
    TRY(SwitchTo(journal));
    TRY(Append(std::span(board_.late_ring).subspan(slot, count)));
    tail += count;
  }
  if (!sync) return {};
  TRY(SwitchTo(journal));
  logged_to_ = until;
  TRY(Append({}));
  TRY(file_->Sync());
  board_.durable_to = until;
  board_.synced = board_.tail.load();
  return {};
}

Result<> ImageJournalWriter::SwitchTo(Lsn journal) {
  if (file_ && journal == journal_) return {};
  logged_to_ = journal;
  if (file_) {
    TRY(Append({}));
    TRY(file_->Sync());
  }
  journal_ = journal, size_ = 0;
  last_unpacked_size_ = std::exchange(unpacked_size_, 0);
  file_ = TRY(disk_.Open(JournalPath(pgdata_, journal), Disk::Mode::kWrite));
  return disk_.SyncDirectory(pgdata_ / "pg_wal");
}

Result<> ImageJournalWriter::Append(std::span<const PriorImage> images) {
  if (size_ > kMostJournalBytes) return Fail("the images of changed pages take over 2 GB");
  if (room_() < kMostPackedBytes) return Fail("the disk is nearly full");
  batch_.resize(sizeof(BatchHead) + kMostPackedBytes);
  // Frames of their own take more room and time. They pay only where a start has too many pages to put back
  // in any order. After one such journal, the next is likely to be another.
  unpacked_size_ += images.size_bytes();
  const bool singly = std::max(unpacked_size_, last_unpacked_size_) > board_.distance && !images.empty() &&
                      !images.front().has_lengths();
  const size_t packed = TRY(
      (singly ? PackSingly : Pack)(packer_.get(), images, MutableBytes(batch_).subspan(sizeof(BatchHead))));
  const MutableBytes batch = MutableBytes(batch_).first(sizeof(BatchHead) + packed);
  StoreNative(batch, 0, BatchHead{0, static_cast<uint32_t>(packed), journal_, size_, logged_to_});
  StoreNative(batch, 0, Crc32c(batch.subspan(sizeof(BatchHead::crc))));
  TRY(file_->Write(size_, batch));
  size_ += batch.size();
  board_.packed_bytes += batch.size();
  return {};
}

ImageJournals ImageJournals::Scan(Disk& disk, const Path& pgdata, Lsn waypoint) {
  ImageJournals found(disk, pgdata, waypoint);
  Bytes batch;
  for (const Lsn begin : ListJournals(disk, pgdata).value_or(std::vector<Lsn>())) {
    if (begin < waypoint || begin > found.logged_to_) continue;
    const Result<std::shared_ptr<File>> file = disk.Open(JournalPath(pgdata, begin), Disk::Mode::kRead);
    if (!file) continue;
    Journal& journal = found.journals_.emplace_back(Journal{begin, *file});
    while (const std::optional<BatchHead> head = ReadBatch(**file, begin, journal.sound_bytes, batch)) {
      journal.sound_bytes += batch.size();
      const uint64_t unpacked = ZSTD_getFrameContentSize(batch.data() + sizeof *head, head->packed_bytes);
      if (unpacked == sizeof(PriorImage)) found.NoteLengths(ByteView(batch).subspan(sizeof *head));
      found.logged_to_ = std::max(found.logged_to_, head->logged_to);
    }
  }
  return found;
}

void ImageJournals::NoteLengths(ByteView packed) {
  PriorImage image;
  if (ZSTD_decompress(&image, sizeof image, packed.data(), packed.size()) != sizeof image ||
      !image.has_lengths())
    return;
  for (const PriorImage::Place& fork :
       LoadNative<PriorImage::Lengths>(AsBytes({image.page.data(), kPageBytes}), 0)) {
    if (fork.block > 0) removed_forks_.emplace(image.record, fork);
  }
}

std::vector<PriorImage::Place> ImageJournals::RemovedForks(Lsn until) const {
  std::vector<PriorImage::Place> forks;
  for (const auto& [record, fork] : removed_forks_) {
    if (record <= until) forks.push_back(fork);
  }
  return forks;
}

Result<> ImageJournals::ForEachImage(Lsn until, const std::function<Result<>(PriorImage&)>& use,
                                     const std::function<void(size_t)>& before_sorted) const {
  struct Frame {
    const Journal* journal = nullptr;  // Null for an image that has been used.
    uint64_t offset = 0;
    uint32_t bytes = 0, crc = 0;
  };
  std::map<PriorImage::Place, Frame> found;
  size_t frames = 0;
  const auto add = [&](const IndexEntry& image, const Frame& frame) {
    // A later journal has pages as of its own beginning, and late images serve only their own waypoint.
    const bool fits =
        image.record == 0 ? image.journal == waypoint_ : image.record <= until && image.page_lsn <= waypoint_;
    return fits && image.place != PriorImage::Place{} && found.emplace(image.place, frame).second;
  };
  const auto unreadable = [&](const Journal& journal) {
    return Fail(JournalPath(pgdata_, journal.begin).string() + " cannot be read");
  };
  const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> unpacker(ZSTD_createDCtx(), ZSTD_freeDCtx);
  std::vector<PriorImage> images(WaypointBoard::kBatchImages);
  const auto unpack = [&](ByteView packed) {
    return ZSTD_decompressDCtx(unpacker.get(), images.data(), std::span(images).size_bytes(), packed.data(),
                               packed.size());
  };
  Bytes batch;
  for (const Journal& journal : journals_) {
    for (uint64_t offset = 0; offset < journal.sound_bytes; offset += batch.size()) {
      if (!ReadBatch(*journal.file, journal.begin, offset, batch)) return unreadable(journal);
      const ByteView packed = ByteView(batch).subspan(sizeof(BatchHead));
      const ByteView index = IndexOf(packed);
      size_t at = sizeof(BatchHead) + sizeof(IndexHead) + index.size();
      for (const IndexEntry entry : NativeArray<IndexEntry>(index)) {
        if (entry.packed_bytes > batch.size() - at) return unreadable(journal);
        const uint32_t crc = Crc32c(ByteView(batch).subspan(at, entry.packed_bytes));
        frames += add(entry, {&journal, offset + at, entry.packed_bytes, crc});
        at += entry.packed_bytes;
      }
      const size_t size = index.empty() ? unpack(packed) : 0;
      if (ZSTD_isError(size)) return unreadable(journal);
      for (PriorImage& image : std::span(images).first(size / sizeof(PriorImage))) {
        if (add(IndexEntry::Of(image), {})) TRY(use(image));
      }
    }
  }
  if (before_sorted) before_sorted(frames);
  for (const auto& [place, frame] : found) {
    if (frame.journal == nullptr) continue;
    batch.resize(frame.bytes);
    if (!frame.journal->file->Read(frame.offset, batch) || Crc32c(batch) != frame.crc ||
        unpack(batch) != sizeof(PriorImage) || images.front().place != place)
      return unreadable(*frame.journal);
    TRY(use(images.front()));
  }
  return {};
}

Result<> ImageJournals::ContinueAt(Lsn position) const {
  TRY(RemoveImageJournals(*disk_, pgdata_, position));
  for (const Journal& journal : journals_) TRY(journal.file->Sync());
  return disk_->SyncDirectory(pgdata_ / "pg_wal");
}

}  // namespace pgdiode
