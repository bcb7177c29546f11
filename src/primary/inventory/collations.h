// Which collations a server's databases use, and by which versions it sorts them.
#pragma once

#include <map>
#include <set>

#include "pgformat/inventory.h"
#include "primary/connection.h"

namespace pgdiode {

using Collations = std::set<Inventory::Collation>;
using CollationUsers = std::map<Inventory::Collation, std::set<int64_t>>;  // With the databases' OIDs.

inline constexpr const char* kCureOfOtherOrder =
    "run the mirror on the same operating system release as the plant, or set postgres.root to a copy of "
    "that system";

// pg_depend leaves out built-in collations such as "unicode", so indexes are asked too.
inline constexpr const char* kOidsOfUsedCollations = R"(
    SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_collation'::regclass AND deptype <> 'p'
    UNION SELECT unnest(indcollation::oid[]) FROM pg_index)";

// Such a libc locale sorts the same everywhere, so PostgreSQL gives it no version.
bool SortsByBytes(const std::string& locale);

Result<CollationUsers> ReadDefaultCollations(Connection& plant);
// Those that the columns, indexes and types of the session's database name.
Result<Collations> ReadCollationsInUse(Connection& plant);
// For Inventory::collators.
Result<Collations> ReadCollators(Connection& plant);

// A collation of the standby's database that this machine is not known to sort as the plant does. The
// sender's survey may have yet to find a new one, so this reads the catalogs that were replayed.
Result<std::optional<Inventory::Collation>> FindUnmatchedCollation(Connection& standby,
                                                                   const Inventory& plant,
                                                                   const std::string& libc_version);

}  // namespace pgdiode
