// Tells from the WAL alone that an ALTER ROLE took nothing away, as when it renews an expiry date. A commit
// record names the roles that changed, but not how, and the sender cannot see a password.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "pgformat/lsn.h"
#include "primary/connection.h"

namespace pgdiode {

struct ItemPointer {
  uint32_t relfilenumber = 0;
  uint32_t block = 0;
  uint16_t offset = 0;

  auto operator<=>(const ItemPointer&) const = default;
};

// An update or a deletion of a row in a shared catalog.
struct SharedRowUpdate {
  ItemPointer from;
  std::optional<ItemPointer> to;  // Unset for a deletion, or if the record could not be read.
  // The new row's data is `middle`, between this many of the old row's first and last bytes.
  size_t prefix = 0;
  size_t suffix = 0;
  Bytes middle;
  uint16_t not_null = 0;  // A bit for each of the first 16 columns.
};
// Takes a whole record of the heap's resource manager.
std::optional<SharedRowUpdate> ParseSharedRowUpdate(uint8_t info, ByteView record, int major_version);

// By the end of each commit that alters roles, the updates since the last such commit.
using UpdatesByCommit = std::map<Lsn, std::vector<SharedRowUpdate>>;

// The commits and roles, by HashOid(), where the commit leaves the role as the standby has it, but for a
// later expiry date or a higher connection limit. In doubt, a role is left out.
Result<std::set<std::pair<Lsn, uint32_t>>> FindRenewals(Connection& session, const UpdatesByCommit& commits);

}  // namespace pgdiode
