#include "receiver/import.h"

namespace pgdiode {
namespace {

constexpr Duration kStepInterval = 100ms;
// In this time peers notice the export and tell of their mirrors, and any mirror that wants it asks.
constexpr Duration kQuiet = 2s;
constexpr Duration kMirrorPatience = 10min;  // With one that runs and reads nothing, as while replay waits.
constexpr Duration kVaultPatience = 30s;     // It looks for late WAL between its snapshots.
constexpr int kMostReaders = 16;  // More fetches of one position are those of a mirror that cannot use it.

Error StillMissing(Lsn from, Lsn to) {
  return {
      fmt::format("WAL from {} to {} is still missing", FormatLsn(from), FormatLsn(to)),
      "export and import that too. A full receiver evicts more while the plant writes, so give a later --to"};
}

Error NotKept(const std::string& cause, const std::string& hint) {
  return {cause + ", and the receiver's spool.quota_mb has no room to keep the export", hint};
}

}  // namespace

Import::Import(Receiver& receiver, ImportRequest offer, FrameReader read, OnFrames on_new, Instant now)
    : receiver_(receiver),
      offer_(std::move(offer)),
      wal_(hull(AllWal(offer_.runs))),
      read_(std::move(read)),
      on_new_(std::move(on_new)),
      advanced_at_(now),
      source_(receiver.upstreams(), "", std::bind_front(&Import::Read, this)) {}

Duration Import::pause() const { return phase_ == Phase::kServing ? kStepInterval : 0s; }

Result<std::vector<Frame>> Import::ReadSigned(const FetchRequest& request) {
  std::vector<Frame> frames = TRY(read_(request));
  for (const Frame& frame : frames) TRY(receiver_.CheckSigned(frame));
  return frames;
}

Result<std::vector<Frame>> Import::Read(const FetchRequest& request) {
  if (failure_) return Fail(*failure_);
  auto frames = ReadSigned(request);
  if (!frames) failure_ = frames.error();
  if (!frames || frames->empty()) return frames;
  if (++times_read_[{request.run, request.from}] <= kMostReaders) was_read_ = true;
  std::vector<Frame> fresh;
  for (const Frame& frame : *frames) {
    const Interval wal(frame.header().start, frame.header().end);
    if (!contains(taken_[request.run], wal)) fresh.push_back(frame);
    taken_[request.run].add(wal);
  }
  // The import's own reads are the only ones that scout.
  if (!request.scouting)
    receiver_.NoteImportRead(
        Intervals(Interval(frames->front().header().start, frames->back().header().end)));
  receiver_.CountImported(fresh.size());
  on_new_(fresh);
  return frames;
}

// The receiver vouches for a run only on a signed frame, and forgets that unless the run is on offer.
Result<> Import::Begin(Instant now) {
  const std::vector<MirrorPlace> mirrors = receiver_.Mirrors(wal_, now);
  for_vault_ = !mirrors.empty() && std::ranges::all_of(mirrors, [&](const MirrorPlace& mirror) {
    return mirror.position >= wal_.upper();
  });
  source_.Offer(offer_.runs);
  for (const RunSummary& run : offer_.runs)
    receiver_.Vouch(TRY(source_.Read({.run = run.run, .from = run.held.begin()->lower(), .scouting = true})));
  receiver_.NoteImport(wal_, now);
  if (NextToStore()) TRY(receiver_.MakeRoomForImport(offer_.bytes, now));
  return {};
}

std::optional<FetchRequest> Import::NextToStore() const {
  std::optional<FetchRequest> next;
  for (const RunSummary& run : offer_.runs) {
    const Intervals lacking = run.held - receiver_.spool().Held(run.run);
    if (!lacking.empty() && (!next || lacking.begin()->lower() < next->from))
      next = {.run = run.run,
              .from = lacking.begin()->lower(),
              .until = lacking.begin()->upper(),
              .scouting = true};
  }
  return next;
}

// Returns whether to go on storing.
Result<bool> Import::StoreNext(Instant now) {
  const auto request = NextToStore();
  if (!request || !TRY(receiver_.MakeRoomForImport(0, now))) return false;
  const std::vector<Frame> frames = TRY(source_.Read(*request));
  uint64_t bytes = 0;
  for (const Frame& frame : frames) bytes += frame.header().place.bytes();
  // A disk that refuses the frames does not keep mirrors from reading them.
  return TRY(receiver_.MakeRoomForImport(bytes, now)) && receiver_.Store(frames, Receiver::Origin::kMedia) &&
         Holds(receiver_.spool().Held(request->run), request->from);
}

std::optional<Import::Obstacle> Import::FindObstacle(const std::vector<MirrorPlace>& mirrors, bool stored) {
  const uint64_t system_id = offer_.runs.front().facts.system_id;
  const Intervals obtainable = receiver_.Obtainable(system_id);
  const Intervals held = HeldLog(receiver_.spool().Runs(), system_id);
  // Until a mirror is beyond the export's end, the WAL that follows may yet be evicted.
  const Lsn goal = wal_.upper() + (Holds(held, wal_.upper()) ? 1 : 0);
  std::optional<Error> error;  // For the mirror that is furthest behind.
  Lsn lowest = UINT64_MAX;
  bool may_pass = false;
  for (const auto& [name, position, silence] : mirrors) {
    const bool running = silence < KnownMirrors::kStopped;
    // A stopped mirror may hold more than it last said. An earlier gap is no matter if this WAL is kept.
    const Lsn from = running && !stored ? position : std::max(position, wal_.lower());
    const Lsn reach = ReachFrom(obtainable, from);
    const std::optional<Lsn> next = reach <= wal_.upper() ? NextAbove(obtainable, reach) : std::nullopt;
    const bool lacks = !stored && position < goal;
    may_pass |= lacks && running && reach > position;
    if ((!next && !lacks) || from >= lowest) continue;
    lowest = from;
    error = next ? StillMissing(reach, *next)
                 : NotKept(fmt::format("mirror \"{}\" is not reading it", name),
                           "once every mirror that still needs it is running, go on with --from " +
                               FormatLsn(std::min(ReachFrom(held, from), wal_.upper() - 1)));
  }
  if (error) return Obstacle{*error, may_pass};
  if (stored) return std::nullopt;
  if (const auto peer = receiver_.upstreams().UnheardPeer()) {
    return Obstacle{NotKept(fmt::format("peer {} has not answered, so its mirrors may still need it", *peer),
                            "import it again once that peer is running")};
  }
  if (!mirrors.empty()) return for_vault_ ? FindUnread() : std::nullopt;
  return Obstacle{
      NotKept("no mirror is known to have read it", "import it again once the mirrors are running")};
}

// No vault tells a receiver what it needs.
std::optional<Import::Obstacle> Import::FindUnread() {
  Intervals unread = AllWal(offer_.runs) - receiver_.NoteImportRead({});
  unread -= HeldLog(receiver_.spool().Runs(), offer_.runs.front().facts.system_id);
  if (unread.empty()) return std::nullopt;
  const std::string from = FormatLsn(unread.begin()->lower());
  return Obstacle{NotKept(
      fmt::format("no mirror needs it, no vault has read the WAL from {} to {}", from,
                  FormatLsn(unread.rbegin()->upper())),
      "if `pgdiode past` shows that a vault lacks that WAL, start its mirror, and go on with --from " +
          from)};
}

Result<bool> Import::Step(Instant now) {
  if (phase_ == Phase::kNew) {
    TRY(Begin(now));
    phase_ = Phase::kStoring;
  }
  if (phase_ == Phase::kStoring && TRY(StoreNext(now))) return false;
  if (std::exchange(phase_, Phase::kServing) != Phase::kServing) advanced_at_ = now;
  TRY(source_.Read({}));  // The command and the receiver each learn that the other is still there.
  receiver_.NoteImport(wal_, now);

  const std::vector<MirrorPlace> mirrors = receiver_.Mirrors(wal_, now);
  Lsn positions = 0;
  for (const MirrorPlace& mirror : mirrors) positions += std::min(mirror.position, wal_.upper());
  if (was_read_.exchange(false) || positions > positions_) advanced_at_ = now;
  positions_ = std::max(positions_, positions);

  const bool stored = !NextToStore();
  const std::optional<Obstacle> obstacle = FindObstacle(mirrors, stored);
  if (stored && !obstacle) return true;
  const Duration quiet = for_vault_ && !stored ? kVaultPatience : kQuiet;
  if (now - advanced_at_ < (obstacle && obstacle->may_pass ? kMirrorPatience : quiet)) return false;
  if (obstacle) return Fail(obstacle->error);
  return true;
}

}  // namespace pgdiode
