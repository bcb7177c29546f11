#pragma once

#include <stop_token>

#include "past/vault/period_keys.h"
#include "past/vault/recent.h"
#include "past/vault/wal_format.h"

namespace pgdiode::vault {

// The files that a volume's catalogue lists.
Result<WalEntries> ReadCatalogue(const Period& period, uint32_t volume);

// One period's WAL, as it was when it was opened. It keeps one summary for each volume that has a catalogue,
// and reads the rest on demand. Thread-safe.
class PeriodWal {
 public:
  static Result<std::shared_ptr<PeriodWal>> Open(const Period& period);

  const Period& period() const { return period_; }
  const PeriodKeys& keys() const { return keys_; }
  // A file that is missing or damaged leaves a hole here only if no catalogue tells of it.
  const Intervals& held() const { return held_; }
  // Names a file whose loss has taken WAL out of held(), if it can tell of one.
  Result<> CheckUnbroken();
  // Nothing if there is no WAL.
  const std::optional<WalSummary>& total() const { return total_; }
  // The clocks, and the last record, at the end of the unbroken WAL that holds the byte before `end`.
  WalSummary KnownAt(Lsn end) const;
  // Without reading a file: a time after all the commits of that ClockStretch up to `lsn`.
  WallTime LatestCommitNear(Lsn lsn, uint32_t stretch) const;
  // Likewise, the latest time in the first file that reaches beyond `time`.
  WallTime LatestTimeNear(WallTime time, uint32_t stretch) const;

  // Whether the period is proven to have the WAL that `run` has before `end`.
  Result<bool> SharesHistory(RunId run, Lsn end);

  // Must be false up to some point in the WAL, and true from there on.
  using Reached = std::function<bool(const WalSummary&)>;
  // The first block that has `reached`, if one begins before `limit`.
  Result<std::optional<WalSummary>> FindBlock(const Reached& reached, Lsn limit = UINT64_MAX);
  // The number of the file that holds the byte at `lsn`.
  Result<uint32_t> FileHolding(Lsn lsn);
  Result<WalSummary> BlockHolding(Lsn lsn);
  Result<WalContext> ContextAt(Lsn lsn) { return WalContext::Load(period_, TRY(BlockHolding(lsn)).context); }
  // The frame that holds the byte at `lsn`. Its signature has not been checked.
  Result<std::shared_ptr<const Frame>> FrameHolding(Lsn lsn);
  // Gives that WAL in order, without checking its signatures.
  Result<> Read(Lsn from, Lsn end, const std::function<Result<>(ByteView)>& visit);
  // Reports each record from the one that starts at `from`, as far as they end by `end`.
  using OnRecord = std::function<void(const WalRecord&, ByteView whole)>;
  Result<> ForEachRecord(Lsn from, Lsn end, const OnRecord& visit, const std::stop_token& stop = {});
  // Feeds the scanner up to `end`.
  Result<> Scan(CommitScanner& scanner, Lsn end,
                const std::function<void(const CommitScanner::Record&)>& visit);

 private:
  struct Part : WalEntry {
    bool is_volume = false;
  };
  struct Located {
    uint32_t number = 0;
    std::shared_ptr<const WalFile> file;
    const WalEntry* block = nullptr;
  };

  explicit PeriodWal(Period period) : period_(std::move(period)) {}

  Result<> AddVolume(uint32_t volume, bool first);
  Result<std::optional<WalEntry>> FindFile(const Reached& reached);
  Result<Located> Locate(uint32_t number, const Reached& reached);

  const Period period_;
  const PeriodKeys keys_{period_};
  std::vector<Part> parts_;
  Intervals held_;
  std::optional<WalSummary> total_;
  Recent<uint32_t, WalEntries> catalogues_{4};
  Recent<uint32_t, WalFile> files_{8};
  Recent<std::pair<uint32_t, uint32_t>, WalBlock> blocks_{8};
};

}  // namespace pgdiode::vault
