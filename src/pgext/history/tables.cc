#include "pgext/history/tables.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <utility>

#include "lake/parquet/format.h"
#include "pgext/history/moments.h"

extern "C" {
#include <catalog/pg_collation.h>
#include <catalog/pg_inherits.h>
#include <commands/dbcommands.h>
#include <commands/extension.h>
#include <utils/json.h>
#include <utils/plancache.h>
#include <utils/typcache.h>
}

namespace pgdiode::kept {
namespace {

// A hub sets `expected`: see hub/fdw/history.h. The mirror sets those after it: see past/history/config.h.
struct {
  bool on;
  char* coverage;
  char* expected;
  char* file;
  char* directory;
  char* database;
  char* tables;
  char* opened;
} history;

List* WordsOf(const char* setting) {
  List* words = NIL;
  SplitGUCList(pstrdup(pg_any_to_server(setting, static_cast<int>(strlen(setting)), PG_UTF8)), ',', &words);
  return words;
}

// A name as in SQL, whose schema is public unless it has one.
RangeVar* ParseName(const char* name) {
  List* parts = NIL;
  if (!SplitIdentifierString(pstrdup(name), '.', &parts) || parts == NIL) parts = list_make1(pstrdup(name));
  const std::span<char*> words = Items<char>(parts);
  return makeRangeVar(words.size() > 1 ? words[words.size() - 2] : pstrdup("public"), words.back(), -1);
}

const char* PathIn(const char* series, const char* file) {
  return psprintf("%s/%s/%s", history.directory, series, file);
}

// The index, or only its head, after `room` bytes of zeros. Null if it is missing or unsound.
char* ReadIndex(const char* series, size_t room, bool whole) {
  const std::span<char> bytes =
      ReadSmallFile(PathIn(series, HistoryIndex::kFileName), room, whole ? SIZE_MAX : sizeof(HistoryIndex));
  const auto* const index = As<HistoryIndex>(bytes.data());
  const bool sound =
      bytes.size() >= sizeof *index && index->version == HistoryIndex::kVersion &&
      (!whole ||
       (index->crc == parquet::Crc({bytes.data() + sizeof index->crc, bytes.size() - sizeof index->crc}) &&
        index->bytes() == bytes.size()));
  return sound ? bytes.data() - room : nullptr;
}

// None in another database than the history's.
std::span<Series> ReadSettings() {
  constexpr size_t kWords = 5;
  const std::span<char*> database = Items<char>(WordsOf(history.database));
  if (database.empty() || strcmp(database[0], get_database_name(MyDatabaseId)) != 0) return {};
  std::span<char*> words = Items<char>(WordsOf(history.tables));
  const auto settings = Allocate<Series>(words.size() / kWords);
  for (Series& each : settings) {
    const auto number = [&](size_t word) { return static_cast<int64>(strtoul(words[word], nullptr, 10)); };
    each = {words[0], words[1], *words[2] != 0 ? words[2] : nullptr, number(3), number(4)};
    words = words.subspan(kWords);
  }
  return settings;
}

bool IsKeptBySibling(const char* schema, const char* table) {
  const std::span<char> file =
      ReadSmallFile(psprintf("%s/%s", history.directory, HistoryIndex::kSiblingsFileName));
  if (file.data() == nullptr && errno == ENOENT) return false;
  std::string_view lines(file.data(), file.size());
  lines.remove_prefix(std::min(lines.size(), HistoryIndex::kCrcDigits));
  if (lines.empty() ||
      strncmp(file.data(), psprintf("%08x", parquet::Crc(lines)), HistoryIndex::kCrcDigits) != 0) {
    Refuse(psprintf("it cannot tell whether a sibling keeps the history of %s", table),
           "Its file _kept-by-siblings is damaged, and is written again once all siblings have answered.");
  }
  for (size_t end = 0; (end = lines.find('\n')) != std::string_view::npos; lines.remove_prefix(end + 1)) {
    const RangeVar* const name =
        ParseName(pg_any_to_server(pnstrdup(lines.data(), end), static_cast<int>(end), PG_UTF8));
    if (strcmp(name->schemaname, schema) == 0 && strcmp(name->relname, table) == 0) return true;
  }
  return false;
}

const char* NameInJson(const char* schema, const char* table) {
  const bool quote_all = std::exchange(quote_all_identifiers, false);
  const char* const name = quote_qualified_identifier(schema, table);
  quote_all_identifiers = quote_all;
  StringInfo json = makeStringInfo();
  escape_json(json, name);
  return json->data;
}

void AppendTime(StringInfo json, const char* key, int64 micros) {
  constexpr int kUtc = 0;
  appendStringInfo(
      json, R"(, "%s": "%s")", key,
      JsonEncodeDateTime(nullptr, TimestampTzGetDatum(micros - kEpochMicros), TIMESTAMPTZOID, &kUtc));
}

// Up to version 15, each reading of pg_settings calls this. The mirror's own must not wait for that disk.
const char* ShowCoverage() {
  if (!IsReader()) return "";
  StringInfo json = makeStringInfo();
  for (const Series& series : ReadSettings()) {
    if (series.pattern != nullptr) continue;
    const RangeVar* const name = ParseName(series.table);
    appendStringInfo(json, R"(%s{"table_name": %s)", json->len > 0 ? ", " : "",
                     NameInJson(name->schemaname, name->relname));
    const auto* const index = As<HistoryIndex>(ReadIndex(series.name, 0, /*whole=*/true));
    if (index != nullptr && index->cut > 0) {
      const auto entries = index->entries();
      AppendTime(json, "kept_from",
                 std::max({index->expired_until, index->lacks_until, index->unvouched_until,
                           entries.empty() ? index->cut : std::min(index->cut, entries[0].from)}));
      AppendTime(json, "files_until", index->cut);
      if (index->LacksDays()) appendStringInfoString(json, R"(, "lacks_days": true)");
      const auto in_doubt = [](const auto& entry) {
        return entry.kind >= HistoryIndex::Entry::Kind::kDisputed;
      };
      appendStringInfo(json, R"(, "days_in_doubt": %d)",
                       static_cast<int>(std::ranges::count_if(entries, in_doubt)));
    }
    appendStringInfoChar(json, '}');
  }
  return psprintf("[%s]", json->data);
}

// A plant's ALTER DATABASE or ALTER ROLE must not reach the mirror's own work.
bool CheckSwitch(bool* on, void** /*extra*/, GucSource source) {
  *on &= !IsOwnSession() || source >= PGC_S_CLIENT;
  return true;
}

// Its chunks inherit from it.
bool IsHypertable(Oid relation) {
  return get_extension_oid("timescaledb", true) != InvalidOid &&
         get_rel_relkind(relation) == RELKIND_RELATION && has_subclass(relation);
}

bool Matches(const Series& series, Oid relation) {
  if (series.pattern == nullptr) return false;
  const char* const name =
      psprintf("%s.%s", get_namespace_name(get_rel_namespace(relation)), get_rel_name(relation));
  return DatumGetBool(DirectFunctionCall2Coll(texticlike, DEFAULT_COLLATION_OID, CStringGetTextDatum(name),
                                              CStringGetTextDatum(series.pattern)));
}

// The keeper reads one file of a pattern through any of its tables.
const Series* SeriesOf(std::span<const Series> all, Oid relation) {
  const bool is_one_file = IsOwnSession() && *history.file != 0;
  auto found = std::ranges::find(all, relation, &Series::named);
  if (found == all.end() && is_one_file)
    found = std::ranges::find_if(all, [&](const Series& series) { return Matches(series, relation); });
  return found == all.end() ? nullptr : &*found;
}

void FindTimeColumn(Table& table, int64 unit_of_numbers) {
  table.time = table.Successor(static_cast<AttrNumber>(table.index().time));
  if (HeapTuple row = SearchSysCacheCopyAttNum(table.relid, table.time); row != nullptr)
    table.time_type = getBaseType(As<FormData_pg_attribute>(GETSTRUCT(row))->atttypid);
  const Oid type = table.time_type;
  if (type == TIMESTAMPOID || type == TIMESTAMPTZOID) table.unit = 1;
  if (type == DATEOID) table.unit = USECS_PER_DAY;
  if (type == INT2OID || type == INT4OID || type == INT8OID) table.unit = unit_of_numbers;
  if (table.unit == 0) {
    Refuse(
        psprintf("%s no longer has the time column by which its history is cut", get_rel_name(table.relid)),
        "It must be a timestamp, a date or a whole number.");
  }
}

}  // namespace

std::span<char> ReadSmallFile(const char* path, size_t room, size_t most) {
  const int fd = OpenTransientFile(path, O_RDONLY);
  if (fd < 0) return {};
  struct stat file {};
  const size_t size = fstat(fd, &file) == 0 ? std::min<size_t>(file.st_size, most) : 0;
  const auto bytes = Allocate<char>(room + size).subspan(room);
  const bool is_read = std::cmp_equal(read(fd, bytes.data(), size), size);
  CloseTransientFile(fd);
  errno = 0;
  return is_read ? bytes : std::span<char>();
}

void Refuse(const char* message, const char* hint) {
  ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE), errmsg_internal("%s", message),
          errhint("%s", hint), err_generic_string(PG_DIAG_CONSTRAINT_NAME, "pgdiode.history"));
  pg_unreachable();
}

const char* TimeText(int64 micros) { return pstrdup(timestamptz_to_str(micros - kEpochMicros)); }

void DefineHistorySettings(GucShowHook show) {
  DefineCustomBoolVariable(
      "pgdiode.history", "Adds the rows that the mirror has kept to their tables.", nullptr, &history.on,
      false, PGC_USERSET, GUC_NO_SHOW_ALL, CheckSwitch,
      [](bool on, void* /*extra*/) {
        if (on != history.on) ResetPlanCache();
      },
      show);
  DefineCustomStringVariable("pgdiode.history_coverage", "Which times it has of each kept table.", nullptr,
                             &history.coverage, "", PGC_USERSET, GUC_NO_SHOW_ALL, nullptr, nullptr,
                             ShowCoverage);
  DefineCustomStringVariable(
      "pgdiode.history_expected", "The tables that other mirrors keep.", nullptr, &history.expected, "",
      PGC_USERSET, GUC_NO_SHOW_ALL, nullptr,
      [](const char* names, void* /*extra*/) {
        if (*names != 0) ResetPlanCache();
      },
      nullptr);
  DefineCustomStringVariable("pgdiode.history_file", "The one file that the keeper of history reads.",
                             nullptr, &history.file, "", PGC_SUSET, GUC_NO_SHOW_ALL, nullptr, nullptr,
                             nullptr);
  const auto define = [](const char* name, char** value) {
    DefineCustomStringVariable(name, "From the mirror's settings of history.", nullptr, value, "",
                               PGC_POSTMASTER, GUC_NO_SHOW_ALL | GUC_SUPERUSER_ONLY, nullptr, nullptr,
                               nullptr);
  };
  define("pgdiode.history_directory", &history.directory);
  define("pgdiode.history_database", &history.database);
  define("pgdiode.history_tables", &history.tables);
  define("pgdiode.history_open", &history.opened);
}

bool KeepsHistory() { return history.tables != nullptr && *history.tables != 0; }

bool IsHistoryOn() { return history.on; }

bool IsOpened(Oid schema, const char* name) {
  return std::ranges::any_of(Items<char>(WordsOf(history.opened)), [&](const char* word) {
    const RangeVar* const opened = ParseName(word);
    return strcmp(opened->relname, name) == 0 && get_namespace_oid(opened->schemaname, true) == schema;
  });
}

Const* Table::ConstantAt(int64 micros) const {
  const int64 value = ValueAt(micros);
  if (time_type == DATEOID)
    return makeConst(DATEOID, -1, InvalidOid, 4, Int32GetDatum(value - kEpochDays), false, true);
  const bool stamp = time_type == TIMESTAMPOID || time_type == TIMESTAMPTZOID;
  return makeConst(stamp ? time_type : INT8OID, -1, InvalidOid, 8,
                   Int64GetDatum(value - (stamp ? kEpochMicros : 0)), false, true);
}

Expr* Table::FromTheCutOn(const FormData_pg_attribute& column) const {
  Expr* value = As<Expr>(makeVar(1, column.attnum, column.atttypid, column.atttypmod, InvalidOid, 0));
  if (column.atttypid != time_type)
    value = As<Expr>(makeRelabelType(value, time_type, -1, InvalidOid, COERCE_IMPLICIT_CAST));
  Const* const cut = ConstantAt(index().cut);
  const Oid at_least = get_opfamily_member(lookup_type_cache(time_type, TYPECACHE_BTREE_OPFAMILY)->btree_opf,
                                           time_type, cut->consttype, BTGreaterEqualStrategyNumber);
  Expr* const condition =
      make_opclause(at_least, BOOLOID, false, value, As<Expr>(cut), InvalidOid, InvalidOid);
  set_opfuncid(As<OpExpr>(condition));
  return condition;
}

const HistoryIndex::Column* Table::Known(Oid table, AttrNumber attnum) const {
  for (const HistoryIndex::Column& column : index().columns()) {
    if (column.table == table && column.attnum == attnum) return &column;
  }
  return nullptr;
}

AttrNumber Table::Successor(AttrNumber attnum) const {
  if (HasSameAttnums()) return attnum;
  const HistoryIndex::Column* const known = Known(index().table, attnum);
  if (known == nullptr || known->name[0] == 0) return InvalidAttrNumber;
  const char* const name = known->name.data();
  return get_attnum(relid, pg_any_to_server(name, static_cast<int>(strlen(name)), PG_UTF8));
}

const HistoryIndex::Column* Table::Follow(AttrNumber column) const {
  for (const HistoryIndex::Column& known : index().columns()) {
    if (known.table == index().table && Successor(static_cast<AttrNumber>(known.attnum)) == column)
      return &known;
  }
  return nullptr;
}

bool Table::Concerns(const HistoryIndex::Rewrite& rewrite, AttrNumber column) const {
  const HistoryIndex::Column* const known = Follow(column);
  return known != nullptr && known->id == rewrite.id;
}

bool Table::Converts(const HistoryIndex::Entry& entry, AttrNumber column) const {
  return std::ranges::any_of(index().rewrites().subspan(entry.rewrites), [&](const auto& rewrite) {
    return rewrite.decision == HistoryIndex::Rewrite::Decision::kConvert && Concerns(rewrite, column);
  });
}

const char* Table::PathOf(const char* file) const { return PathIn(NameStr(series), file); }

Tables Tables::Find() {
  Tables tables;
  tables.series_ = ReadSettings();
  for (Series& series : tables.series_) {
    if (series.pattern != nullptr) continue;
    const RangeVar* const name = ParseName(series.table);
    series.named = get_relname_relid(name->relname, get_namespace_oid(name->schemaname, true));
    const auto* const head = As<HistoryIndex>(ReadIndex(series.name, 0, /*whole=*/false));
    if (head != nullptr && head->oid != series.named && IsOfServedHistory(head->table_seen))
      series.packed = head->oid;
    tables.lack_days_ |= head != nullptr && head->LacksDays();
  }
  return tables;
}

bool Tables::IsKept(Oid relation) const {
  if (relation < FirstNormalObjectId) return false;
  const bool is_named = SeriesOf(series_, relation) != nullptr;
  if (get_rel_relkind(relation) == RELKIND_VIEW) {
    if (!is_named) return false;
    Refuse(psprintf("%s is now a view, and its history is that of a table", get_rel_name(relation)),
           "The operator must name the table that has its rows in history.tables.");
  }
  if (series_.empty()) {
    Refuse("this mirror keeps no history of this database",
           "Ask a mirror that has history.tables, or SET pgdiode.history = off.");
  }
  if (is_named) return true;
  const char* const name = get_rel_name(relation);
  const char* const schema = get_namespace_name(get_rel_namespace(relation));
  if (strstr(history.expected, NameInJson(schema, name)) != nullptr || IsKeptBySibling(schema, name)) {
    Refuse(psprintf("it keeps no history of %s, as another mirror does", name), "Add it to history.tables.");
  }
  for (const Series& series : series_) {
    if (series.packed == relation) {
      Refuse(psprintf("the history of %s is kept under its former name, %s", name, series.table),
             "The operator must set its new name in history.tables.");
    }
    if (Matches(series, relation)) {
      Refuse(psprintf("%s is kept by the pattern %s, whose history SQL cannot read", name, series.table),
             "Read its files.");
    }
  }
  return false;
}

Const* Tables::Load(Oid relation, Viewer viewer) const {
  const Series& series = *SeriesOf(series_, relation);
  const char* const name = get_rel_name(relation);
  const char* const only_file = IsOwnSession() ? history.file : "";
  if (*only_file != 0) viewer = Viewer::kKeeper;
  if (IsHypertable(relation) && viewer == Viewer::kReader)
    Refuse(psprintf("%s is a TimescaleDB hypertable, whose history SQL cannot read", name),
           "Read its files.");
  auto* const table = As<Table>(ReadIndex(series.name, sizeof(Table), /*whole=*/true));
  if (table == nullptr && errno == EACCES)
    Refuse(psprintf("the history of %s cannot be opened", name),
           "Restart the mirror if its directory is new.");
  if (table == nullptr || table->index().cut == 0)
    Refuse(psprintf("the history of %s is not packed yet, or is missing", name), "See the mirror's status.");
  SET_VARSIZE(table, sizeof(Table) + table->index().bytes());
  table->relid = relation;
  table->plant_keeps = series.plant_keeps;
  namestrcpy(&table->series, series.name);
  strlcpy(table->only_file.data(), only_file, table->only_file.size());
  table->unbroken =
      viewer == Viewer::kReader ? IsOfServedHistory(table->index().table_seen) : viewer == Viewer::kKeeper;
  if (viewer == Viewer::kReader) KeepToSnapshot(*As<HistoryIndex>(&table->index()), series.plant_keeps);
  table->key = table->Successor(static_cast<AttrNumber>(table->index().key));
  FindTimeColumn(*table, series.unit);
  return makeConst(INTERNALOID, -1, InvalidOid, -1, PointerGetDatum(table), false, false);
}

}  // namespace pgdiode::kept
