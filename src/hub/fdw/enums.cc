#include "hub/fdw/enums.h"

#include "hub/fdw/options.h"

extern "C" {
#include <catalog/pg_enum.h>
#include <foreign/foreign.h>
#include <utils/catcache.h>
#include <utils/typcache.h>
}

namespace pgdiode::hub {

bool ExpectedEnum::Fits(const List* plants_labels) const {
  for (const char* label : Each<char>(ListOption(GetForeignColumnOptions(table, column), "common_labels"))) {
    if (!IsOneOf(label, plants_labels)) return false;
  }
  const Oid type = get_atttype(table, column);
  int known = 0;
  Oid previous = InvalidOid;
  for (const char* label : Each<char>(plants_labels)) {
    if (strlen(label) >= NAMEDATALEN) continue;
    const Oid value =
        GetSysCacheOid2(ENUMTYPOIDNAME, Anum_pg_enum_oid, ObjectIdGetDatum(type), CStringGetDatum(label));
    if (!OidIsValid(value)) continue;
    if (known++ > 0 && compare_values_of_enum(lookup_type_cache(type, 0), previous, value) >= 0) return false;
    previous = value;
  }
  if (known == list_length(plants_labels)) return true;
  // A new label may be another name for any that the plant lacks.
  CatCList* const own = SearchSysCacheList1(ENUMTYPOIDNAME, ObjectIdGetDatum(type));
  const bool lacks_none = known == own->n_members;
  ReleaseSysCacheList(own);
  return lacks_none;
}

// COALESCE turns a domain into its base type.
const char* LabelsSql(const char* table_sql, const char* column_sql) {
  return psprintf(
      "ARRAY(SELECT pg_catalog.concat(pg_catalog.unnest(pg_catalog.enum_range(COALESCE((NULL::%s).%s, "
      "NULL)))))",
      table_sql, column_sql);
}

}  // namespace pgdiode::hub
