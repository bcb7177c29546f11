#include "mirror/follower.h"

#include <spdlog/spdlog.h>

#include "spool/state_file.h"

namespace pgdiode {
namespace {

constexpr const char* kBranchName = "branch";
constexpr uint64_t kMaxAhead = 1 << 30;  // Of the standby, in WAL bytes. The rest waits at the receivers.
constexpr size_t kMaxLegs = 1024;
constexpr Duration kFetchWait = 100ms;
constexpr size_t kMaxFresh = 32 << 20;  // Twice what a burst holds up at 50 MB/s. More is unpacked again.
// Replay should begin on a batch while the rest is being checked. Each step costs an fsync, so they double.
constexpr size_t kFirstStep = 512 << 10;

bool BeginsLeg(const Branch& branch, const FrameHeader& header) {
  return branch.LegAt(branch.tip.point.lsn)->first != header.place.segment.run;
}

void Advance(Branch& branch, const FrameHeader& header, const FrameNotes& notes) {
  if (BeginsLeg(branch, header)) branch.legs.push_back({header.place.segment.run, branch.tip.point.lsn});
  if (!notes.history.empty()) branch.histories[header.timeline] = notes.history;
  if (!notes.inventory.empty()) branch.inventory = notes.inventory;
  branch.tip = {header.point(), std::max(branch.tip.record_end, header.mark), header.time};
}

}  // namespace

Result<> Follower::Create(Disk& disk, const Path& directory, const Branch& branch) {
  return SaveState(disk, directory / kBranchName, branch.Encode());
}

Result<> Follower::Create(Disk& disk, const Path& directory, const Branch& branch, const Verifier& verifier,
                          const std::function<Result<std::vector<Frame>>()>& next) {
  const auto spool = TRY(Spool::Open(disk, directory / "spool", verifier));
  for (auto frames = TRY(next()); !frames.empty(); frames = TRY(next())) {
    for (const Frame& frame : frames) {
      const FrameHeader& header = frame.header();
      const auto leg = branch.LegAt(header.end - 1);
      if (header.kind != FrameKind::kLog || !leg || leg->first != header.place.segment.run ||
          !frame.SignedBy(verifier)) {
        return Fail(fmt::format("the frame at {} is not the plant's", FormatLsn(header.start)));
      }
      TRY(spool->Put(frame));
    }
    TRY(spool->Sync());
  }
  return Create(disk, directory, branch);
}

Result<std::vector<Frame>> Follower::Frames(Lsn from, Lsn until, Spool::Cursor& cursor) {
  const auto leg = branch().LegAt(from);
  if (!leg) return std::vector<Frame>();
  return spool_->ReadBatch(leg->first, from, std::min(until, leg->second), cursor);
}

Result<> Follower::Destroy(Disk& disk, const Path& directory) {
  TRY(disk.Remove(directory / kBranchName));
  return disk.SyncDirectory(directory);
}

bool Follower::Exists(Disk& disk, const Path& directory) { return disk.Exists(directory / kBranchName); }

Result<std::unique_ptr<Follower>> Follower::Open(Disk& disk, const Path& directory,
                                                 const Verifier& verifier) {
  const auto saved = TRY(LoadState(disk, directory / kBranchName));
  auto branch = saved ? Branch::Parse(*saved) : std::nullopt;
  if (!branch) return nullptr;
  auto spool = TRY(Spool::Open(disk, directory / "spool", verifier));
  std::unique_ptr<Follower> follower(
      new Follower(disk, directory, verifier, std::move(spool), std::move(*branch)));
  TRY(follower->Recover());
  return follower;
}

Follower::Follower(Disk& disk, Path directory, Verifier verifier, std::unique_ptr<Spool> spool, Branch branch)
    : disk_(disk),
      directory_(std::move(directory)),
      verifier_(std::move(verifier)),
      spool_(std::move(spool)),
      branch_(std::move(branch)),
      read_to_(branch_.tip.point.lsn) {}

// The saved tip is up to a second old. What follows it in the same run belongs to the same history.
Result<> Follower::Recover() {
  for (;;) {
    const Lsn tip = branch_.tip.point.lsn;
    const auto [run, leg_end] = *branch_.LegAt(tip);
    const auto frame = TRY(spool_->Read(run, tip, cursor_));
    if (!frame || frame->header().end > leg_end) return spool_->Sync();
    Advance(branch_, frame->header(), TRY(frame->Open()).notes);
  }
}

Result<bool> Follower::Adopt(const Path& pgdata, const StandbyEnd& end) {
  const std::scoped_lock lock(write_mutex_, mutex_);
  const auto origin = TRY(Origin::Load(disk_, pgdata));
  if (origin && !origin->Fits(branch_, end)) return false;
  if (origin != Origin::Of(branch_)) {
    TRY(Save(branch_));  // After a kill, its last leg may be in the page cache alone.
    TRY(Origin::Of(branch_).Save(disk_, pgdata));
  }
  pgdata_ = pgdata;
  // A damaged spool can leave the tip behind what the standby has been given. That came from the last run on
  // record, so no other may lead up to there.
  if (const Lsn held = end(branch_.tip.point.lsn); held > branch_.tip.point.lsn)
    branch_.pinned_until = std::max(branch_.pinned_until, held);
  return true;
}

std::optional<FetchRequest> Follower::Next(const Catalog& catalog, RunId live) {
  const std::lock_guard lock(mutex_);
  const Lsn tip = branch_.tip.point.lsn;
  if (lost_) {
    const auto [run, end] = *branch_.LegAt(*lost_);
    const RunSummary* summary = catalog.Find(run);
    if (summary && Holds(summary->held, *lost_)) return FetchRequest{run, *lost_, std::min(end, tip)};
  }
  if (tip > read_to_ + kMaxAhead) return std::nullopt;
  const auto [own, leg_end] = *branch_.LegAt(tip);
  FetchRequest request{own, tip, leg_end, kFetchWait};
  if (tip < branch_.pinned_until) {
    request.until = std::min(leg_end, branch_.pinned_until);
    return request;
  }

  // Runs usually agree. Where they do not, the newest is the one that the plant still writes, so the branch
  // moves to a newer run as soon as it can, before an older one can lead it past a fork.
  const auto rank = [&](const RunSummary& run) { return std::pair(run.run == live, run.facts.time); };
  const auto usable = [&](const RunSummary& run) {
    return !run.facts.is_copy && run.facts.system_id == branch_.layout.system_id &&
           !foreign_.contains(run.run);
  };
  const RunSummary* best = catalog.Find(own);
  // The catalog may be older than our tip, so a run that reaches that far needs no entry to go on.
  if (best && own != live && !Holds(best->held, tip)) best = nullptr;
  for (const RunSummary& run : catalog.runs) {
    if (!usable(run) || !Holds(run.held, tip)) continue;
    if (!best || rank(run) > rank(*best) || (!Holds(best->held, tip) && NextAbove(best->held, tip)))
      best = &run;
  }
  if (!best) return request;
  request.run = best->run;
  if (best->run != own && tip == branch_.layout.SegmentStart(tip) && branch_.tip.point.timeline != 0 &&
      agreed_ != std::pair(best->run, tip) && Holds(best->held, tip - 1)) {
    --request.from;  // For CompareAtTip().
  }
  for (const RunSummary& run : catalog.runs) {
    if (usable(run) && rank(run) > rank(*best))
      request.until = std::min(request.until, NextAbove(run.held, tip).value_or(UINT64_MAX));
  }
  return request;
}

Result<> Follower::Offer(const std::vector<Frame>& frames) {
  const std::lock_guard writing(write_mutex_);
  for (const Frame& frame : frames) CompareAtTip(frame);
  if (frames.empty()) return {};
  if (const std::lock_guard lock(mutex_); frames.back().header().end <= branch_.tip.point.lsn && !lost_)
    return {};

  TRY(RebuildHasher());
  Result<> outcome;
  auto frame = frames.begin();
  for (size_t step = kFirstStep; outcome && frame != frames.end(); step *= 2) {
    Draft draft{branch_.tip.point, hasher_};
    for (const Lsn until = draft.tip.lsn + step; outcome && frame != frames.end() && draft.tip.lsn < until;)
      outcome = Extend(draft, *frame++);
    TRY(Commit(std::move(draft)));
  }
  return outcome;
}

// A frame that begins a WAL segment vouches for only one segment before it, and on a quiet plant that one can
// be the same in two histories. The frame that ends there vouches for two.
void Follower::CompareAtTip(const Frame& frame) {
  const FrameHeader& header = frame.header();
  const LogPoint& tip = branch_.tip.point;
  if (header.end != tip.lsn || tip.timeline == 0 || header.kind != FrameKind::kLog ||
      header.system_id != branch_.layout.system_id || !BeginsLeg(branch_, header) ||
      !frame.SignedBy(verifier_)) {
    return;
  }
  if (header.digest != tip.digest) return Refuse(header.place.segment.run, tip.lsn);
  const std::lock_guard lock(mutex_);
  agreed_ = {header.place.segment.run, tip.lsn};
}

void Follower::Refuse(RunId run, Lsn tip) {
  const std::lock_guard lock(mutex_);
  if (foreign_.insert(run).second)
    spdlog::warn("run {} contradicts the WAL held before {}", FormatRun(run), FormatLsn(tip));
}

Result<> Follower::Commit(Draft draft) {
  const auto advance = [&](Branch& branch) {
    for (const auto& [header, opened] : draft.frames) Advance(branch, header, opened.notes);
  };
  TRY(spool_->Sync());
  // Recover() finds frames again only in the runs that are on record.
  if (run_in_doubt_ || std::any_of(draft.frames.begin(), draft.frames.end(),
                                   [&](const auto& frame) { return BeginsLeg(branch_, frame.header); })) {
    Branch longer = branch_;
    advance(longer);
    TRY(Save(longer));
  }

  hasher_ = std::move(draft.hasher);
  const std::lock_guard lock(mutex_);
  advance(branch_);
  for (Accepted& frame : draft.frames) {
    if (fresh_bytes_ + frame.opened.content.size() > kMaxFresh) break;
    fresh_bytes_ += frame.opened.content.size();
    fresh_.push_back(std::move(frame));
  }
  if (lost_ && Holds(spool_->Held(branch_.LegAt(*lost_)->first), *lost_)) lost_.reset();
  changed_.Notify();
  return {};
}

// After a start the digest is computed afresh from the bytes held. If some are lost, that waits until they
// are back.
Result<> Follower::RebuildHasher() {
  if (hasher_) return {};
  const LogPoint& tip = branch_.tip.point;
  if (tip.timeline == 0) return {};
  const Lsn start = branch_.layout.SegmentStart(tip.lsn);
  LogHasher hasher(branch_.layout.segment_bytes, start,
                   start == tip.lsn ? tip.digest.current : tip.digest.previous);
  for (Spool::Cursor cursor; hasher.position() < tip.lsn;) {
    const auto chunk = TRY(ReadHeld(hasher.position(), cursor));
    if (!chunk) return {};
    hasher.Add(chunk->bytes);
  }
  if (start != tip.lsn && hasher.digest() != tip.digest) {
    return Fail("this mirror's own WAL does not match its record of it", "run `pgdiode reseed`");
  }
  hasher_ = std::move(hasher);
  return {};
}

Result<> Follower::Extend(Draft& draft, const Frame& frame) {
  const FrameHeader& header = frame.header();
  const RunId run = header.place.segment.run;
  const Branch& branch = branch_;
  const LogPoint tip = draft.tip;
  if (header.kind != FrameKind::kLog || header.system_id != branch.layout.system_id || header.start > tip.lsn)
    return {};
  const bool extends = header.end > tip.lsn;
  // A frame that is needed again, or that the database files depend on, must come from the run on record.
  if (!extends || tip.lsn < branch.pinned_until) {
    const auto leg = branch.LegAt(extends ? tip.lsn : header.end - 1);
    if (!leg || leg->first != run || header.end > leg->second || (!extends && spool_->Holds(header.place)))
      return {};
  }
  if (!frame.SignedBy(verifier_)) {
    return Fail(fmt::format("a frame at {} is not signed by historian \"{}\"", FormatLsn(header.start),
                            verifier_.historian()),
                "check that this mirror's key file is of the same set as the sender's");
  }
  if (!extends) return spool_->Put(frame);
  if (tip.timeline == 0) draft.hasher.emplace(branch.layout.segment_bytes, tip.lsn, header.digest.previous);
  if (!draft.hasher || foreign_.contains(run)) return {};

  Frame::Opened opened = TRY(frame.Open());
  LogHasher hasher = *draft.hasher;
  hasher.Add(ByteView(opened.content).subspan(tip.lsn - header.start));
  if (hasher.digest() != header.digest || header.timeline < tip.timeline) {
    Refuse(run, tip.lsn);
    return {};
  }
  TRY(spool_->Put(frame));
  draft.hasher = std::move(hasher);
  draft.tip = header.point();
  draft.frames.push_back({header, std::move(opened)});
  return {};
}

// In such an order that the origin never names a run that the saved branch lacks.
Result<> Follower::Save(const Branch& branch) {
  if (run_in_doubt_ && pgdata_) TRY(Origin::Of(branch_).Save(disk_, *pgdata_));
  const bool new_run = Origin::Of(branch) != Origin::Of(branch_);
  run_in_doubt_ |= new_run;
  TRY(Create(disk_, directory_, branch));
  if (new_run && pgdata_) TRY(Origin::Of(branch).Save(disk_, *pgdata_));
  run_in_doubt_ = false;
  saved_tip_ = branch.tip.point.lsn;
  return {};
}

Result<> Follower::Maintain(Lsn needed) {
  std::unique_lock writing(write_mutex_);
  std::unique_lock lock(mutex_);
  const WalLayout layout = branch_.layout;
  needed = layout.SegmentStart(std::min({needed, read_to_, branch_.tip.point.lsn}));
  const Lsn keep = needed - std::min<Lsn>(needed, layout.segment_bytes);
  while (branch_.legs.size() > kMaxLegs && branch_.legs[1].from <= keep)
    branch_.legs.erase(branch_.legs.begin());
  const Branch branch = branch_;
  lock.unlock();

  // Recover() starts from the saved tip, so nothing after the tip that was saved before may go.
  const Lsn drop_before = std::min(keep, saved_tip_);
  auto saved = branch.tip.point.lsn == saved_tip_ ? Result<>() : Save(branch);
  writing.unlock();
  for (const RunSummary& run : spool_->Runs()) {
    for (const SegmentId& id : spool_->Segments(run.run)) {
      const uint64_t stop = spool_->Index(id).stop();
      if (stop > drop_before || (stop == 0 && run.run == branch.legs.back().run)) break;
      TRY(spool_->Drop(id));
    }
  }
  return saved;
}

Result<std::optional<WalFeed::Chunk>> Follower::ReadHeld(Lsn from, Spool::Cursor& cursor) {
  std::unique_lock lock(mutex_);
  const Lsn tip = branch_.tip.point.lsn;
  const auto leg = branch_.LegAt(from);
  lock.unlock();
  if (from >= tip) return std::nullopt;
  if (!leg)
    return Fail(fmt::format("the standby asks for WAL at {}, from before its base copy", FormatLsn(from)),
                "run `pgdiode reseed`");

  const auto frame = TRY(spool_->Read(leg->first, from, cursor));
  if (!frame) {
    lock.lock();
    lost_ = from;
    return std::nullopt;
  }
  const FrameHeader& header = frame->header();
  CHECK(header.start <= from && header.end <= std::min(tip, leg->second));
  Bytes bytes = TRY(Content(*frame));
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(from - header.start));
  return Chunk{header.timeline, from, std::move(bytes)};
}

Result<Bytes> Follower::Content(const Frame& frame) {
  std::unique_lock lock(mutex_);
  while (!fresh_.empty() && fresh_.front().header.end <= frame.header().end) {
    Accepted oldest = std::move(fresh_.front());
    fresh_.pop_front();
    fresh_bytes_ -= oldest.opened.content.size();
    if (oldest.header.place == frame.header().place) return std::move(oldest.opened.content);
  }
  lock.unlock();
  return TRY(frame.Open()).content;
}

Result<std::optional<WalFeed::Chunk>> Follower::Read(Lsn from, Instant deadline, std::stop_token stop) {
  {
    const std::lock_guard lock(mutex_);
    read_to_ = from;
  }
  for (;;) {
    const uint64_t seen = changed_.count();
    std::unique_lock reading(read_mutex_);
    auto chunk = TRY(ReadHeld(from, cursor_));
    reading.unlock();
    if (chunk || stop.stop_requested() || Now() >= deadline) return chunk;
    changed_.Wait(seen, deadline, stop);
  }
}

WalFeed::End Follower::end() {
  const std::lock_guard lock(mutex_);
  return {std::max(branch_.tip.point.timeline, branch_.first_timeline), branch_.tip.point.lsn};
}

std::string Follower::History(Timeline timeline) {
  const std::lock_guard lock(mutex_);
  const auto history = branch_.histories.find(timeline);
  return history == branch_.histories.end() ? "" : history->second;
}

Follower::View Follower::view() const {
  const std::lock_guard lock(mutex_);
  const Lsn tip = branch_.tip.point.lsn;
  return {branch_.layout.system_id,
          branch_.tip,
          branch_.LegAt(tip)->first,
          tip < branch_.pinned_until,
          foreign_,
          lost_,
          branch_.legs};
}

bool Follower::View::Includes(const Shown& shown) const {
  if (shown.system_id != system_id) return false;
  Lsn leg_end = tip.point.lsn;
  for (auto leg = legs.rbegin(); leg != legs.rend() && leg_end >= shown.lsn; ++leg) {
    if (leg->run == shown.run) return true;
    leg_end = std::min(leg_end, leg->from);
  }
  return false;
}

Branch Follower::branch() const {
  const std::lock_guard lock(mutex_);
  return branch_;
}

std::string Follower::inventory() const {
  const std::lock_guard lock(mutex_);
  return branch_.inventory;
}

}  // namespace pgdiode
