#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "pgformat/record_scanner.h"
#include "standby/feed/definition_changes.h"
#include "standby/feed/rebuilds.h"
#include "standby/feed/wal_records.h"

namespace pgdiode {

struct CatalogCommit {
  Lsn after = 0;  // The end of the record before it.
  Lsn end = 0;
  CatalogChange change;
  bool definitions = false;  // See DefinitionChanges.
};

// Turns the plant's WAL into what the standby is sent: tablespaces are moved into its own directory, and a
// lock or a commit that changes the catalogs starts a new piece, so that it can be held back. It does no I/O.
class WalFilter {
 public:
  // A record that takes locks, or can end sessions whatever their patience.
  struct Lock {
    Lsn after = 0;  // The end of the record before it.
    LockedRelations relations;
  };
  // Ends at a record end or a page boundary, and starts where the last piece ended.
  struct Piece {
    Lsn start = 0;
    ByteView bytes;                       // Lasts until the next Feed(), if the argument of this one does.
    Lsn record_end = 0;                   // Replay can get this far once it has the piece.
    std::optional<CatalogCommit> commit;  // The piece completes this one, and no other.
    std::optional<Lock> lock;             // The same.
    std::optional<Rebuild> rebuild;       // The same.
    std::optional<Landmark> landmark;     // The piece ends with this one, and holds no other.
    uint32_t locks = 0;                   // The sum of its records' LockEntries().
  };

  // A longer record is passed on page by page, unread. A commit of this size lists 500,000 catalog rows.
  static constexpr size_t kMaxHeldBytes = 8 << 20;

  // Reads from `scan_from` and yields pieces from `send_from`. Both start a segment. A record that begins
  // before `scan_from` is passed on unread. `rebuilds`, if any, outlasts the filter, since a transaction can
  // outlast a stream.
  WalFilter(const WalLayout& layout, int major_version, Lsn scan_from, Lsn send_from,
            RebuildFinder* rebuilds = nullptr);

  // Takes the bytes at position(), cut anywhere. Fails if they are not WAL. `observe` is shown each record
  // that they complete.
  using Observer = std::function<void(const WalRecord&, ByteView whole)>;
  Result<std::vector<Piece>> Feed(ByteView next, const Observer& observe = {});
  Lsn position() const { return scanner_.position(); }
  // Where the pieces end for good, because the plant went on with wal_level = minimal. A standby that read
  // the next record would die of it, at this start and at every later one.
  std::optional<Lsn> dead_end() const { return dead_end_; }

 private:
  Result<> Inspect(const WalRecord& record);
  void MarkLandmark(const WalRecord& record);
  void MarkRebuild(const WalRecord& record);
  Result<> MoveTablespace(const WalRecord& record);
  void Release(Lsn end);

  WalLayout layout_;
  int major_version_;
  RebuildFinder* rebuilds_;
  DefinitionChanges definitions_;
  RecordScanner scanner_;
  // In Feed(), the WAL from held_from_ to position(). It is the caller's own bytes, unless part of a record
  // was left from the last call, or one must be changed. Then it is `held_`.
  ByteView at_hand_;
  Bytes held_;
  Lsn held_from_;
  size_t spent_ = 0;  // At the start of `held_`, and kept only for the last call's pieces.
  Lsn released_;
  Lsn record_end_ = 0;
  std::optional<CatalogCommit> commit_;  // For the next piece.
  std::optional<Lock> lock_;             // For the next piece.
  std::optional<Rebuild> rebuild_;       // For the next piece.
  std::optional<Landmark> landmark_;     // For the next piece.
  uint32_t locks_ = 0;                   // For the next piece.
  bool moving_ = false;  // The last record of a database began its move, so the next drops its old files.
  std::optional<Lsn> dead_end_;
  std::vector<Piece> pieces_;
};

}  // namespace pgdiode
