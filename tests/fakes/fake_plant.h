#pragma once

#include <array>
#include <deque>
#include <memory>
#include <random>

#include "primary/stream/old_wal.h"
#include "sender/log_source.h"
#include "tests/fakes/wal_history.h"

namespace pgdiode {

// A primary with a replication slot, and another for a spare sender. All that it writes is flushed at once.
// It must outlive its connections. For one thread.
class FakePlant {
 public:
  static constexpr WalLayout kSmallLayout{.system_id = 7001, .segment_bytes = 64 << 10, .page_bytes = 1024};

  explicit FakePlant(const WalLayout& layout = kSmallLayout, uint64_t seed = 1);

  // Writes a record with a payload of `bytes`, of which the share `noise` cannot be compressed.
  void Write(size_t bytes, double noise = 0.3);
  // Writes a commit record that no other history has, and returns its end.
  Lsn Commit();
  // Writes and commits records of up to `record_bytes` until the WAL has grown by `bytes`. Returns its end.
  Lsn Fill(uint64_t bytes, size_t record_bytes = 500, double noise = 0.3);
  // Writes about `bytes` of records with no commit. They depend only on where they lie, so two histories can
  // share them. Returns their end.
  Lsn Import(uint64_t bytes, double noise = 0.3);
  void SwitchSegment();
  // Recycles the segments before this one that the slot does not keep. A slot that would keep more than
  // `slot_limit` bytes is lost, as under max_slot_wal_keep_size.
  void Checkpoint(uint64_t slot_limit = UINT64_MAX);
  // From now on no checkpoint recycles any, as under a large wal_keep_size.
  void KeepAllWal() { keeps_all_wal_ = true; }

  // Fails while the plant is stopped. Read() never waits, and takes its deadline for the time.
  Result<std::unique_ptr<LogSource>> Connect(size_t slot = 0);
  Result<std::unique_ptr<OldWalSource>> ConnectForOldWal();
  void DropConnections() { ++connections_; }
  uint64_t streams_begun() const { return streams_begun_; }
  Lsn last_stream_start() const { return last_stream_start_; }
  // The connections so far go on with `copy`, which has just been made of this plant.
  void HandConnectionsTo(FakePlant& copy) {
    if (server_) *server_ = &copy;
  }
  void DropSlot();
  void TakeFreeSlots() { has_free_slots_ = false; }

  void Stop();
  // Flushes the first pages of a record of `bytes`, and takes no more writes. Connections can still read
  // them, until Stop() or Start().
  void CrashInsideRecord(size_t bytes);
  void Start();
  // For a copy of the plant that was started from its disks: none of its lives is one of the original's.
  void PartLives() { life_ += 1000; }
  // A standby that has the WAL up to `lsn` is promoted. It has no slot, and no segment before `oldest`'s.
  void Failover(Lsn lsn, Lsn oldest = 0);

  // Takes in what a copy of it, made before a failover, has written on the old history since.
  void NoteHistoryOf(const FakePlant& deposed) {
    histories_.at(deposed.histories_.size() - 1) = deposed.wal();
  }

  struct Image {
    size_t history = 0;
    Lsn end = 0;
    Lsn oldest = 0;
    Lsn redo = 0;
    std::array<std::optional<Lsn>, 4> slots;
    std::array<uint64_t, 2> movers{};
  };
  Image Snapshot() const {
    return {histories_.size() - 1, wal().RecordEnd(), oldest_, redo_, slots_, movers_};
  }
  // Goes back to a snapshot, and writes a second history from there on the same timeline.
  void Restore(const Image& image);

  // The same, and then does again all that it did after the snapshot. Only the times of its commits differ.
  void RestoreAndRepeat(const Image& image);

  bool writable() const { return running_ && !crashing_; }
  const WalLayout& layout() const { return wal().layout(); }
  const WalHistory& wal() const { return histories_.back(); }
  // Every history so far, with recycled WAL too. The last is the current one.
  const std::deque<WalHistory>& histories() const { return histories_; }
  Lsn flushed() const { return wal().end(); }
  Lsn oldest() const { return oldest_; }  // Of the WAL that has not been recycled.
  std::optional<Lsn> slot(size_t which = 0) const { return slots_.at(which); }
  std::optional<Lsn> repair_slot(size_t which = 0) const { return slots_.at(2 + which); }

 private:
  class Stream;
  class OldWal;

  WalHistory& Writable();
  void Resume(const Image& image, WalHistory history);

  std::mt19937_64 random_;
  std::deque<WalHistory> histories_;
  Lsn oldest_;
  bool keeps_all_wal_ = false;
  Lsn redo_;                                 // Of the last checkpoint. A new slot begins here.
  std::array<std::optional<Lsn>, 4> slots_;  // The two senders', and then their slots for repair.
  bool has_free_slots_ = true;
  std::array<uint64_t, 2> movers_{};  // As Slot::moved_by.
  uint64_t life_ = 1;
  bool running_ = true;
  bool crashing_ = false;
  std::shared_ptr<FakePlant*> server_;  // Of its connections.
  uint64_t streams_begun_ = 0;
  Lsn last_stream_start_ = 0;
  uint64_t connections_ = 0;  // Connections made under an earlier value are dead.
};

}  // namespace pgdiode
