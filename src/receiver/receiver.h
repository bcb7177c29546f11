#pragma once

#include "base/troubles.h"
#include "link/channel/messages.h"
#include "link/plants/roll_file.h"
#include "link/spool/space_limit.h"
#include "receiver/copy_takers.h"
#include "receiver/express_store.h"
#include "receiver/frame_check.h"
#include "receiver/frame_gatherer.h"
#include "receiver/known_mirrors.h"
#include "receiver/link_meter.h"
#include "receiver/loan.h"
#include "receiver/reassembler.h"
#include "receiver/retention.h"
#include "receiver/revoked_frames.h"
#include "receiver/testimonies.h"
#include "receiver/unblender.h"
#include "receiver/upstreams.h"

namespace pgdiode {

struct ReceiverSettings {
  Path data_dir;
  uint64_t quota = 0;  // In bytes, for the spool and the scratch files.
  Duration max_skew = 2s;
  Loan loan;
  std::function<uint64_t()> free_bytes = [] { return 0; };  // On its disk.
  uint64_t disk = 0;                                        // Its DiskId().
};

// The logic of `pgdiode receive`, with no sockets, clocks or threads of its own.
//
// A receiver stores every frame that the plant signed, and hands them out by run and position. It does not
// choose between runs or histories: each mirror does that against the bytes that it holds.
class Receiver {
 public:
  static constexpr Duration kTick = 250ms;
  static constexpr Duration kPeerInterval = 250ms;  // Between calls to a peer that had nothing we wanted.

  static Result<std::unique_ptr<Receiver>> Open(Disk& disk, const ReceiverSettings& settings,
                                                const KeyRing& link_key, const Verifier& verifier,
                                                Instant now);

  // For one thread at a time. `at` and `wall` are when the datagrams arrived. Live frames are rebuilt here,
  // from whatever either fibre brings.
  void Take(std::span<const ByteView> datagrams, Instant at, WallTime wall, size_t fibre = 0);

  // Everything below is thread-safe.

  // Whether a datagram with a key tag claims to be a beacon, an express report, or part of a missing live
  // frame. Nothing else needs Take() at once. It never waits for the disk.
  bool Awaits(ByteView datagram) const;

  // Solves one fountain range or blend, and returns false if none is ready. Several threads may do so at
  // once.
  bool Solve();
  const Signal& solve_work() const { return solve_work_; }

  // Call every kTick. Makes the spool durable and holds the quota. It waits for the disk.
  void Maintain(Instant now);

  Catalog Describe(const DescribeRequest& request, Instant now);
  const Signal& beacons_heard() const { return beacons_heard_; }
  // Reads what the spool lacks from the Upstreams. Otherwise it does not wait: if there is nothing yet, wait
  // for frames_stored().
  Result<std::vector<Frame>> Fetch(const FetchRequest& request, Spool::Cursor& cursor);
  const Signal& frames_stored() const { return frames_stored_; }
  // As FrameStore::at_end.
  bool IsAtEnd(RunId run, uint64_t position) const;

  // How to ask a peer for its catalog.
  DescribeRequest AskPeer(Instant now) const;
  // While our own fibre is silent: the request for what follows the live log.
  std::optional<FetchRequest> NextFrame(Instant now) const;
  // What to ask a peer for, most urgent first. Only NextFrame() waits. It is among them if the peer has that
  // frame, or has nothing else.
  std::vector<FetchRequest> Wanted(const Catalog& peer, Instant now, WallTime wall);
  Result<> CheckSigned(const Frame& frame);
  enum class Origin { kPeer, kMedia, kCopyImport /* Which has checked the frames, and syncs them itself. */ };
  Result<> Store(const std::vector<Frame>& frames, Origin origin);
  Upstreams& upstreams() { return upstreams_; }
  Guarded<ExpressStore>& express() { return express_; }
  bool FibreIsSilent(Instant now) const;

  // The next six are for an Import.
  // Keeps the WAL, once stored, for the mirrors that have yet to read it. For a while the spool may also grow
  // a little beyond its usual size, so that the plant's new WAL does not evict what follows the import.
  void NoteImport(const Interval& wal, Instant now);
  // Makes room if that costs no mirror anything. Returns whether `bytes` more can be kept for long.
  Result<bool> MakeRoomForImport(uint64_t bytes, Instant now, bool of_copy = false);
  void Vouch(std::span<const Frame> frames);
  void CountImported(size_t frames);
  // Adds to the WAL that imports have handed out since this receiver started, and returns all of that.
  Intervals NoteImportRead(const Intervals& wal);
  std::vector<MirrorPlace> Mirrors(const Interval& wal, Instant now) const;  // As KnownMirrors::For().
  std::vector<RunId> HeardRuns() const;                                      // As in BeaconTracker.
  // All the WAL of the plant's present history that a mirror can get here, now or once it has been repaired.
  Intervals Obtainable(uint64_t system_id);

  // These are for a CopyImport. Until its end, mirrors take the last of `passes` for a copy that is arriving.
  void BeginCopyImport(const std::vector<RunId>& passes, Lsn log_start, Instant now);
  void EndCopyImport(RunId last_pass);
  std::map<std::string, CopyTakers::Taker> Takers() const;
  Result<> SyncSpool() { return spool_->Sync(); }

  struct Counters {
    uint64_t packets = 0;  // That arrived, good or bad.
    uint64_t missed = 0;   // Gaps in the sender's count: lost on the link, damaged, or dropped by this host.
    uint64_t unneeded = 0;
    uint64_t malformed = 0;
    uint64_t other_version = 0;
    uint64_t other_key = 0;
    uint64_t bad_seal = 0;
    uint64_t replayed = 0;
    uint64_t bad_frame = 0;
    uint64_t disk_errors = 0;
    uint64_t frames_live = 0;
    uint64_t fountain_solves = 0;
    uint64_t blend_solves = 0;  // Of those.
    uint64_t fountain_retries = 0;
    uint64_t largest_solve = 0;       // In symbols that were missing.
    uint64_t most_open_segments = 0;  // With holes at one time.
    uint64_t frames_from_peers = 0;
    uint64_t frames_from_media = 0;
  };
  Counters counters() const { return counters_.Get(); }
  std::optional<HeardBeacon> beacon() const;
  ClockOffset offset() const;
  Roll roll() const;
  LinkMeter meter(size_t fibre = 0) const { return meters_.at(fibre).Get(); }
  // The WAL that is missing and that the sender can still repair, with what is merely on its way.
  Intervals RepairableHoles() const;
  // Those that an operator is told of. What a backfill has yet to bring from before all other WAL here was
  // never lost, as at a first installation. A mirror that waits for it says so itself.
  Intervals ReportedHoles() const;
  // The symbols that wait on disk until there are enough to solve.
  uint64_t ScratchBytes();
  uint64_t quota() const { return quota_; }                  // With what it has borrowed.
  uint64_t senders_quota() const { return senders_quota_; }  // 0 until the plant has been heard.
  const Spool& spool() const { return *spool_; }
  const Retention& retention() const { return retention_; }
  Troubles& troubles() { return troubles_; }

 private:
  static constexpr const char* kImportingName = "importing";
  // Of the room that it has, fountain symbols may take a half and blends a quarter.
  static constexpr uint64_t kRoomPerScratch = 2;
  static constexpr uint64_t kRoomPerBlends = 4;

  Receiver(Disk& disk, ReceiverSettings settings, std::unique_ptr<Spool> spool, Reassembler reassembler,
           Unblender unblender, const KeyRing& link_key, const Verifier& verifier, Instant now);

  void TakePacket(const Packet& packet, Instant at, WallTime wall, Counters& counted);
  void TakeBeacon(ByteView beacon, Instant at, WallTime wall, Counters& counted);
  void AnnounceBeacon(std::unique_lock<std::mutex>& lock);
  void TakeFragment(const Packet& packet, Instant at, Counters& counted);
  void PutOnDisk(const Packet& packet, Instant at, Counters& counted);
  Result<Verifier::Verdict> Keep(const Frame& frame);
  void SpillFragments(Instant now);
  void TakeBlend(const Packet& packet, Instant at, Counters& counted);
  bool SolveNext(PacketType code);
  bool SolveBlend();
  void NoteOutcome(PacketType code, uint64_t missing, const Result<SolveJob::Outcome>& outcome);
  uint64_t EvictionTarget() const;
  void MakeRoom(uint64_t bytes);
  Result<> Put(const Frame& frame);
  void Trim(uint64_t limit, Instant now);
  void NoteMirrors(Instant now);
  void Borrow();
  void HoldRoom(Instant now);
  void GiveUpHoles(Instant now);
  void NoteDiskError(const Error& error);
  Bytes EncodeState() const;
  void SaveImporting();
  void Save();
  bool SaveFindings();  // False if the disk fails.
  Result<> LoadRoll(ByteReader& old_findings);
  std::vector<RunSummary> Offered() const;
  Lsn CollectedFrom() const;

  Disk& disk_;
  const ReceiverSettings settings_;
  const Verifier verifier_;
  FrameCheck check_{verifier_};
  const KeepFrame keep_ = std::bind_front(&Receiver::Keep, this);
  std::unique_ptr<Spool> spool_;
  RevokedFrames revoked_{*spool_, verifier_};
  Retention retention_;
  Upstreams upstreams_{std::bind_front(&Receiver::CheckSigned, this)};
  std::array<PacketOpener, 2> openers_;  // One for each fibre, so that a twin is no replay.
  SymbolRange unneeded_;             // The last, in this Take(). The next packet is mostly of the same range.
  Guarded<FrameGatherer> gatherer_;  // Taken before `reassembler_`.
  Guarded<Reassembler> reassembler_;
  Guarded<Unblender> unblender_;
  Guarded<ExpressStore> express_;
  Guarded<Counters> counters_;
  std::array<Guarded<LinkMeter>, 2> meters_;
  Troubles troubles_;
  Signal solve_work_;
  Signal frames_stored_;
  Signal beacons_heard_;
  std::atomic<RunId> plants_run_ = 0;  // By the latest beacon.
  mutable std::atomic<bool> fetches_linger_ = false;
  std::atomic<bool> disk_failed_ = false;
  SpaceLimit space_;
  std::atomic<uint64_t> senders_quota_ = 0;
  uint64_t wanted_quota_ = 0;
  std::atomic<uint64_t> quota_;
  std::atomic<uint64_t> room_;               // The quota, or less while the disk is full.
  std::atomic<bool> squeezed_ = false;       // It is less.
  uint64_t scratch_room_ = settings_.quota;  // The room by which the scratch files were last limited.
  std::atomic<uint64_t> claimed_ = 0;        // For the frames that are being stored.
  std::optional<SegmentId> given_up_;
  std::atomic<Instant> maintained_at_;
  std::atomic<Instant> slack_until_;
  Instant sweep_at_;
  Instant scrub_at_;

  std::mutex save_mutex_;  // Taken before `mutex_`.
  Bytes saved_findings_;
  RollFile roll_file_;
  mutable std::mutex mutex_;
  BeaconTracker beacons_;
  Roll saved_roll_;  // Or the last that the disk refused.
  std::optional<Instant> fibre_heard_;
  Testimonies testimonies_;
  KnownMirrors mirrors_;
  CopyTakers takers_;
  std::set<RunId> importing_;
  Interval imported_;  // The WAL of the latest import.
  Intervals read_from_imports_;
};

}  // namespace pgdiode
