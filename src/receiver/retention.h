#pragma once

#include <deque>
#include <map>

#include "base/thread.h"
#include "link/spool/spool.h"
#include "link/wire/beacon.h"
#include "receiver/log_needs.h"
#include "receiver/plant_history.h"

namespace pgdiode {

// How much WAL is worth collecting under a limit. Any more would soon go again.
inline uint64_t Collectable(uint64_t limit) { return limit / 8 * 7; }

// Holds a receiver's quota. It keeps the newest complete base copy and all later WAL for as long as they fit,
// and after that the newest WAL. No copy displaces WAL that is still to be read. Thread-safe.
class Retention {
 public:
  // `capacity` is what the spool may hold when nothing else takes room. A lower limit is taken to pass.
  Retention(Spool& spool, uint64_t capacity) : spool_(spool), capacity_(capacity) {}
  void SetCapacity(uint64_t capacity) { capacity_ = capacity; }

  // Never evicts the segment that the plant is writing. What goes for the quota's sake is not collected
  // again, unless no beacon had named its run yet, or it is WAL that turns out to be needed and to fit. What
  // goes for a full disk is collected again after EndShortage().
  enum class Reason { kQuota, kDiskFull };
  Result<> Trim(uint64_t limit, const std::optional<Beacon>& beacon, Instant now,
                Reason reason = Reason::kQuota);
  void EndShortage();
  // Takes the segment's holes, and all of its run before them, for evicted. False while it holds nothing that
  // tells where they end.
  bool GiveUp(const SegmentId& id, Instant now);

  // What has been evicted of a run, and so must not be collected again.
  struct Floor {
    uint32_t segment = 0;
    uint64_t position = 0;
    RunFacts facts;
    uint32_t symbols =
        0;  // Of the segment before `segment`. Any after these were never here, and are still wanted.
    Instant at;
  };
  Floor FloorOf(RunId run) const;
  bool Refuses(const SymbolRange& range) const;
  bool EvictedSince(const SegmentId& id, Instant since) const;
  // Whether needed WAL has just had to go. To fetch it again at once would only push out more.
  bool Crowded(Instant now) const;
  // By run, and under 0 EvictedTo().
  std::map<RunId, uint64_t> FloorPositions() const;
  // The highest floor in the plant's present history.
  Lsn EvictedTo() const;
  // Whether a mirror waits for WAL that the sender can still send, and that has been evicted here, or of
  // which much has never arrived.
  bool BackfillAwaited() const;
  // Leaves out the runs of histories that the plant had left by the last Trim().
  std::vector<RunSummary> OfPresentHistory(std::vector<RunSummary> runs) const;

  // As in LogNeeds.
  void NoteMirrors(std::vector<Shown> mirrors);
  void NoteFetch(RunId run, uint64_t from, Instant now);
  // The WAL of the latest import, and the position from which a mirror has yet to read it, if any.
  void NoteImport(const Interval& wal, std::optional<Lsn> unread_from);
  // Evicts towards `limit`, but only what lies before the latest import and is of no use to any mirror. A
  // copy may also displace an earlier one.
  Result<> MakeRoomForImport(uint64_t limit, const std::optional<Beacon>& beacon, Instant now,
                             bool of_copy = false);
  // It is kept as one that is arriving is, and whatever was evicted of it may be stored again.
  void NoteImportedCopy(const std::vector<RunId>& passes);
  // Runs that may be a clone's. What was evicted of them is not collected again, so it needs no room.
  void Disown(std::set<RunId> runs);

  // Whether an empty mirror could be built from this receiver alone, and reach the present. Only the plant
  // can tell of a gap after the last WAL held, so this is false until it has been heard.
  bool CanSeed() const;
  // Whether the quota has cost it its last copy, or the first WAL of that.
  bool LostLastCopy() const;

 private:
  // A segment of WAL that raised its run's floor.
  struct Eviction {
    RunId run = 0;
    Floor before;
    Lsn stop = 0;
    uint64_t bytes = 0;
  };

  enum class Worth;
  struct Victim {
    RunSummary run;
    SegmentId id;
    Worth worth;
  };

  void NoteCurrent(const Beacon& beacon);
  void ForgetFloor(RunId run);
  bool InPresentLog(RunId run, const Floor& floor) const;
  Result<> Evict(const RunSummary& run, const SegmentId& id, uint64_t limit, Instant now);
  SegmentId LastToBeRead(const SegmentId& oldest, const Beacon& beacon) const;
  template <typename Predicate>
  void ForgetEvictions(Predicate which);
  Lsn NeededFrom(uint64_t limit, const Beacon& beacon, Instant now);
  bool MakeCollectable(Lsn from, uint64_t room);
  bool Stranded(const RunSummary& copy) const;
  bool Repeats(const RunSummary& log, Lsn stop, const std::vector<RunSummary>& runs) const;
  // It passes over WAL that reaches beyond `until`.
  std::optional<Victim> NextToEvict(uint64_t limit, const std::optional<Beacon>& beacon, Lsn needed_from,
                                    Instant now, Lsn until = UINT64_MAX) const;

  Spool& spool_;
  std::atomic<uint64_t> capacity_;
  std::mutex trim_mutex_;
  mutable std::mutex mutex_;
  std::map<RunId, Floor> floors_;
  std::deque<Eviction> evictions_;    // The latest, as far as the quota could hold them again.
  uint64_t evicted_bytes_ = 0;        // Of those.
  std::map<RunId, Lsn> sender_ends_;  // Where the sender's part of an older run with a floor ends, or 0.
  LogNeeds needs_;
  PlantHistory history_;
  Instant crowded_until_;
  Interval imported_;
  Lsn awaited_from_ = UINT64_MAX;  // The lowest position of a mirror that the sender can still send.
  std::optional<Lsn> import_unread_from_;
  std::vector<RunId> imported_passes_;
  std::set<RunId> disowned_;
  std::set<RunId> squeezed_;           // Runs whose floors a full disk has raised.
  std::optional<Beacon> beacon_;       // The last that Trim() was given.
  std::optional<Beacon> plants_word_;  // The last of those that said what the sender holds.
};

}  // namespace pgdiode
