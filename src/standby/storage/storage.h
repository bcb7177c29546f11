#pragma once

#include "standby/feed/wal_feed.h"
#include "standby/storage/wal_memory.h"
#include "standby/storage/write_back.h"

namespace pgdiode {

// Keeps the disk off the way from a commit to its readers, for one postmaster. The library in
// pgext/shim is its other half.
//
// pg_wal is in memory and holds only what replay has yet to pass. The durable log is the feed's, and the rule
// of a write-ahead log holds for that: PostgreSQL changes no page on the disk before pg_control says that
// replay must get so far, and it cannot write pg_control before the feed has made that WAL durable. So after
// a power cut the mirror's own disk is enough to make the files consistent. Thread-safe.
class Storage {
 public:
  // Empties pg_wal, and waits for the little WAL that the server must find there. `feed` outlives the result.
  static Result<std::unique_ptr<Storage>> Open(const Path& pgdata, const WalLayout& layout, WalFeed& feed,
                                               const std::stop_token& stop);
  // Call only once the server has ended.
  ~Storage();

  // For Postmaster::Start().
  const std::vector<int>& descriptors() const { return descriptors_; }
  StandbyBoard& board() const { return board_; }
  // Earlier starts have had the WAL up to here.
  Lsn given_before() const { return given_before_; }

  // Call just before that WAL is sent.
  void Expect(Timeline timeline, Lsn from, Lsn until);
  void NoteReplayed(Lsn replayed) { replayed_ = replayed; }

  // Whether a process of the server waits for us to sync or fetch WAL. It shows no wait event then.
  bool awaited() const { return board_.asked != board_.answered; }

  // After a failure the server must be ended at once, and can complete no restartpoint meanwhile.
  Result<> Check() const { return write_back_.AwaitPieces(0, {}); }

 private:
  Storage(Path pgdata, const WalLayout& layout, WalFeed& feed, WalMemory memory);

  Result<> ProvideCheckpoint(const std::stop_token& stop);
  Result<Lsn> ProvideRecord(Lsn start, const std::stop_token& stop);
  Result<> Restore(Timeline timeline, uint64_t number, const std::stop_token& stop);
  Result<WalFeed::Chunk> Fetch(Lsn from, Lsn until, Instant deadline, const std::stop_token& stop);
  Result<> PutOnDisk(const Path& path, Lsn at, ByteView bytes) const;
  void Answer(const std::stop_token& stop);
  void Tidy();

  const Path pgdata_;
  const WalLayout layout_;
  WalFeed& feed_;
  StandbyBoard& board_;
  const std::vector<int> descriptors_;
  const Lsn given_before_;
  Guarded<WalMemory> memory_;
  Guarded<std::vector<Path>> provided_;  // The checkpoint's pages, until the server streams.
  std::atomic<Lsn> replayed_ = 0;
  std::atomic<Lsn> given_ = 0;
  Lsn noted_ = 0;  // For Tidy().
  WriteBack write_back_;
  std::jthread answerer_;
  std::jthread tidier_;
  Threads chores_;
};

}  // namespace pgdiode
