// What a sibling, or the plant's copy, says of a piece of a file. docs/internals/wire-format.md has the
// layout.
#pragma once

#include "mirror/branch.h"
#include "pagestore/page_proof.h"

namespace pgdiode {

// A MiB of a main fork's file.
struct Piece {
  std::string path;
  uint32_t first_page = 0;

  uint32_t first_block() const;
  bool operator<(const Piece& other) const {
    return std::tie(path, first_page) < std::tie(other.path, other.first_page);
  }
};

// Where a database's pages came from.
struct Lineage {
  RunId copy = 0;          // The plant's base copy that it grew from.
  Lsn built_at = 0;        // Branch::pinned_until.
  bool inherited = false;  // It was built from a sibling.
  uint8_t turn = 0;        // From 1 to 127, to tell it from the last that this mirror built. No peer is told.

  // Whether one may have got its pages from the other, or both from a third.
  bool IsKinOf(const Lineage& other) const { return copy == other.copy && (inherited || other.inherited); }
  bool operator==(const Lineage&) const = default;
};

// How far a database has followed each of its latest runs.
using RunEnds = std::map<RunId, Lsn>;
RunEnds EndsOfRuns(const Branch& branch);
// Up to where the two are proven to be one history. A run is never of two.
Lsn SharedTo(const RunEnds& one, const RunEnds& other);

struct Evidence {
  bool retracted = false;  // It was outvoted on this piece, so what it said of it does not count.
  Lineage lineage;         // Blank for the plant.
  RunEnds history;
  PieceReading reading;
  std::string mirror;  // Its name, since it may have several addresses. Empty if unknown.
  // Of our own, if it came from a sibling, and not sent. That sibling's manifest names each database that was
  // made from here on. Otherwise 0.
  Lsn replayed_from = 0;

  // It cannot tell which databases were dropped and made again before its base copy.
  Lsn known_from() const { return lineage.copy != 0 ? lineage.built_at : reading.complete_to; }

  Bytes Encode() const;
  static std::optional<Evidence> Parse(ByteView bytes);
};

inline Comparison Compare(const Evidence& ours, const Evidence& theirs) {
  const bool of_plant = theirs.lineage.copy == 0;
  const Lsn we_know_from = of_plant && ours.replayed_from != 0 ? ours.replayed_from : ours.known_from();
  return ComparePieces(ours.reading, theirs.reading, SharedTo(ours.history, theirs.history),
                       std::max(we_know_from, theirs.known_from()));
}

}  // namespace pgdiode
