#pragma once

#include <future>
#include <optional>
#include <stop_token>
#include <string>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/result.h"
#include "pgformat/lsn.h"
#include "primary/connection.h"
#include "primary/failover/confirmer.h"
#include "primary/nudge.h"
#include "primary/plant_config.h"
#include "primary/replication.h"
#include "primary/slots/repair_slot.h"
#include "primary/slots/slot_owner.h"
#include "primary/stream/server_clock.h"
#include "primary/watchdog.h"

namespace pgdiode {

// Error::code for WAL that the server no longer has.
inline constexpr const char* kWalRemoved = "58P01";
// The same for WAL that it has, but cut short or invalid.
inline constexpr const char* kWalDamaged = "XX001";

struct Slot {
  Lsn restart_lsn = 0;    // The slot keeps the WAL from the start of this position's segment.
  bool created = false;   // It was missing or lost, so earlier WAL may be gone.
  uint64_t moved_by = 0;  // See NoteMover().
  Lsn repair_lsn = 0;     // Of the slot for repair, if there is one.
};

struct StreamEvent {
  enum class Kind { kData, kIdle /* The deadline came, or news other than WAL. */ };

  Kind kind = Kind::kIdle;
  Lsn start = 0;   // Of `bytes`. Data is contiguous from where streaming started.
  ByteView bytes;  // Valid until the next call.
  // The end of the WAL that may be read. Every commit that had returned by heard() lies before it. Set for
  // every kind.
  Lsn server_end = 0;
  bool shutting_down = false;  // The server is known to be waiting for its sessions to end.
};

// The plant's writable server, as the source of WAL. It gives none that a synchronous standby has yet to
// confirm. For one thread at a time. After any error, connect anew.
class Primary {
 public:
  // Fails with kUnsafe if the server's version, its settings or the role will not do.
  static Result<Primary> Connect(const PrimaryConfig& config, const std::stop_token& stop);

  // These three are as of connecting.
  const WalLayout& layout() const { return identity_.layout; }
  Timeline timeline() const { return identity_.timeline; }
  Lsn flushed() const { return identity_.flushed; }
  // When the server started, in microseconds. Every sender that it serves until it stops reads the same.
  uint64_t life() const { return replication_.life(); }

  // The server's clock less Now(), as the stream last showed it. The epoch before its first message.
  WallTime clock_origin() const { return clock_.origin(); }

  // The date of the last event's `server_end`. It is renewed about twice a second while all is well.
  Instant heard() const { return std::min(word_.as_of, last_heard_); }

  // From now on the slot is marked as this sender's, and one that another has marked is refused.
  void SetSlotOwner(SlotOwner owner) { owner_ = std::move(owner); }
  // Makes the slot if it is missing or lost: a temporary one, if the server has no limit. Not while
  // streaming.
  Result<Slot> EnsureSlot();
  // A timeline's history file, for ParseTimelineHistory(). Empty for timeline 1. Not while streaming.
  Result<std::string> History(Timeline timeline);
  // Whether the server can still read the WAL at `start`, which is before flushed(). Not while streaming.
  Result<bool> HasWal(Timeline timeline, Lsn start);

  // Fails if its commits wait for a synchronous standby that does not confirm them.
  Result<> ProveInService();

  // Streams through the slot. If already streaming, it stops that first. This, or a later Read(), fails with
  // kWalRemoved if the WAL is no longer there, and with kUnconfirmed if a synchronous standby is away.
  // The caller must leave an old timeline by itself, since the server may send it beyond its true end.
  //
  // A new slot begins at the last checkpoint, which may be after WAL that is still needed. So one that has
  // never been moved goes back to `start`, once the server has shown that it has that WAL.
  Result<> StartStreaming(Timeline timeline, Lsn start);
  // Returns the next event, by `deadline` at the latest. It also answers the server, so call it at least
  // every few seconds: the server drops a client after 10 s of silence, lest it hold up a shutdown.
  Result<StreamEvent> Read(Instant deadline);
  // For any thread: makes a Read() that is waiting, or the next that would, return at once.
  std::function<void()> Interrupter() const;
  // For a caller that can take no WAL for now. It stops streaming, since a stream that is not read would hold
  // the server up, and gives an idle event at `deadline`. StartStreaming() goes on, in the same life.
  Result<StreamEvent> Pause(Instant deadline);
  // Lets the server recycle the WAL before `lsn`. It never moves the slot back, nor past what was read.
  void Keep(Lsn lsn) { keep_ = std::max(keep_, lsn); }
  // But a RepairSlot keeps the WAL from `lsn` on, which Keep() must not have passed before the first such
  // call. With nothing, it keeps none.
  void KeepForRepair(std::optional<Lsn> lsn) { repair_slot_.Want(lsn); }
  RepairSlot::State repair_slot() const {
    return temporary_ ? RepairSlot::State::kRefused : repair_slot_.state();
  }
  // Records on the server that only this run of the log moves the slot from now on, or with 0 that any may. A
  // restore takes the record back with the slot. None is made if it would take the last free slot.
  Result<> NoteMover(uint64_t run);

 private:
  Primary(PrimaryConfig config, std::stop_token stop, Connection replication, const ServerIdentity& identity,
          std::shared_ptr<const Nudge> nudge);

  Result<Connection> OpenSql() const;
  Result<Lsn> SlotPosition() const;
  Result<Lsn> Unmarked(Lsn position) const;
  Result<> PlaceSlot();
  Result<> StopStreaming();
  Result<> ArmWatchdog();
  Error NoteRefusal(Error error);
  bool WordIsNewer() const;
  Result<> SendStatus(Instant now);
  Result<> YieldToShutdown(Instant now);
  Result<> TakeMessage(ByteView message);
  Result<> AwaitClearance(Instant deadline);
  StreamEvent Release();
  StreamEvent Event(StreamEvent::Kind kind) const;
  Error TakeEndOfStream();

  PrimaryConfig config_;
  std::stop_token stop_;
  RepairSlot repair_slot_;  // Its end may wait for the server, so the stream must end first.
  Connection replication_;
  ServerIdentity identity_;
  std::shared_ptr<const Nudge> nudge_;
  bool temporary_ = false;  // The slot is.
  std::optional<SlotOwner> owner_;

  bool streaming_ = false;
  std::unique_ptr<Watchdog> watchdog_;
  std::unique_ptr<Confirmer> confirmer_;
  Confirmer::Word word_;
  Lsn received_ = 0;  // And given to the caller.
  ByteView held_;     // The rest of the last message. What follows it waits in the socket and on the server.
  Lsn server_end_ = 0;
  Lsn keep_ = 0;  // Where the slot should be.
  Lsn kept_ = 0;  // Where it is.
  Instant status_due_;
  Instant status_at_;
  Instant wal_at_;  // When the last came.
  Instant last_heard_;
  ServerClock clock_;
  Instant shutdown_check_due_;
  std::future<bool> shutting_down_;
};

}  // namespace pgdiode
