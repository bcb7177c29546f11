#include "pgext/unlike_locales.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "pgext/refusals.h"
#include "pgext/shared/shim.h"

extern "C" {
#include <access/relation.h>
#include <catalog/pg_collation.h>
#include <catalog/pg_database.h>
#include <common/hashfn.h>
#include <utils/pg_locale.h>
}

namespace pgdiode {
namespace {

constexpr int64_t kLeastRestNs = 1'000'000;  // Between a session's stamps.
constexpr int kRestShare = 50;
constexpr int64_t kPatienceNs = 30'000'000'000;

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

// Returns whether it is a directory.
bool AddToStamp(uint64_t& stamp, const char* path) {
  struct stat file {};
  if (stat(path, &file) != 0) return false;
  for (const int64_t part :
       {static_cast<int64_t>(file.st_ino), file.st_size, file.st_ctim.tv_sec, file.st_ctim.tv_nsec})
    stamp = hash_combine64(stamp, part);
  return S_ISDIR(file.st_mode);
}

uint64_t StampOfLocales() {
  uint64_t stamp = 0;
  std::array<char, MAXPGPATH> path{};
  std::string_view list = ReadList("locales");
  for (size_t end = 0; (end = list.find('\n')) != std::string_view::npos; list.remove_prefix(end + 1)) {
    const int length = static_cast<int>(end);
    snprintf(path.data(), path.size(), "%.*s", length, list.data());
    if (!AddToStamp(stamp, path.data())) continue;
    for (const char* file : {"LC_COLLATE", "LC_CTYPE", "LC_MONETARY", "LC_NUMERIC", "LC_TIME"}) {
      snprintf(path.data(), path.size(), "%.*s/%s", length, list.data(), file);
      AddToStamp(stamp, path.data());
    }
  }
  return stamp;
}

void EndForLocale(const char* why) {
  ereport(FATAL, errcode(ERRCODE_SYSTEM_ERROR),
          errmsg_internal("terminating connection because a locale on this mirror's machine %s", why));
}

}  // namespace

void AwaitComparedLocales() {
  static int64_t due = 0;
  static uint64_t last_stamp = 0;
  static bool had_unlike_formats = false;
  BulletinPage* const bulletin = BulletinOfMirror();
  const bool logs_in = MyDatabaseId == InvalidOid;
  const int64_t began = UptimeNs();
  if (bulletin == nullptr || IsParallelWorker() || began < due || (!logs_in && !WorksForReader())) return;
  uint64_t stamp = bulletin->seen_locales = StampOfLocales();
  if (!WorksForReader()) return;
  // Its database's locale is loaded after the login.
  if (!logs_in) due = began + std::max(kLeastRestNs, kRestShare * (UptimeNs() - began));
  while (stamp != bulletin->compared_locales) {
    if (UptimeNs() > began + kPatienceNs)
      EndForLocale("has changed, and has yet to be compared with the plant's");
    pg_usleep(10'000);
    CHECK_FOR_INTERRUPTS();
    stamp = bulletin->seen_locales = StampOfLocales();
  }
  bool unlike = false;
  bulletin->unlike_locales.Read([&](const auto& databases) { unlike = databases.Has(MyDatabaseId); });
  // A session keeps the formats that it has loaded, and may have loaded either.
  const bool has_unlike_formats = !ReadList("formats").empty();
  unlike |= stamp != last_stamp && (has_unlike_formats || had_unlike_formats);
  if (unlike && !logs_in) EndForLocale("has been edited");
  last_stamp = stamp;
  had_unlike_formats = has_unlike_formats;
}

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
