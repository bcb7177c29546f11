#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "link/spool/digest_log.h"
#include "link/spool/segment_file.h"

namespace pgdiode {

struct RunSummary {
  RunId run = 0;
  RunFacts facts;
  Intervals held;  // Positions.

  bool CompleteCopy() const { return facts.copy_size > 0 && ReachFrom(held, 0) == facts.copy_size; }
};

// The passes that a copy builds on, newest first, each with the bytes of it that are needed. The last is null
// if `runs` lack it.
struct EarlierPass {
  RunId run = 0;
  uint64_t bytes = 0;
  const RunSummary* held = nullptr;
};
std::vector<EarlierPass> EarlierPasses(const RunSummary& copy, const std::vector<RunSummary>& runs);
// Whether `runs` hold all of a copy or a patch, with the passes that it builds on.
bool HasAllPasses(const RunSummary& copy, const std::vector<RunSummary>& runs);

// All the WAL of one cluster that `runs` hold.
Intervals HeldLog(const std::vector<RunSummary>& runs, uint64_t system_id);
// The same for any cluster.
Intervals AllWal(const std::vector<RunSummary>& runs);
// Adds `run` to `runs`, or to the entry that they have for it.
void AddRun(const RunSummary& run, std::vector<RunSummary>& runs);

// A directory of signed frames, found by run and position. Senders, receivers and mirrors each keep one.
//
// Every read is checked. A frame that turns out to be damaged is forgotten, which opens a hole for repair to
// fill. All methods are thread-safe, and none holds the lock while it waits for the disk.
class Spool {
 public:
  static Result<std::unique_ptr<Spool>> Open(Disk& disk, const Path& directory, const Verifier& verifier);

  // From now on, a DigestLog in `data_dir` is as durable as the frames. Only before other threads use it.
  Result<> KeepDigests(const Path& data_dir);

  // For a spool that is synced after every few frames. Its files then grow by zeros ahead of the frames, and
  // their indexes are written only when they grow, so most syncs cost the disk one write and one flush.
  // Only before other threads use it.
  void ExpectFrequentSyncs() { frequent_syncs_ = true; }

  // Stores a frame whose signature has been checked. It can be read at once, and is durable after Sync().
  Result<> Put(const Frame& frame);
  // After a failure, what was not yet durable is forgotten, because the kernel may have dropped it.
  Result<> Sync();

  // Speeds up reads that follow one another. For one thread at a time.
  class Cursor {
   public:
    // Keeps its place. An open file would keep an evicted segment on the disk.
    void CloseFile() { file_.reset(); }

   private:
    friend class Spool;
    // Where a frame begins.
    struct Mark {
      uint64_t position = 0;
      uint32_t symbol = 0;
    };
    // A mirror asks again for frames that are still on their way to it.
    static constexpr size_t kMaxMarks = 64;

    void Note(const FrameHeader& header);

    SegmentId segment_;
    std::vector<Mark> marks_;  // Around the last frames that were read, in order.
    std::shared_ptr<File> file_;
  };
  // The frame that holds `position`, or nothing if that is in a hole.
  Result<std::optional<Frame>> Read(RunId run, uint64_t position, Cursor& cursor);
  // That frame and those after it, up to `until`, a hole, or about 4 MB.
  Result<std::vector<Frame>> ReadBatch(RunId run, uint64_t from, uint64_t until, Cursor& cursor);

  // The symbols of `range`. Those of held frames are checked, and the rest are whatever PutLoose() left.
  // Returns the ones that were held, too.
  struct Block {
    Bytes symbols;
    Intervals held;
  };
  static constexpr const char* kBadRange = "bad range";  // Error::code: it cuts through a sound frame.
  Result<Block> ReadBlock(const SymbolRange& range);
  // Stores symbols whose frame is not yet whole. They count for nothing until the frame is Put().
  Result<> PutLoose(const SymbolRange& range, ByteView symbols);

  bool Holds(const SymbolRange& range) const;
  SegmentIndex Index(const SegmentId& id) const;
  std::vector<SegmentId> Segments(RunId run) const;
  std::vector<RunSummary> Runs() const;  // In the order of their ids.
  Intervals Held(RunId run) const;
  void Stamp(const SegmentId& id, const Stamps& stamps);

  struct Extent {
    SegmentId id;
    uint64_t start = 0;  // Positions.
    uint64_t stop = 0;
    uint64_t bytes = 0;
  };
  // The first segments of a run whose frames end after `position`, in order.
  std::vector<Extent> Extents(RunId run, uint64_t position, size_t most = SIZE_MAX) const;

  // The lowest-numbered segment of a run.
  std::optional<SegmentId> Oldest(RunId run) const;
  std::optional<SegmentId> Newest(RunId run) const;
  Result<> Drop(const SegmentId& id);

  // Checks the segment after the one checked last, so that rot is found while it can still be repaired.
  void ScrubNext();
  static constexpr Duration kScrubInterval = 10s;  // 150 GB a day.

  uint64_t bytes() const { return bytes_; }
  uint64_t RunBytes(RunId run) const;
  // How many times damage has been found.
  uint64_t damage() const { return damage_; }

 private:
  struct Segment {
    SegmentIndex index;
    Intervals blocks;  // Of the file, that take space.
    uint64_t bytes = 0;
  };
  struct Run {
    RunFacts facts;
    Intervals held;
    uint64_t bytes = 0;
    std::map<uint32_t, Segment> segments;
    std::map<uint64_t, uint32_t> by_stop;  // Segment numbers, by the position at which their frames end.
  };
  struct Unsynced {
    std::shared_ptr<File> file;
    std::vector<Stretch> before;  // What the segment held when it was last synced.
    bool stamped = false;
    bool needs_index = false;        // More has happened than frames that were written over zeros.
    uint64_t bytes = 0;              // Written.
    std::vector<SymbolRange> found;  // Frames that another process wrote, and may not have synced.
  };

  class Turn;

  Spool(Disk& disk, Path directory, Verifier verifier)
      : disk_(disk), directory_(std::move(directory)), verifier_(std::move(verifier)) {}

  Path PathOf(const SegmentId& id) const { return directory_ / SegmentFileName(id); }
  Result<> Load(const SegmentId& id);
  Result<std::shared_ptr<File>> OpenToRead(const SegmentId& id);
  Result<> Write(const SymbolRange& range, ByteView bytes, const FrameHeader* header);
  Result<> SyncSegment(const SegmentId& id, const Unsynced& unsynced, const SegmentIndex& index);
  void Rescan(const SegmentId& id);

  // These need the lock.
  const Segment* Find(const SegmentId& id) const;
  Segment& Touch(const SegmentId& id, bool needs_index = true);
  bool IsAllocated(const SegmentId& id, uint64_t end) const;
  void Grow(const SegmentId& id, uint64_t from, uint64_t to);
  void AddFrame(const FrameHeader& header);
  void SetStretches(const SegmentId& id, std::vector<Stretch> stretches);

  Disk& disk_;
  const Path directory_;
  const Verifier verifier_;
  std::optional<DigestLog> digests_;
  bool frequent_syncs_ = false;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<uint64_t> damage_ = 0;

  std::mutex sync_mutex_;  // A Sync() must not return while another has taken its segments and not finished.
  mutable std::mutex mutex_;
  std::map<RunId, Run> runs_;
  std::map<SegmentId, Unsynced> unsynced_;
  std::set<SegmentId> unindexed_;  // Those with synced frames that their file's index lacks.
  uint64_t last_sync_bytes_ = 0;
  std::set<SegmentId> busy_;  // Those at which a thread has its Turn.
  std::condition_variable turn_ended_;
  bool directory_changed_ = true;
  uint64_t failed_syncs_ = 0;
  SegmentId scrubbed_;
};

}  // namespace pgdiode
