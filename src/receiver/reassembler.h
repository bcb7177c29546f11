#pragma once

#include <deque>

#include "receiver/solve_job.h"

namespace pgdiode {

// Collects symbols for every range that has holes, and says when one can be solved. It knows nothing of the
// sender's schedule, and treats both codes alike.
//
// Symbols wait on disk, source symbols in their place in the spool and repair in scratch files, so memory
// does not limit how many segments are in flight. For one thread at a time.
class Reassembler {
 public:
  // Begins with no symbols. To keep them under `scratch_limit` bytes, it gives up segments that are solved or
  // idle, and then those that have the least, so that one can be finished. A backfill's go before the live
  // log's.
  static Result<Reassembler> Open(Disk& disk, const Path& scratch, uint64_t scratch_limit, Spool& spool);

  // Returns whether the symbol was of any use. If the spool holds its range, it only waits for Sweep().
  Result<bool> Add(const Packet& packet, Instant now);

  // Whether it has fragments of that frame.
  bool Collects(const SymbolRange& frame) const;

  // A range that has enough symbols. Each job must be reported to Finish().
  bool HasJob(PacketType code) { return !ready_[code].empty(); }
  std::optional<SolveJob> NextJob(PacketType code);
  void Finish(const SolveJob& job, const Result<SolveJob::Outcome>& outcome);

  // Call about once a second, to notice holes that were filled by other means, or that no longer matter.
  void Sweep(Instant now, const std::function<bool(const SegmentId&, Instant since)>& evicted = {});

  // Gives up segments at once, if they take more. That forgets the overflows.
  void SetLimit(uint64_t scratch_limit, Instant now);
  // While a mirror waits for a backfill, its segments go last instead. It brings the live log's WAL too.
  void SetBackfillAwaited(bool awaited) { backfill_awaited_ = awaited; }
  // Segments whose symbols have again and again passed the limit by themselves.
  std::vector<SegmentId> TooLarge() const;
  void ForgetOverflows(const SegmentId& id) { overflows_.erase(id); }

  uint64_t scratch_bytes() const { return scratch_bytes_; }
  size_t open_segments() const { return segments_.size(); }

 private:
  using Key = std::pair<PacketType, SymbolRange>;
  struct Range {
    std::vector<SolveJob::Repair> repair;
    int64_t wanted = 0;   // Symbols to wait for before looking again.
    int64_t surplus = 0;  // The least excess of repair over holes that has not already failed.
    bool solving = false;
    Instant fed_at;
  };
  struct Segment {
    uint32_t symbol_size = 0;
    Intervals loose;
    uint64_t loose_bytes = 0;
    std::map<Key, Range> ranges;
    std::shared_ptr<File> scratch;  // Closed while idle.
    uint64_t scratch_bytes = 0;
    Instant fed_at;
  };

  Reassembler(Disk& disk, Path scratch, uint64_t scratch_limit, Spool& spool)
      : disk_(&disk), directory_(std::move(scratch)), scratch_limit_(scratch_limit), spool_(&spool) {}

  Result<> OpenScratch(const SegmentId& id, Segment& segment);
  Range* Find(const Key& key);
  void Examine(const Segment& segment, const Intervals& held, const Key& key, Range& range);
  void CountLoose(Segment& segment);
  void Close(SegmentId id);
  void MakeRoom(Instant now);

  Disk* disk_;
  Path directory_;
  uint64_t scratch_limit_;
  Spool* spool_;
  std::map<SegmentId, Segment> segments_;
  std::map<PacketType, std::deque<SymbolRange>> ready_;
  std::map<SegmentId, int> overflows_;
  uint64_t scratch_bytes_ = 0;
  uint64_t loose_bytes_ = 0;
  bool backfill_awaited_ = false;
};

}  // namespace pgdiode
