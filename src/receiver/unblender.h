#pragma once

#include <deque>
#include <list>

#include "receiver/blend_job.h"
#include "receiver/retention.h"

namespace pgdiode {

// Collects symbols for every blend that has a part with holes, and says when one is worth solving. A solve
// gives the places where only one part has a hole, which often frees other blends.
//
// Symbols wait on disk, and a blend takes a kilobyte or two of memory. For one thread at a time.
class Unblender {
 public:
  // Begins with no blends. The oldest are given up to keep their files under `scratch_limit` bytes.
  static Result<Unblender> Open(Disk& disk, const Path& scratch, uint64_t scratch_limit, Spool& spool);

  // Takes a recipe or a blend's symbol, and returns whether it was of any use.
  Result<bool> Add(const Packet& packet, const Retention& retention, Instant now);
  // False for most packets that Add() would find useless, and quicker.
  bool Wants(const Packet& packet) const;

  // Each job must be reported to Finish().
  bool HasJob() const { return !ready_.empty(); }
  std::optional<BlendJob> NextJob();
  void Finish(const BlendJob& job, const Result<SolveJob::Outcome>& outcome);

  // Call about once a second, to notice holes that were filled by other means, and parts that were evicted.
  void Sweep(const Retention& retention, Instant now);

  // Gives up blends at once, if they take more.
  void SetLimit(uint64_t scratch_limit);
  // Gives up the oldest blends, until that many bytes are free or none is left.
  void Free(uint64_t bytes);
  uint64_t scratch_bytes() const { return scratch_bytes_; }

 private:
  using Symbol = std::pair<SegmentId, uint32_t>;
  struct Blend {
    Recipe recipe;
    Instant opened_at;
    std::list<SymbolRange>::iterator in_order;
    uint32_t holes = 0;
    uint32_t symbols = 0;
    uint32_t surplus = 0;         // The least excess of symbols over holes that has not already failed.
    std::vector<Symbol> awaited;  // Some whose holes clash. It is looked at again when one turns up.
    Intervals trying;  // The places that the solve under way will give, unless that is all of them.
    Intervals tried;   // The places that a solve has given all that it could.
    bool solving = false;
  };
  using Blends = std::map<SymbolRange, Blend>;

  Unblender(Disk& disk, Path scratch, uint64_t scratch_limit, Spool& spool)
      : disk_(&disk), directory_(std::move(scratch)), scratch_limit_(scratch_limit), spool_(&spool) {}

  bool AddRecipe(const Packet& packet, const Retention& retention, Instant now);
  bool HoldsAll(const Recipe& recipe) const;
  bool Spoiled(const Recipe& recipe, const Retention& retention) const;
  Path PathOf(const SymbolRange& name) const;
  Result<std::shared_ptr<File>> Scratch(const SymbolRange& name);
  void Examine(Blends::iterator entry);
  void Wake(const SymbolRange& filled);
  void StopWaiting(Blends::iterator entry);
  void Close(Blends::iterator entry);
  void ShrinkTo(uint64_t bytes);

  Disk* disk_;
  Path directory_;
  uint64_t scratch_limit_;
  Spool* spool_;
  Blends blends_;
  std::list<SymbolRange> order_;  // The oldest first.
  std::set<std::pair<Symbol, SymbolRange>> awaited_;
  std::deque<SymbolRange> ready_;
  std::map<SymbolRange, std::shared_ptr<File>> open_files_;
  SymbolRange swept_;
  std::optional<Instant> warned_at_;
  uint64_t scratch_bytes_ = 0;
};

}  // namespace pgdiode
