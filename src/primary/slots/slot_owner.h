#pragma once

#include <set>

#include "base/crypto/signature.h"
#include "base/disk.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// A slot has only a name and a position, and it keeps whole WAL segments. So a sender marks a slot as its own
// by the position within the segment, which it derives from its key. A marked position is odd, as no record's
// is.
class SlotOwner {
 public:
  // `keys` are the sender's, the oldest first. `data_dir` remembers the marks of keys that were replaced.
  static SlotOwner Load(Disk& disk, const Path& data_dir, const std::vector<KeyId>& keys);
  Result<> Save(Disk& disk, const Path& data_dir) const;

  // Where to put a slot that is to keep the WAL from `lsn`.
  Lsn Marked(const WalLayout& layout, Lsn lsn) const;
  // A position in the same segment, at its first byte if Marked() was given that. A position with no mark is
  // returned as it is. Fails if the mark is another sender's.
  Result<Lsn> Unmarked(const WalLayout& layout, const std::string& slot, Lsn position) const;

 private:
  uint16_t mark_ = 0;
  std::set<uint16_t> own_marks_;
  bool saved_ = false;
};

}  // namespace pgdiode
