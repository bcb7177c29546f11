#include "sender/copy_pass.h"

#include <spdlog/spdlog.h>

#include "link/spool/state_file.h"
#include "pagestore/file_name.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxPasses = 256;  // A copy that has been interrupted so often begins afresh.
constexpr size_t kStepBytes = 32 << 10;
constexpr const char* kVersionFile = "PG_VERSION";
// A save writes some 30 bytes for each file, so this keeps saves to 0.3 MB/s.
constexpr Duration kSaveInterval = 200ms, kSaveIntervalPerFile = 100us;

}  // namespace

uint32_t SentFiles::PagesThrough(const CopyPiece& piece) {
  return (piece.offset() + piece.size()) / kPageBytes;
}

bool SentFiles::Covers(const CopyPiece& piece) const {
  const auto found = pages.find(piece.path);
  return found != pages.end() && PagesThrough(piece) <= found->second;
}

Bytes SentFiles::Encode() const {
  Bytes encoded;
  ByteWriter out(encoded);
  out.U64(run);
  out.U64(bytes);
  out.U64(base);
  out.U32(directories.size());
  for (const auto& [path, since] : directories) {
    out.Text(path);
    out.U64(since);
  }
  for (const auto& [path, count] : pages) {
    out.Text(path);
    out.U32(count);
  }
  return encoded;
}

std::optional<SentFiles> SentFiles::Parse(ByteView bytes) {
  ByteReader in(bytes);
  SentFiles sent{in.U64(), in.U64(), in.U64()};
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) sent.directories.insert({in.Text(), in.U64()});
  while (!in.rest().empty()) sent.pages.insert({in.Text(), in.U32()});
  return in.ok() ? std::optional(std::move(sent)) : std::nullopt;
}

CopyPass::CopyPass(const Shipyard& yard, Disk& disk, Path file, WallTime wall, CopyCarrier* carrier)
    : yard_(yard), disk_(disk), file_(std::move(file)), shipper_(yard, wall, carrier) {
  if (const auto saved = LoadState(disk_, file_).value_or(std::nullopt))
    sent_ = SentFiles::Parse(*saved).value_or(SentFiles{});
}

Result<> CopyPass::Begin(const BackupStart& start) {
  const Ledger::Copies& copies = shipper_.ledger().copies;
  start_ = start.start;
  unsummed_ = !start.has_checksums;
  if (copies.resumable && copies.passes.size() < kMaxPasses &&
      std::ranges::count(copies.passes, sent_.run) > 0) {
    basis_.parent = sent_.run;
    basis_.parent_bytes = sent_.bytes;
    spdlog::info("base copy {} goes on in another pass, which leaves out the pages that were sent",
                 FormatRun(sent_.run));
  } else {
    basis_.since = MayBePatch() ? copies.patch_since : 0;
    yard_.board.With([&](Board& board) {
      if (basis_.since == 0 || copies.whole_bytes != 0 || board.ledger.ordered_after ||
          start.estimated_bytes >= board.patch_from_bytes)
        return;
      basis_.since = board.ledger.copies.patch_since = 0;
      board.ledger.copies.needed_at = board.ledger.clock;
    });
    sent_ = {.base = start.start, .directories = std::move(sent_.directories)};
    if (basis_.since != 0)
      spdlog::info("the next base copy is a patch, for mirrors that have reached {}",
                   FormatLsn(basis_.since));
  }
  return shipper_.Begin(start, basis_);
}

Lsn CopyPass::BaseOf(const CopyPiece& piece) const {
  if (basis_.since == 0) return sent_.Covers(piece) ? sent_.base : 0;
  // A crash can leave a file whose pages were written before WAL that was then lost.
  const FileName name = FileName::Of(piece.path);
  if (relations_.IsOrphan(name.relation)) return 0;
  // A database that was made or moved by copying files has pages that look older than it is, even in a
  // directory that it had before. A sender that knows of none leaves that to the digests.
  const std::string directory(name.directory);
  const bool by_home = relations_.IsHome(directory) && sent_.directories.contains(kVersionFile);
  const auto found = sent_.directories.find(by_home ? directory + "/" + kVersionFile : directory);
  const bool old = directory == "global" || sent_.directories.empty() ||
                   (found != sent_.directories.end() && found->second <= basis_.since);
  return old ? basis_.since : 0;
}

bool CopyPass::AllHasLeft(Instant now) {
  const Board board = yard_.board.Get();
  const uint64_t safe_bytes = shipper_.SafeBytes(board);
  if (!shipper_.on_disks()) return safe_bytes >= board.copy.bytes;
  SaveProgress(now, /*at_once=*/false);
  return unsafe_.empty() || unsafe_.front().end > safe_bytes || board.log_run != shipper_.log_run();
}

// A piece counts once its frames have left and are durable, so that they can be repaired. And the log must
// have been shipped past every commit that its hints can tell of: the plant may yet lose later ones, and no
// fork would be seen.
void CopyPass::SaveProgress(Instant now, bool at_once) {
  if (unsafe_.empty() || (now < save_at_ && !at_once)) return;
  save_at_ = now + kSaveInterval + kSaveIntervalPerFile * sent_.pages.size();
  const Board board = yard_.board.Get();
  if (board.log_run != shipper_.log_run()) return;
  for (Unsafe& piece : unsafe_) {
    if (!piece.committed && board.plant && board.plant_heard > piece.read_at)
      piece.committed = board.plant->committed;
  }
  const size_t before = unsafe_.size();
  const uint64_t safe_bytes = shipper_.SafeBytes(board);
  for (; !unsafe_.empty(); unsafe_.pop_front()) {
    const Unsafe& piece = unsafe_.front();
    if (piece.end > safe_bytes || piece.committed.value_or(UINT64_MAX) > board.log_durable) break;
    uint32_t& count = sent_.pages[piece.path];
    count = std::max(count, piece.pages);
    sent_.run = board.copy.run;
    sent_.bytes = piece.end;
  }
  // A disk that fails is reported by the ledger.
  if (unsafe_.size() < before) std::ignore = SaveState(disk_, file_, sent_.Encode());
}

// A piece may be larger than a small spool's room, so it goes in steps.
Result<bool> CopyPass::Drain(Instant now) {
  SaveProgress(now, /*at_once=*/false);
  while (shipped_ < unshipped_.size()) {
    if (!TRY(shipper_.HasRoom())) return false;
    const ByteView step =
        ByteView(unshipped_).subspan(shipped_, std::min(kStepBytes, unshipped_.size() - shipped_));
    TRY(shipper_.Add(step, now));
    shipped_ += step.size();
  }
  return true;
}

Result<bool> CopyPass::HasRoom(Instant now) { return Drain(now); }

Result<> CopyPass::Add(CopyPiece piece, Instant now) {
  CHECK(shipped_ == unshipped_.size());
  listing_.files[piece.path] = piece.file_bytes;
  shipper_.NoteRead(piece.size());
  piece.unsummed = unsummed_;
  piece.LeaveOutBefore(BaseOf(piece));
  unshipped_ = piece.Encode();
  shipped_ = 0;
  position_ += unshipped_.size();
  // A patch begins again: its later pass would build on pages that are not yet in a mirror's files.
  if (basis_.since == 0) unsafe_.push_back({piece.path, SentFiles::PagesThrough(piece), position_, now});
  TRY(Drain(now));
  return {};
}

Result<bool> CopyPass::Finish(Lsn consistent_at, Instant now, uint64_t read_ahead) {
  if (!TRY(Drain(now))) return false;
  if (!std::exchange(listed_, true)) {
    unshipped_ = listing_.Encode();
    shipped_ = 0;
    if (!TRY(Drain(now))) return false;
  }
  if (!TRY(shipper_.Finish(consistent_at, now, read_ahead))) return false;
  SentFiles known;
  const auto since = [&](const std::string& path) {
    const auto found = sent_.directories.find(path);
    return sent_.directories.empty()          ? 0
           : found == sent_.directories.end() ? start_
                                              : std::min(start_, found->second);
  };
  for (const std::string& path : listing_.directories) {
    known.directories[path] = since(path);
    // Releases up to 0.3.0 noted no homes.
    if (const std::string home = path + "/" + kVersionFile; listing_.files.contains(home))
      known.directories[home] = since(sent_.directories.contains(kVersionFile) ? home : path);
  }
  known.directories[kVersionFile] = 0;
  std::ignore = SaveState(disk_, file_, known.Encode());
  return true;
}

}  // namespace pgdiode
