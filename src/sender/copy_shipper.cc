#include "sender/copy_shipper.h"

#include <spdlog/spdlog.h>

namespace pgdiode {
namespace {

constexpr uint64_t kMaxQueued = 32 << 20;  // Enough to keep the link busy, so the primary is read no faster.
constexpr size_t kLeastContent = 512;
constexpr uint64_t kMaxInTransit = 64 << 20;  // Of a backup: far more than sockets hold.

}  // namespace

CopyShipper::CopyShipper(const Shipyard& yard, WallTime wall, CopyCarrier* carrier)
    : yard_(yard),
      carrier_(carrier),
      before_(yard.board.With([](Board& board) {
        board.reconnections.clear();
        board.file_copies.clear();
        return board;
      })),
      writer_(yard.new_run(), yard.transmitter.limits(), yard.signer) {
  header_.place.segment.run = writer_.run();
  // Copies are ordered by this time, so it must grow even if the clock goes back.
  header_.time = std::max(wall, before_.ledger.last_copy_time + 1ms);
}

CopyShipper::~CopyShipper() {
  const bool sent = yard_.board.With([&](Board& board) {
    board.copy = {};
    board.copy_durable = board.copy_read = board.copy_waits_for = 0;
    board.finished_copy.reset();
    return board.ledger.last_copy == writer_.run();
  });
  yard_.transmitter.SetCopyWaitsForRepair(false);
  if (!sent) yard_.transmitter.Break(Lane::kCopy, writer_.run());
}

Result<> CopyShipper::Begin(const BackupStart& start, const CopyBasis& basis) {
  const Lsn log_start = start.layout.SegmentStart(start.start);
  if (!before_.plant || before_.plant->system_id != start.layout.system_id ||
      before_.timeline != start.timeline || log_start < before_.plant->cut.lsn) {
    return Fail("the base copy does not belong to the log that is being shipped");
  }
  start_ = start.start;
  header_.system_id = start.layout.system_id;
  header_.timeline = start.timeline;
  header_.mark = log_start;
  notes_ = {before_.history, before_.inventory, start.layout.segment_bytes, start.layout.page_bytes,
            before_.log_run};
  basis.PutIn(header_);
  yard_.board.With([&](Board& board) {
    board.copy = {.run = writer_.run(), .estimated_bytes = start.estimated_bytes};
    Ledger::Copies& copies = board.ledger.copies;
    while (!copies.passes.empty() && copies.passes.back() != basis.parent) copies.passes.pop_back();
    copies.passes.push_back(writer_.run());
    copies.resumable = basis.pieces && basis.since == 0 && board.copy_requests == before_.copy_requests;
  });
  spdlog::info("{} base copy {} of about {} MB, from WAL position {}", carrier_ ? "exporting" : "sending",
               FormatRun(writer_.run()), start.estimated_bytes / 1'000'000, FormatLsn(start.start));
  return {};
}

void CopyShipper::NoteRead(uint64_t bytes) {
  yard_.board.With([&](Board& board) { board.copy_read += bytes; });
}

Result<> CopyShipper::CheckRuns() const {
  // A change of role breaks both runs, the log's first.
  const bool broken = yard_.transmitter.Broken(writer_.run());
  if (yard_.transmitter.Broken(before_.log_run) ||
      yard_.board.With([](const Board& board) { return board.log_run; }) != before_.log_run) {
    return Fail("the log was interrupted while the base copy was being taken");
  }
  if (broken) return Fail("the spool lost part of the base copy", "check the disk");
  return {};
}

Result<> CopyShipper::CheckFileCopies(Lsn until) const {
  const Lsn first = yard_.board.With([&](const Board& board) {
    const auto found = board.file_copies.lower_bound(start_);
    return found == board.file_copies.end() ? UINT64_MAX : *found;
  });
  if (first >= until) return {};
  return Fail(fmt::format("a database was created or moved by copying its files at {}, while the base copy "
                          "was being taken",
                          FormatLsn(first)),
              "another copy follows by itself; put off CREATE DATABASE and ALTER DATABASE SET TABLESPACE");
}

Result<bool> CopyShipper::HasRoom() const {
  TRY(CheckRuns());
  TRY(CheckFileCopies(UINT64_MAX));
  if (carrier_) return carrier_->HasRoom();
  // A copy may be larger than the spool. It then advances as its first parts are repaired and evicted.
  // All of it beyond its share must be free to go, in case the log needs the room.
  const auto oldest = yard_.spool.Oldest(writer_.run());
  const auto newest = yard_.spool.Newest(writer_.run());
  const FrameLimits& limits = yard_.transmitter.limits();
  const uint64_t kept = Share(yard_.quota) / (uint64_t{limits.segment_symbols} * limits.symbol_size);
  bool crowded = false;
  if (oldest && newest && newest->number - oldest->number >= kept) {
    const SegmentId last_beyond{writer_.run(), static_cast<uint32_t>(newest->number - kept)};
    crowded = !yard_.transmitter.Evictable(Lane::kCopy, *oldest) ||
              !yard_.transmitter.Evictable(Lane::kCopy, last_beyond);
  }
  yard_.transmitter.SetCopyWaitsForRepair(crowded);
  return !crowded && yard_.transmitter.progress(Lane::kCopy).queued < std::min(kMaxQueued, yard_.quota / 8) &&
         yard_.frame_fits();
}

size_t CopyShipper::TargetContent() const {
  // The first frame has the notes too.
  if (carrier_) return header_.end == 0 ? kLeastContent : CopyCarrier::kFrameContent;
  return std::clamp(writer_.TargetContent(), kLeastContent, yard_.transmitter.limits().copy_content);
}

Result<> CopyShipper::Add(ByteView bytes, Instant now) {
  pending_.reserve(TargetContent() + bytes.size());  // Left to itself, a vector would double.
  ByteWriter(pending_).Raw(bytes);
  // A later pass may take long to fill a frame, and until it does mirrors do not know what it builds on.
  if (header_.end == 0 && CopyBasis::Of(header_).parent != 0) TRY(Cut(now));
  while (pending_.size() >= TargetContent()) TRY(Cut(now));
  return {};
}

Result<> CopyShipper::Cut(Instant now) {
  const size_t size = std::min(pending_.size(), TargetContent());
  const FrameNotes notes = header_.end == 0 ? notes_ : FrameNotes{};
  if (!TRY(Ship(FrameKind::kCopy, notes, ByteView(pending_).first(size), now))) {  // The next try is smaller.
    return size > kLeastContent ? Result<>() : Fail("the plant's inventory does not fit in one frame");
  }
  pending_.erase(pending_.begin(), pending_.begin() + static_cast<ptrdiff_t>(size));
  return {};
}

// False if that would make too large a frame.
Result<bool> CopyShipper::Ship(FrameKind kind, const FrameNotes& notes, ByteView content, Instant now) {
  const auto body = carrier_ ? std::nullopt : std::optional(FrameBody(notes, content));
  if (body && !writer_.Fits(*body)) return false;
  header_.kind = kind;
  header_.start = header_.end;
  header_.end += content.size();
  if (body) {
    TRY(yard_.Ship(writer_.Sign(header_, *body), now));
  } else {
    carrier_->Put(header_, notes, {content.begin(), content.end()});
  }
  yard_.board.With([&](Board& board) { board.copy.bytes = header_.end; });
  return true;
}

uint64_t CopyShipper::BytesThatHaveLeft() const {
  if (carrier_) return carrier_->Durable(writer_.run());
  const Transmitter::Progress progress = yard_.transmitter.progress(Lane::kCopy);
  return progress.run == writer_.run() ? progress.sent : 0;
}

// Frames that have not left would reach a mirror only after the repair of all before them.
uint64_t CopyShipper::SafeBytes(const Board& board) const {
  return carrier_ ? BytesThatHaveLeft() : std::min(BytesThatHaveLeft(), board.copy_durable);
}

Result<bool> CopyShipper::Finish(Lsn consistent_at, Instant now, uint64_t read_ahead) {
  while (!pending_.empty()) {
    if (!carrier_ && !yard_.frame_fits()) return false;
    TRY(Cut(now));
  }
  pending_.shrink_to_fit();  // Hundreds of copies may wait here for the link.
  const Board board = yard_.board.Get();
  if (!ended_) {
    TRY(CheckRuns());
    TRY(CheckFileCopies(consistent_at));
    // A connection that was made while the backup flowed is to the same server. A later one may be to a
    // restored primary, and the log's own check covers only what was shipped.
    for (const auto& [copied, resumed_at] : board.reconnections) {
      if (resumed_at < consistent_at && header_.end - copied < kMaxInTransit + read_ahead)
        return Fail("the connection to the primary ended before the base copy's WAL had been read");
    }
    yard_.board.With([&](Board& b) { b.copy_waits_for = consistent_at; });
    if (board.log_run != before_.log_run || board.log_durable < consistent_at) return false;
    if (board.timeline != header_.timeline)
      return Fail("the primary changed while the base copy was being taken");
    // A frame needs content. The notes come again, for a mirror that has restarted since the first frame.
    notes_.consistent_at = consistent_at;
    if (!TRY(Ship(FrameKind::kCopyEnd, notes_, Bytes(kLeastContent), now)))
      return Fail("the plant's inventory does not fit in one frame");
    ended_ = true;
  }
  if (board.ledger.last_copy == writer_.run()) {
    spdlog::info("base copy {} has been {} in full: {} MB", FormatRun(writer_.run()),
                 carrier_ ? "exported" : "sent", header_.end / 1'000'000);
    return true;
  }
  if (yard_.transmitter.Broken(writer_.run())) TRY(CheckRuns());
  const Result<bool> carried = carrier_ ? carrier_->HasRoom() : true;  // It may end just after its last word.
  if (BytesThatHaveLeft() >= header_.end) {
    yard_.board.With([&](Board& b) {
      b.finished_copy = {header_.time, before_.copy_requests, start_, CopyBasis::Of(header_).since != 0,
                         on_disks()};
    });
  } else {
    TRY(carried);
  }
  return false;
}

}  // namespace pgdiode
