#pragma once

#include "pagestore/effects.h"
#include "past/vault/period_wal.h"

namespace pgdiode::vault {

// Which MiBs of tables and indexes some WAL changes, so that a snapshot need not read the rest.
class ChangedPieces {
 public:
  // Reads the records between two redo points.
  static Result<ChangedPieces> Between(PeriodWal& wal, Lsn from, Lsn to, EffectReader& effects,
                                       const std::stop_token& stop);

  void Note(const Effect& effect);
  // It is true for all files but those of main forks.
  bool MayHaveChanged(const std::string& path, uint32_t piece) const;

 private:
  std::map<std::string, std::bitset<kPagesPerSegment / kPagesPerPiece>, std::less<>> pieces_;
  std::set<std::string, std::less<>> remade_;  // Relations and directories that were made, cut or removed.
};

}  // namespace pgdiode::vault
