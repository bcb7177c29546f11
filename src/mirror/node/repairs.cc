#include "mirror/node/repairs.h"

#include <deque>

#include "mirror/node/transfer_thread.h"
#include "mirror/node/transfers.h"
#include "mirror/page_repair.h"
#include "mirror/succession.h"
#include "pagestore/control_file.h"
#include "pagestore/piece_writer.h"
#include "pagestore/slice_reader.h"
#include "primary/connection.h"
#include "standby/process/process.h"

namespace pgdiode {
namespace {

constexpr Duration kRestartpointPatience = 2min;
constexpr Duration kWalPatience = 5s;  // Siblings get the same WAL at about the same time.
// After a power cut, a mirror finds its damage before its siblings have opened. It waits for them for less
// time than a new database would take to build.
constexpr double kFastestBuildBytesPerSecond = 1e9;
constexpr Duration kLongestWaitForSibling = 10min;
constexpr Duration kBetweenAttempts = 500ms;

// A finding of the manifest's begins with the file's path.
std::string PathOfFinding(const std::string& finding) { return finding.substr(0, finding.find(' ')); }

// The repair of one file from one sibling. The record of the damage stays until all pages are durable, so no
// standby starts on a file that is half repaired.
class FileRepair {
 public:
  FileRepair(const MirrorConfig& config, Replica& replica, Endpoint sibling, std::string damage, Lsn redo,
             const std::stop_token& stop)
      : config_(config),
        replica_(replica),
        sibling_(std::move(sibling)),
        damage_(std::move(damage)),
        redo_(redo),
        stop_(stop) {}

  const Endpoint& sibling() const { return sibling_; }
  // Whether the sibling has answered the last request for pages. One that is down, closed or behind has not.
  bool answered() const { return answered_; }
  // When it last finished a piece, or else when it was made.
  Instant advanced_at() const { return advanced_at_; }

  // Returns how many pages it has replaced. After a failure, another call goes on with the piece that failed.
  Result<size_t> Run() {
    answered_ = false;
    const auto channel = TRY(Channel::Connect(sibling_, *config_.keys.channel, stop_));
    TRY(BorrowDatabase(*channel));
    channel->SetPatience(kRestartpointPatience);
    SliceReader reader(pgdata_);
    PieceWriter writer(pgdata_);
    for (; next_page_ < kPagesPerSegment && next_page_ * kPageBytes < file_bytes_; Advance()) {
      const Piece piece{path_, next_page_};
      const Slice own = TRY(reader.Read(path_, piece.first_page, SliceReader::From::kDisk));
      const std::vector<Lsn> versions = PageVersions(own.bytes, piece.first_block());
      PagesRequest request{path_, piece.first_page / kPagesPerPiece, redo_, versions};
      // The sibling cannot see that a page is stale once it has changed its own after our redo point.
      const uint32_t wrong = wrong_page_.value_or(UINT32_MAX) - piece.first_page;
      if (wrong < kPagesPerPiece) request.versions[wrong] = kInvalidPage;
      answered_ = false;
      TRY(channel->Send(request.Encode()));
      CopyParser parser;
      parser.Add(TRY(channel->Receive()));
      const std::optional<CopyRecord> record = TRY(parser.Next());
      const auto* given = record ? std::get_if<CopyPiece>(&*record) : nullptr;
      if (given == nullptr || given->path != path_ || given->index != request.index)
        return Fail("it sent another piece than was asked for");
      answered_ = true;
      file_bytes_ = given->file_bytes;
      if (given->bytes.empty()) continue;
      const std::optional<Branch> theirs = Branch::Parse(TRY(channel->Receive()));
      if (!theirs) return Fail("its branch is malformed");
      // Its page is no better if it is the same as ours.
      if (wrong < kPagesPerPiece && given->bytes.size() == kPageBytes && !given->left_out[wrong] &&
          PageVersions(given->bytes, piece.first_block() + wrong).front() == versions[wrong])
        continue;
      TRY(Prepare(*theirs));
      TRY(writer.Put(*given));
      pages_ += given->bytes.size() / kPageBytes;
    }
    TRY(writer.Sync());
    // An earlier call, or an earlier process, may have written pages and not synced them.
    TRY(TRY(RealDisk().Open(pgdata_ / path_, Disk::Mode::kRead))->Sync());
    TRY(RealDisk().SyncDirectory((pgdata_ / path_).parent_path()));
    return pages_;
  }

 private:
  void Advance() {
    next_page_ += kPagesPerPiece;
    advanced_at_ = Now();
  }

  // Makes durable all that a page of that sibling's needs, before one is written.
  Result<> Prepare(const Branch& theirs) {
    Follower& follower = replica_.follower();
    for (const Instant deadline = Now() + kWalPatience;;) {
      Result<> fit = CheckRepairSource(follower.branch(), theirs);
      if (fit) break;
      if (fit.error().code != kWalAwaited || Now() > deadline || !Sleep(10ms, stop_)) return fit;
    }
    if (theirs.tip.point.lsn <= prepared_to_) return {};
    const Tip tip = follower.branch().tip;
    TRY(follower.Sync());
    CustodyNotes notes = TRY(CustodyNotes::Load(RealDisk(), pgdata_));
    notes.open_from = std::max(notes.open_from, tip.record_end);
    notes.stamps.erase(path_);
    TRY(notes.Save(RealDisk(), pgdata_));
    TRY(NoteInheritedPages(replica_.directory(), config_.name, tip.point.lsn));
    TRY(RealDisk().ReplaceFile(UncomparedMarkOf(replica_.directory()), damage_));
    prepared_to_ = tip.point.lsn;
    return {};
  }

  const MirrorConfig& config_;
  Replica& replica_;
  const Path pgdata_ = PgdataOf(replica_.directory());
  const Endpoint sibling_;
  const std::string damage_;
  const std::string path_ = PathOfFinding(damage_);
  const std::optional<uint32_t> wrong_page_ = PageOfFinding(damage_);
  const Lsn redo_;
  const std::stop_token& stop_;
  Lsn prepared_to_ = 0;
  bool answered_ = false;
  uint32_t next_page_ = 0;
  uint64_t file_bytes_ = 1;  // Of the sibling's file, once it has answered.
  size_t pages_ = 0;
  Instant advanced_at_ = Now();
};

Result<Duration> PatienceForSiblings(const Path& pgdata) {
  double bytes = 0;
  for (const auto& [path, stamp] : TRY(ReadStamps(pgdata))) bytes += static_cast<double>(stamp.bytes);
  return std::min(FromSeconds(bytes / kFastestBuildBytesPerSecond), kLongestWaitForSibling);
}

Result<> Repair(const MirrorConfig& config, Replica& replica, const std::stop_token& stop) {
  const Path pgdata = PgdataOf(replica.directory());
  const std::string damage = TRY(CustodyNotes::Load(RealDisk(), pgdata)).damage;
  const std::string path = PathOfFinding(damage);
  if (!IsProvable(path)) return Fail("the damage is not a bad or missing page of a table or an index");
  TRY(KillServerProcesses(pgdata));
  const ControlFile control = TRY(ReadControlFile(pgdata));
  if (control.within_copy) return Fail("the damage came with its base copy");
  const Duration patience = TRY(PatienceForSiblings(pgdata));
  // The mark names the damage from before the first page is written until the repair has ended.
  const Path mark = UncomparedMarkOf(replica.directory());
  std::string failures;
  std::deque<FileRepair> repairs;
  for (const Endpoint& sibling : config.siblings)
    repairs.emplace_back(config, replica, sibling, damage, control.redo, stop);
  for (; !repairs.empty(); repairs.pop_front()) {
    FileRepair& repair = repairs.front();
    const Endpoint& sibling = repair.sibling();
    const Result<size_t> pages = repair.Run();
    if (!pages && !repair.answered() && Now() + kBetweenAttempts < repair.advanced_at() + patience &&
        Sleep(kBetweenAttempts, stop)) {
      repairs.push_back(repair);
      continue;
    }
    if (!pages || RealDisk().ReadFile(mark).value_or("") != damage) {
      failures += fmt::format("{}sibling {}: {}", failures.empty() ? "" : "; ", sibling.Text(),
                              pages ? "it has no better pages" : pages.error().message);
      continue;
    }
    CustodyNotes notes = TRY(CustodyNotes::Load(RealDisk(), pgdata));
    notes.damage.clear();
    notes.stamps.erase(path);
    TRY(notes.Save(RealDisk(), pgdata));
    TRY(RealDisk().ReplaceFile(mark, ""));
    const std::string text =
        fmt::format("replaced {} pages of {} with those of sibling {}", *pages, path, sibling.Text());
    spdlog::info("{}", text);
    config.logbook->Note("build", text);
    return {};
  }
  return Fail(failures);
}

// Makes the standby's files hold every change before `redo`.
Result<> FlushTo(Lsn redo, Replica& replica, const std::stop_token& stop) {
  const Path pgdata = PgdataOf(replica.directory());
  if (TRY(ReadControlFile(pgdata)).redo >= redo) return {};
  Connection session = TRY(Connection::Open(replica.standby().private_conninfo(), {}, stop));
  TRY(session.Send("CHECKPOINT"));
  TRY(session.NextReply(kRestartpointPatience));
  if (TRY(ReadControlFile(pgdata)).redo >= redo) return {};
  return Fail("it has yet to replay up to " + FormatLsn(redo));
}

Result<> SendPages(const PagesRequest& request, Replica& replica, Prover& prover, Channel& channel,
                   const std::stop_token& stop) {
  TRY(prover.CheckUndisputed());
  TRY(FlushTo(request.redo, replica, stop));
  const Piece place{request.path, request.index * kPagesPerPiece};
  SliceReader reader(PgdataOf(replica.directory()));
  const Slice slice = TRY(reader.Read(place.path, place.first_page, SliceReader::From::kDisk));
  if (slice.bytes.size() < kPageBytes) return Fail("it has no such piece of " + place.path);
  CopyPiece piece{
      .path = place.path, .index = request.index, .bytes = {slice.bytes.begin(), slice.bytes.end()}};
  // Replay may be extending or cutting the file.
  piece.file_bytes =
      std::max<uint64_t>(slice.file_bytes.value_or(0), piece.offset() + kPageBytes) / kPageBytes * kPageBytes;
  piece.bytes.resize(piece.size());
  KeepPagesForRepair(piece, request.versions, request.redo);
  if (piece.bytes.empty()) return channel.Send(piece.Encode());
  const Branch branch = replica.follower().branch();
  TRY(prover.VouchFor(place, stop));
  TRY(channel.Send(piece.Encode()));
  return channel.Send(branch.Encode());
}

}  // namespace

std::unique_ptr<Transfer> StartRepair(const MirrorConfig& config, Replica& replica) {
  return std::make_unique<TransferThread>(
      [&](TransferThread& /*thread*/, const std::stop_token& stop) { return Repair(config, replica, stop); });
}

Result<> ServeRepair(Bytes request, Replica& replica, Prover& prover, Channel& channel,
                     const std::stop_token& stop) {
  for (; !stop.stop_requested(); request = TRY(channel.Receive()))
    TRY(SendPages(TRY(PagesRequest::Parse(request)), replica, prover, channel, stop));
  return Fail("stopping");
}

}  // namespace pgdiode
