#include "pgext/unlike_locales.h"

#include <algorithm>
#include <utility>

#include "pgext/refusals.h"
#include "pgext/shared/shim.h"

extern "C" {
#include <access/relation.h>
#include <catalog/pg_collation.h>
#include <catalog/pg_database.h>
#include <utils/pg_locale.h>
}

namespace pgdiode {
namespace {

// A column of the type name or text, which depends on the version.
const char* LocaleIn(SysCacheIdentifier cache, HeapTuple row, AttrNumber column) {
  bool is_null = false;
  const Datum value = SysCacheGetAttr(cache, row, column, &is_null);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return is_null ? "C" : PG_VERSION_NUM >= 150000 ? TextDatumGetCString(value) : DatumGetCString(value);
}

bool IsUnlikeCollation(Oid collation) {
  const bool is_default = collation == DEFAULT_COLLATION_OID;
  const SysCacheIdentifier cache = is_default ? DATABASEOID : COLLOID;
  HeapTuple row = SearchSysCache1(cache, ObjectIdGetDatum(is_default ? MyDatabaseId : collation));
  if (row == nullptr) return false;
  char provider =
      is_default ? COLLPROVIDER_LIBC : reinterpret_cast<Form_pg_collation>(GETSTRUCT(row))->collprovider;
#if PG_VERSION_NUM >= 150000
  if (is_default) provider = reinterpret_cast<Form_pg_database>(GETSTRUCT(row))->datlocprovider;
#endif
  const std::string_view locale =
      LocaleIn(cache, row, is_default ? Anum_pg_database_datcollate : Anum_pg_collation_collcollate);
  const bool by_bytes = locale == "C" || locale == "POSIX" || locale.starts_with("C.");
  ReleaseSysCache(row);
  if (provider == COLLPROVIDER_ICU) return IsListed(ReadList("providers"), "icu");
  return provider == COLLPROVIDER_LIBC && !by_bytes && IsListed(ReadList("providers"), "libc");
}

bool HasUnlikeColumn(Relation relation) {
  for (int column = 0; column < relation->rd_att->natts; ++column) {
    const FormData_pg_attribute& attribute = *TupleDescAttr(relation->rd_att, column);
    if (!attribute.attisdropped && IsUnlikeCollation(attribute.attcollation)) return true;
  }
  return false;
}

bool HasUnlikeCollation(Oid table_oid) {
  Relation table = relation_open(table_oid, AccessShareLock);
  bool unlike = HasUnlikeColumn(table);
  const List* const indexes = RelationGetIndexList(table);
  for (int at = 0; at < list_length(indexes); ++at) {
    Relation index = relation_open(list_nth_oid(indexes, at), AccessShareLock);
    unlike |= HasUnlikeColumn(index);
    relation_close(index, AccessShareLock);
  }
  relation_close(table, AccessShareLock);
  return unlike;
}

// It is asked for each row, so it looks once in a statement.
bool SomeFormatDiffers() {
  static TimestampTz looked = -1;
  static bool differs = false;
  if (const TimestampTz now = GetCurrentStatementStartTimestamp(); std::exchange(looked, now) != now)
    differs = WorksForReader() && !ReadList("formats").empty();
  return differs;
}

void RefuseUnlikeFormat(const char* setting, const char* locale) {
  if (!IsListed(ReadList("formats"), psprintf("%s=%s", setting, locale))) return;
  ereport(ERROR, errcode(ERRCODE_SYSTEM_ERROR),
          errmsg_internal("the formats of %s \"%s\" are not as on the plant", setting, locale),
          errhint("Copy the plant's files of that locale to this mirror's machine."));
}

// Whether the function's pattern, which is its second argument, has `word` in either case.
bool PatternHas(FunctionCallInfo call, const char* word) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return strcasestr(TextDatumGetCString(call->args[1].value), word) != nullptr;
}

}  // namespace

void RefuseUnlikeCollations(List* range_table) {
  if (!WorksForReader() || ReadList("providers").empty()) return;
  for (int index = 0; index < list_length(range_table); ++index) {
    const RangeTblEntry& entry = *list_nth_node(RangeTblEntry, range_table, index);
    if (entry.relid < FirstNormalObjectId || !HasUnlikeCollation(entry.relid)) continue;
    ereport(
        ERROR, errcode(ERRCODE_SYSTEM_ERROR),
        errmsg_internal("%s has a collation of another version than on the plant", get_rel_name(entry.relid)),
        errhint("Run the mirror on the same operating system release as the plant."));
  }
}

Datum CheckMoneyFormat(FunctionCallInfo call, PGFunction stock) {
  if (SomeFormatDiffers()) RefuseUnlikeFormat("lc_monetary", locale_monetary);
  return stock(call);
}

Datum CheckNumberPattern(FunctionCallInfo call, PGFunction stock) {
  if (!SomeFormatDiffers()) return stock(call);
  if (PatternHas(call, "L") || PatternHas(call, "S")) RefuseUnlikeFormat("lc_monetary", locale_monetary);
  if (PatternHas(call, "D") || PatternHas(call, "G")) RefuseUnlikeFormat("lc_numeric", locale_numeric);
  return stock(call);
}

Datum CheckTimePattern(FunctionCallInfo call, PGFunction stock) {
  if (SomeFormatDiffers() && PatternHas(call, "TM")) RefuseUnlikeFormat("lc_time", locale_time);
  return stock(call);
}

bool MayNeedUnlikeFormat(Oid function) {
  if (function > fmgr_last_builtin_oid || !SomeFormatDiffers()) return false;
  const uint16 index = fmgr_builtin_oid_index[function];
  return index != InvalidOidBuiltinMapping &&
         std::ranges::count(kFormatFunctions, fmgr_builtins[index].funcName, &FormatFunction::name) > 0;
}

}  // namespace pgdiode
