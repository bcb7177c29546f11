#pragma once

#include <stop_token>

#include "pagestore/alarm.h"
#include "pagestore/comparison.h"
#include "pagestore/control_file.h"
#include "pagestore/peers.h"
#include "pagestore/seals.h"
#include "pagestore/slice_reader.h"
#include "pagestore/wal_tracer.h"

namespace pgdiode {

// The plant's WAL, and how much of it the standby has had.
class WitnessWal {
 public:
  virtual ~WitnessWal() = default;
  // Some bytes from there on, or none if they do not come soon.
  virtual Result<Bytes> ReadAt(Lsn from, const std::stop_token& stop) = 0;
  // The end of what the standby has been given. It is too low while lost WAL is fetched again.
  virtual Lsn Given() = 0;
  // The same by the standby's own files.
  virtual Lsn Held() = 0;
  // Whether the standby has had WAL since the machine last started.
  virtual bool RanInThisBoot() = 0;
  // As in WalFeed.
  virtual Result<> Sync() = 0;
  virtual bool Awaits() = 0;
};

// Writes what MendTornPages() gave, and syncs it.
Result<> WritePages(const Path& path, const std::map<uint32_t, Bytes>& pages);

// An Error::code.
inline constexpr const char* kWalMissing = "WAL missing";

// Keeps a Manifest level with the standby, and holds files against it. What is wrong fails with kDamaged.
class FileChecker {
 public:
  // `manifest` and `wal` must outlive this.
  FileChecker(Path pgdata, Manifest& manifest, const WalTracer::Server& server, const ControlFile& control,
              WitnessWal& wal);

  // Gives the manifest all WAL that the standby has had, and the seals of the pages that it has written.
  Result<> CatchUp(const std::stop_token& stop);
  Result<> CatchUpTo(Lsn position, const std::stop_token& stop) {
    return TraceTo(std::min(position, wal_.Given()), stop);
  }
  // Whether the manifest has had the WAL up to there, and knows all that is unsettled. Before the redo point,
  // nothing is.
  bool HasTraced(Lsn position) const {
    return std::max(tracer_->position(), control_.redo) >= std::max(position, manifest_.position());
  }
  Lsn last_checkpoint() const { return tracer_->last_checkpoint(); }
  SealLog& seal_log() { return seal_log_; }

  enum class Mode {
    kStopped,   // The standby is, so torn pages are mended and doubtful visibility bits are cleared.
    kTooEarly,  // The same, but it has yet to become consistent, so nothing is compared.
    kChanged,
    kScrub,
  };
  // Where a visibility map calls a page all-visible that is not.
  enum class WrongBits {
    kNone,
    kUnsettled,  // As in DoubtfulBit.
    kSettled,
  };
  struct Checked {
    uint64_t bytes = 0;
    bool more = false;  // The file has further slices.
    WrongBits wrong_bits = WrongBits::kNone;
    bool unsettled_map = false;  // Some of its bits can be judged only after a later restartpoint.
    ByteView log;                // What was read, if it is a log's segment. It lasts until the next check.
    ByteView map;                // The same, if it is a visibility map.
    std::optional<Slice> slice;  // The same, for any file that is checked.
  };
  Result<Checked> Check(std::string_view path, uint32_t first_page, Mode mode, const std::stop_token& stop);
  // Also fails for a page that is unsettled, since the standby has tripped over it.
  Result<> Check(const PageAlarm& alarm, Mode mode, const std::stop_token& stop);
  // Why the last check failed with kDamaged, if that rests on the manifest.
  const std::optional<FileFinding>& finding() const { return finding_; }

 private:
  Result<> TraceTo(Lsn target, const std::stop_token& stop);
  Result<Slice> ReadAndCompare(SliceReader& reader, std::string_view path, uint32_t first_page, Mode mode,
                               const std::stop_token& stop);
  Result<WrongBits> JudgeMap(const Slice& map, Mode mode, const std::stop_token& stop);
  Result<bool> Mend(const Slice& slice);

  const Path pgdata_;
  Manifest& manifest_;
  const WalTracer::Server server_;
  const ControlFile control_;  // As the standby last left it.
  WitnessWal& wal_;
  std::optional<FileFinding> finding_;
  std::optional<WalTracer> tracer_;
  SealLog seal_log_{pgdata_};
  SliceReader reader_{pgdata_};
  SliceReader table_reader_{pgdata_};  // While the other holds its map.
};

}  // namespace pgdiode
