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
constexpr Duration kWalPatience = 5s;  // While none of the WAL that a sibling has arrives.
// After a power cut, a mirror finds its damage before its siblings have opened. It waits for them for less
// time than a new database would take to build.
constexpr double kFastestBuildBytesPerSecond = 1e9;
constexpr Duration kLongestWaitForSibling = 10min;
constexpr Duration kBetweenAttempts = 500ms;

// A finding of the manifest's begins with the file's path.
std::string PathOfFinding(const std::string& finding) { return finding.substr(0, finding.find(' ')); }

// The Prover forgets its disputes once the files are damaged, and a repair would not bring them back.
Result<> CheckNothingWithheld(Replica& replica) {
  if (replica.standby().withheld().empty() && TRY(LoadWithheld(PgdataOf(replica.directory()))).empty())
    return {};
  return Fail("some of its pages are in doubt");
}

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
    // That page comes first, so that a sibling which cannot help costs neither side the whole file.
    if (wrong_page_ && next_page_ == 0) {
      const uint32_t index = *wrong_page_ % kPagesPerPiece;
      TRY(Take({path_, *wrong_page_ - index}, index, *channel, reader, writer));
      TRY(CheckBegun());
    }
    for (; next_page_ < kPagesPerSegment && next_page_ * kPageBytes < file_bytes_; Advance())
      TRY(Take({path_, next_page_}, std::nullopt, *channel, reader, writer));
    TRY(CheckBegun());
    TRY(writer.Sync());
    // An earlier call, or an earlier process, may have written pages and not synced them.
    TRY(TRY(RealDisk().Open(pgdata_ / path_, Disk::Mode::kRead))->Sync());
    TRY(RealDisk().SyncDirectory((pgdata_ / path_).parent_path()));
    return pages_;
  }

 private:
  // Takes the sibling's better pages of the piece, or just the one at the index `wrong`, whatever its LSN.
  Result<> Take(const Piece& piece, std::optional<uint32_t> wrong, Channel& channel, SliceReader& reader,
                PieceWriter& writer) {
    const Slice own = TRY(reader.Read(path_, piece.first_page, SliceReader::From::kDisk));
    const std::vector<Lsn> versions = PageVersions(own.bytes, piece.first_block());
    PagesRequest request{path_, piece.first_page / kPagesPerPiece, redo_, versions};
    for (uint32_t page = piece.first_page; Lsn & version : request.versions) {
      if (page++ >= lost_to_) version = std::max(version, kOldestPage);
    }
    if (wrong) {
      const uint64_t own_pages = own.file_bytes.value_or(0) / kPageBytes;
      if (versions[*wrong] == 0)
        lost_to_ = piece.first_page + *wrong < own_pages ? own_pages : kPagesPerSegment;
      std::ranges::fill(request.versions, kUnwantedPage);
      request.versions[*wrong] = kInvalidPage;
    } else if (const uint32_t taken = wrong_page_.value_or(UINT32_MAX) - piece.first_page;
               taken < kPagesPerPiece) {
      request.versions[taken] = kUnwantedPage;
    }
    answered_ = false;
    TRY(channel.Send(request.Encode()));
    CopyParser parser;
    parser.Add(TRY(channel.Receive()));
    std::optional<CopyRecord> record = TRY(parser.Next());
    auto* const given = record ? std::get_if<CopyPiece>(&*record) : nullptr;
    if (given == nullptr || given->path != path_ || given->index != request.index)
      return Fail("it sent another piece than was asked for");
    answered_ = true;
    file_bytes_ = given->file_bytes;
    if (given->bytes.empty()) return {};
    const std::optional<Branch> theirs = Branch::Parse(TRY(channel.Receive()));
    if (!theirs) return Fail("its branch is malformed");
    // Its page is no better if it is the same as ours.
    if (wrong && given->bytes.size() == kPageBytes &&
        PageVersions(given->bytes, piece.first_block() + *wrong).front() == versions[*wrong])
      return {};
    if (!wrong) KeepOwnVacuumedPages(*given, own.bytes);
    if (given->bytes.empty()) return {};
    TRY(Prepare(*theirs));
    TRY(writer.Put(*given));
    pages_ += given->bytes.size() / kPageBytes;
    return {};
  }

  // The mark names the damage from before the first page is written until the repair has ended.
  Result<> CheckBegun() const {
    if (RealDisk().ReadFile(UncomparedMarkOf(replica_.directory())).value_or("") == damage_) return {};
    return Fail("it has no better pages");
  }

  void Advance() {
    next_page_ += kPagesPerPiece;
    advanced_at_ = Now();
  }

  // Makes durable all that a page of that sibling's needs, before one is written.
  Result<> Prepare(const Branch& theirs) {
    Follower& follower = replica_.follower();
    Lsn fetched = 0;
    for (Instant deadline = Now() + kWalPatience;;) {
      const Branch ours = follower.branch();
      Result<> fit = CheckRepairSource(ours, theirs);
      if (fit) break;
      if (ours.tip.point.lsn > std::exchange(fetched, ours.tip.point.lsn) && fetched <= theirs.tip.point.lsn)
        deadline = Now() + kWalPatience;
      if (fit.error().code != kWalAwaited || Now() > deadline || !Sleep(10ms, stop_)) return fit;
    }
    if (theirs.tip.point.lsn <= prepared_to_) return {};
    const Tip tip = follower.branch().tip;
    TRY(follower.Sync());
    CheckNotes notes = TRY(CheckNotes::Load(RealDisk(), pgdata_));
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
  // Below this page, the finding suggests that zeros are lost pages, which replay need not write whole: a
  // vacuum may log no image. Other zeros and missing pages that are newer on the sibling are left to replay.
  uint64_t lost_to_ = wrong_page_ ? 0 : kPagesPerSegment;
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
  const std::string damage = TRY(CheckNotes::Load(RealDisk(), pgdata)).damage;
  const std::string path = PathOfFinding(damage);
  if (!IsProvable(path)) return Fail("the damage is not a bad or missing page of a table or an index");
  TRY(KillServerProcesses(pgdata));
  const ControlFile control = TRY(ReadControlFile(pgdata));
  if (control.within_copy) return Fail("the damage came with its base copy");
  TRY(CheckNothingWithheld(replica));
  const Duration patience = TRY(PatienceForSiblings(pgdata));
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
    if (!pages) {
      failures += fmt::format("{}sibling {}: {}", failures.empty() ? "" : "; ", sibling.Text(),
                              pages.error().message);
      continue;
    }
    CheckNotes notes = TRY(CheckNotes::Load(RealDisk(), pgdata));
    notes.damage.clear();
    notes.stamps.erase(path);
    TRY(notes.Save(RealDisk(), pgdata));
    TRY(RealDisk().ReplaceFile(UncomparedMarkOf(replica.directory()), ""));
    const std::string text =
        fmt::format("replaced {} pages of {} with those of sibling {}", *pages, path, sibling.Text());
    spdlog::info("{}", text);
    config.logbook->Note("build", text);
    return {};
  }
  return Fail(failures);
}

// Succeeds if a damaged database may answer `request`, and takes out of it the pages that it may not give.
// A bad page of a table or an index spoils no other. But a wrong pg_xact, say, may have set hints anywhere.
Result<> NarrowToUndamaged(PagesRequest& request, Replica& replica) {
  const Path pgdata = PgdataOf(replica.directory());
  const CheckNotes notes = TRY(CheckNotes::Load(RealDisk(), pgdata));
  const std::string path = PathOfFinding(notes.damage);
  const ControlFile control = TRY(ReadControlFile(pgdata));
  if (!IsProvable(path) || control.within_copy || control.redo < notes.settled ||
      !TRY(replica.follower().Owns()))
    return Fail("its own damage may reach to any page");
  if (replica.standby().Status().unproven) return Fail("a release before 0.4.0 built its database");
  // The asker relies on the branch to cover all that the pages hold.
  const LogView log = replica.follower().view();
  if (log.pinned || log.tip.point.lsn < std::max(control.reach, notes.open_from))
    return Fail("it lacks WAL that it has replayed");
  if (control.redo < request.redo) return Fail("it is damaged too, and further behind");
  // Its check stopped at the first finding, so no page of any file replaces one that looks sound.
  const std::optional<uint32_t> wrong_page =
      path == request.path ? PageOfFinding(notes.damage) : std::nullopt;
  for (uint32_t page = request.index * kPagesPerPiece; Lsn & version : request.versions) {
    if (page++ == wrong_page || (version != kInvalidPage && version != 0)) version = kUnwantedPage;
  }
  return {};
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

Result<> SendPages(PagesRequest request, Replica& replica, Prover& prover, SiblingPanel& panel,
                   Channel& channel, const std::stop_token& stop) {
  TRY(prover.CheckUndisputed());
  TRY(CheckNothingWithheld(replica));
  const bool damaged = replica.standby().Status().damage.has_value();
  if (damaged) TRY(NarrowToUndamaged(request, replica));
  TRY(FlushTo(request.redo, replica, stop));
  const Piece place{request.path, request.index * kPagesPerPiece};
  const Path pgdata = PgdataOf(replica.directory());
  const Lsn redo = TRY(ReadControlFile(pgdata)).redo;
  SliceReader reader(pgdata);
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
  if (damaged) {
    const Evidence ours{.lineage = {branch.copy, branch.pinned_until},
                        .history = EndsOfRuns(branch),
                        .reading = PieceReading::Of(slice.bytes, place.first_block(), redo)};
    TRY(Prover::CheckUncontradicted(place, ours, panel));
  } else {
    TRY(prover.VouchFor(place, panel));
  }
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
  SiblingPanel panel = prover.MakePanel(stop);
  for (; !stop.stop_requested(); request = TRY(channel.Receive()))
    TRY(SendPages(TRY(PagesRequest::Parse(request)), replica, prover, panel, channel, stop));
  return Fail("stopping");
}

}  // namespace pgdiode
