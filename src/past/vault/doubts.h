// A page can be found wrong long after snapshots have stored it. Those snapshots are then marked, which makes
// IsProven() false, so restores start from an earlier one and the WAL gives the right page.
#pragma once

#include "pagestore/withheld.h"
#include "past/vault/period.h"

namespace pgdiode::vault {

struct MirrorPages {
  WithheldPages withheld;  // Other machines have contradicted these.
  bool serving = false;    // Readers get all other pages, so those count as right.
  // A page of one of the mirror's files. Empty if it has none there.
  std::function<Result<Bytes>(const std::string& path, uint64_t page)> read;
  // The plant has run with full_page_writes off, so replay may have kept a page wrong through its changes.
  bool lacks_images = false;
};

// Marks each snapshot that holds a withheld page as the mirror holds it, or with `lacks_images` in any form.
// A mark ends if the mirror serves those same bytes again, as when a third machine has agreed with it.
Result<> ReviewDoubts(const Period& period, const MirrorPages& mirror);

// Marks for good a snapshot that has given wrong rows, and the later ones, which may share its pages.
Result<> DoubtFrom(const Period& period, const SnapshotId& first);

}  // namespace pgdiode::vault
