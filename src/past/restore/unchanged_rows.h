// If a table's row security decides by each row alone, then a row that the mirror still has, unchanged, shows
// to the same readers in the past as today. Nothing but reading it proves that, so the table must be small.
#pragma once

#include "past/restore/privileges.h"
#include "primary/connection.h"

namespace pgdiode {

// All of a table's rows up to one place. Those that are added later mostly lie beyond it.
struct RowsDigest {
  Oid table = 0;
  std::string last_ctid;
  std::string digest;
};

// Of the smallest tables whose proof is kItsRows, up to 4 MB in all.
Result<std::vector<RowsDigest>> DigestRows(Connection& past, const CatalogObjects& objects);
// The tables that have those rows. One that cannot be read at once is left out.
std::set<Oid> FindUnchanged(Connection& mirror, const std::vector<RowsDigest>& digests);

}  // namespace pgdiode
