#pragma once

#include "mirror/proof/verdict.h"
#include "pagestore/withheld.h"

namespace pgdiode {

// The pieces of one database that a witness has contradicted, with what each has said. What a sibling said
// stands while it is down, so that losing it does not clear us. It does no I/O.
class Disputes {
 public:
  static constexpr size_t kMaxPieces = 1024;  // 7 kB for each witness of each. A later pass finds any more.

  // A sibling says that it has found a difference, so the piece is to be heard.
  void Open(const Piece& piece);
  // Replay has copied a file with pages in doubt to `path`. What was said of the original holds for the copy.
  void Inherit(const std::string& path, const Intervals& pages);
  // These pages are in doubt, but what was said of them is lost. Any witness may have been against us, and
  // only the plant outweighs each of them. So they stay in doubt until it has spoken or the WAL replaces
  // them.
  void Adopt(const std::string& path, const Intervals& pages);
  bool empty() const { return disputes_.empty(); }
  bool Has(const Piece& piece) const { return disputes_.contains(piece); }
  bool Doubts(const Piece& piece) const { return Has(piece) && !disputes_.at(piece).doubted().empty(); }

  struct Hearing {
    Piece piece;
    bool hearsay = false;  // We have seen no difference ourselves.
  };
  // The one that has waited longest for a hearing.
  std::optional<Hearing> Due(Instant now) const;

  // Adds what `heard` say to what was said before. The dispute ends if nothing is left against us.
  Verdict Hear(const Piece& piece, Evidence ours, Witnesses heard, const Standing& standing, Instant now);

  // Both name the first few ranges, or are empty.
  std::string InDoubt() const;
  std::string WrongOnPlant() const;
  // All that InDoubt() is of.
  WithheldPages Doubted() const;

  // Just those, so that a restart does not clear us either.
  Bytes Encode() const;
  static Disputes Parse(ByteView bytes);

 private:
  struct Dispute {
    Instant due;
    Evidence ours;  // As it was last weighed.
    Witnesses witnesses;
    Verdict verdict;

    Intervals doubted() const { return verdict.in_doubt + verdict.ours_wrong; }
    Intervals BuiltUpon(const PieceReading& now) const;
  };

  std::string Name(const std::function<Intervals(const Dispute&)>& pages_of) const;

  std::map<Piece, Dispute> disputes_;
};

// Whether the two are of one name in different databases or tablespaces, so that one may be a copy.
bool MayBeCopies(const Path& one, const Path& other);

// Such as "page 130 of base/5/16384", or "pages 3-7, 9 of base/5/16384".
std::string FormatPages(const Piece& piece, const Intervals& pages);

}  // namespace pgdiode
