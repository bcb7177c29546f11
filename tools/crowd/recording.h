#pragma once

#include "base/disk.h"
#include "pgformat/headers.h"

namespace pgdiode::crowd {

// Consecutive WAL segments in one file. The file stays mapped until the process ends, so copies are cheap and
// the WAL does not count as the process's own memory.
class Recording {
 public:
  static Result<Recording> Map(const Path& file);

  const WalLayout& layout() const { return first_page_.layout; }
  Result<ByteView> Between(Lsn from, Lsn to) const;
  // Where each commit record ends, in order.
  Result<std::vector<Lsn>> Commits() const;

 private:
  explicit Recording(ByteView bytes);

  ByteView bytes_;
  PageHeader first_page_;
};

}  // namespace pgdiode::crowd
