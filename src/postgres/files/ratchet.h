#pragma once

#include "postgres/files/comparison.h"
#include "postgres/files/control_file.h"
#include "postgres/files/stamps.h"

namespace pgdiode {

// A Manifest cannot say how much of what is unsettled a file has yet. But under one start of the standby, a
// file never loses what it had: a page's LSN only rises, and a log only fills. This holds small files to
// that. It does no I/O.
class Ratchet {
 public:
  // Call before each Manifest::Settle(), with the WAL traced. `control` must have been read before `files`.
  void Tend(const Manifest& manifest, const ControlFile& control, const FileStamps& files);
  // The slice must have been read since then, and before the WAL was last traced.
  bool WentBack(const Manifest& manifest, const Slice& slice);

 private:
  // A start replays older pages over newer ones, until it has passed all that it was given before.
  std::optional<Lsn> repeats_until_;
  bool engaged_ = false;
  std::map<std::string, std::vector<uint64_t>, std::less<>> seen_;  // How far each page had got.
};

}  // namespace pgdiode
