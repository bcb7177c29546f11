#pragma once

#include "mirror/lifecycle.h"
#include "mirror/witness.h"
#include "pagestore/stamps.h"

namespace pgdiode {

// Whether it is a main fork's file, and nothing else that only looks like one.
bool IsProvable(std::string_view path);

// The Lineage::turn of the database in that directory.
uint8_t TurnOf(const Path& directory);

// Records in a new database's directory that it is built from a sibling, and which pages came so.
Result<> MarkInherited(const Path& directory);

// Records which mirror runs the database, whose WAL reaches `tip`. One that another has run came as a copy of
// that mirror's directory, and so has inherited its pages too.
Result<> NoteKeeper(const Path& directory, const std::string& mirror, Lsn tip);
// Records that any page up to `tip` may have come from a sibling, as if the database had been taken over
// there.
Result<> NoteInheritedPages(const Path& directory, const std::string& mirror, Lsn tip);

// The database that is in service, as a witness. Each call fails unless it is open and sound. Thread-safe.
class OwnPages {
 public:
  struct Database {
    Path pgdata;
    uint64_t system_id = 0;
    Lineage lineage;
    RunEnds history;
    Lsn redo = 0;
    Lsn tip = 0;
    RunId run = 0;          // The one that it follows.
    Lsn replayed_from = 0;  // By it, or by the siblings that it came from.
    bool halted = false;    // It answers from where it stands, and only an operator may move it on.
    bool follows = false;   // These two are as in Lifecycle.
    bool awaits_comparison = false;

    // Until a restartpoint after its copy's end, its files can hold pages that the copy tore.
    bool readable() const { return redo >= lineage.built_at; }
  };

  // Or the one that is `staged` to replace it, which is treated as awaiting its comparison.
  explicit OwnPages(Lifecycle& lifecycle, bool staged = false) : lifecycle_(lifecycle), staged_(staged) {}

  bool staged() const { return staged_; }

  Result<Database> Describe() const;
  Result<FileStamps> ListMainForks() const;
  // When this mirror first ran the database.
  Result<WallTime> KeptSince() const;
  bool ReplayHasBacklog() const;
  // From the disk, past the page cache.
  Result<Evidence> Read(const Piece& piece) const { return TRY(Read(piece, {})).first; }
  // The same, with the DigestPiece() of those pages in that reading.
  Result<std::pair<Evidence, std::optional<PageDigest>>> Read(const Piece& piece,
                                                              const PieceMap& group) const;
  // Ends every session, and has another database built. Fails if `which` has been replaced already.
  Result<> Condemn(const Lineage& which, const std::string& why) const;
  // Has the standby withhold what `choose` makes of the pages that it withholds now. It fails likewise.
  Result<> Withhold(const Lineage& which,
                    const std::function<WithheldPages(const WithheldPages&)>& choose) const;
  // Lets `which` open, once the pages that it was told to withhold are withheld. Likewise.
  Result<> NoteCompared(const Lineage& which, const WithheldPages& withheld) const;
  // Has another built while this one goes on serving.
  void Replace() const { lifecycle_.Rebuild(); }

 private:
  static Result<Database> Describe(Replica& replica);
  Result<Replica::Loan> Lend() const {
    return lifecycle_.Lend(staged_ ? Lifecycle::Use::kCompareStaged : Lifecycle::Use::kCompare);
  }

  Lifecycle& lifecycle_;
  const bool staged_;
};

}  // namespace pgdiode
