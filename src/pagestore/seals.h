// The mirror's side of page_seal.h.
#pragma once

#include "base/disk.h"
#include "pagestore/manifest.h"
#include "pagestore/page_seal.h"

namespace pgdiode {

// Zeros if the page has none.
PageSeal SealOf(const Expectation& file, uint32_t page);
void SetSeal(Manifest& manifest, std::string_view path, uint32_t page, const PageSeal& seal);

// Takes in what the standby says that it has written. It ignores a record that is damaged or of no known
// page.
void ApplySealRecord(Manifest& manifest, const SealRecord& record);

// Moves the seals from the standby's log into a Manifest. A record does no harm if it is applied again.
class SealLog {
 public:
  explicit SealLog(const Path& pgdata) : path_(pgdata / kSealLogName) {}

  Result<uint64_t> End() const;
  // The manifest must have had all WAL that the standby had when End() returned `end`.
  Result<> ApplyUpTo(uint64_t end, Manifest& manifest);
  // Frees the space of the records that were applied. Call it once the manifest has been saved.
  void FreeApplied() const;
  // The same for a stopped standby, whose next start begins a new log.
  Result<> RemoveIfApplied();

 private:
  const Path path_;
  uint64_t applied_ = 0;
};

}  // namespace pgdiode
