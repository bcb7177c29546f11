#include "hub/fdw/fleet_table.h"

#include "hub/fdw/deparser.h"
#include "hub/fdw/settings.h"
#include "hub/fdw/stubs.h"
#include "pgext/shared/hub_login.h"

extern "C" {
#include <foreign/foreign.h>
}

namespace pgdiode::hub {
namespace {

const char* RequiredOption(Oid table, const char* name) {
  const char* const value = TextOption(GetForeignTable(table)->options, name);
  if (value == nullptr) {
    ereport(ERROR, errcode(ERRCODE_FDW_OPTION_NAME_NOT_FOUND),
            errmsg("foreign table \"%s\" needs the option \"%s\"", get_rel_name(table), name));
  }
  return value;
}

// A value as its type's output function writes it. A cast to text could be a function of the plant's own.
// Only char(n) is cast, since its padding would count in text.
const char* OutputSql(const char* value) {
  return psprintf(
      "CASE WHEN pg_catalog.pg_typeof(COALESCE(%1$s, NULL))::pg_catalog.oid OPERATOR(pg_catalog.=) %2$d THEN "
      "%1$s::pg_catalog.text "
      "WHEN pg_catalog.num_nulls(%1$s) OPERATOR(pg_catalog.=) 0 THEN pg_catalog.concat(%1$s) END",
      value, BPCHAROID);
}

// Only a name in quotes has text of the user's.
const char* WithSlotsFilled(const char* sql, std::span<const char* const> slots) {
  StringInfoData filled;
  initStringInfo(&filled);
  bool quoted = false;
  for (const char* rest = sql; *rest != '\0';) {
    if (*rest == '{' && !quoted) {
      char* end = nullptr;
      appendStringInfoString(&filled, slots[strtoul(rest + 1, &end, 10)]);
      rest = end + 1;
      continue;
    }
    quoted ^= *rest == '"';
    const size_t length = 1 + strcspn(rest + 1, "{\"");
    appendBinaryStringInfo(&filled, rest, static_cast<int>(length));
    rest += length;
  }
  return filled.data;
}

// One row with the columns of both queries, either of which may be null.
const char* SideBySideSql(const char* one, const char* other) {
  if (one == nullptr || other == nullptr) return one == nullptr ? other : one;
  return psprintf("SELECT * FROM (%s) a, (%s) b", one, other);
}

bool IsListed(const Historian* historian, const List* names) {
  return historian != nullptr && IsOneOf(historian->name, names);
}

// Adds the checks of another table.
void AddChecks(Question& all, const Question& one) {
  if (strstr(all.table, one.table) == nullptr)
    all.table = *all.table == '\0' ? one.table : psprintf("%s or %s", all.table, one.table);
  if (one.lacks != nullptr && (all.lacks == nullptr || (one.warns_of_lack && !all.warns_of_lack))) {
    all.lacks = one.lacks;
    all.warns_of_lack = one.warns_of_lack;
  }
  if (one.missing != nullptr && (all.missing == nullptr || (one.is_known_missing && !all.is_known_missing))) {
    all.missing = one.missing;
    all.name_in_may_lack = one.name_in_may_lack;
    all.is_known_missing = one.is_known_missing;
  }
  if (all.encodings == NIL) all.encodings = one.encodings;
  all.columns_sql = SideBySideSql(all.columns_sql, one.columns_sql);
  all.columns = list_concat(all.columns, one.columns);
  all.labels_sql = SideBySideSql(all.labels_sql, one.labels_sql);
  all.enums = list_concat(all.enums, one.enums);
  if (one.absence_sql == nullptr) return;
  all.absence_sql = all.absence_sql == nullptr
                        ? one.absence_sql
                        : psprintf("%s UNION ALL %s", all.absence_sql, one.absence_sql);
}

}  // namespace

const char* TableUse::ColumnSql(AttrNumber column) {
  if (column == kHistorianColumn) {
    names_historian = true;
    return "historian";
  }
  columns = list_append_unique_int(columns, column);
  return Quoted(get_attname(table, column, false));
}

const char* TableSlotSql(int place) { return psprintf("{%d}", place); }

FleetTable::FleetTable(const TableUse& use)
    : use_(use),
      schema_(RequiredOption(use.table, "schema_name")),
      name_(RequiredOption(use.table, "table_name")),
      name_sql_(psprintf("%s.%s", Quoted(schema_), Quoted(name_))),
      patterns_(ListOption(GetForeignTable(use.table)->options, "patterns")),
      call_sql_(IsCalledTable(use.table) ? use.call_sql : nullptr),
      readers_sql_(use.is_readers_query ? kUnknownQuery : nullptr),
      lacks_(Lacks::In(GetForeignTable(use.table)->options)),
      unlike_at_(ListOption(GetForeignTable(use.table)->options, "unlike_at")),
      encodings_(use.table),
      columns_(NewArray<Column>(list_length(use.columns))) {
  int i = 0;
  for (Column& column : columns_)
    column = ColumnOf(use.table, static_cast<AttrNumber>(list_nth_int(use.columns, i++)));
}

FleetTable::Lacks FleetTable::Lacks::In(const List* options) {
  return {ListOption(options, "absent_at"), ListOption(options, "excused_at"),
          ListOption(options, "missing_at")};
}

bool FleetTable::Lacks::Excuses(const Historian* historian) const { return IsListed(historian, excused_at); }

FleetTable::Column FleetTable::ColumnOf(Oid table, AttrNumber number) {
  const List* const options = GetForeignColumnOptions(table, number);
  const char* const hub_name = get_attname(table, number, false);
  const char* const renamed = TextOption(options, "column_name");
  const char* const name = renamed == nullptr ? hub_name : renamed;
  if (const char* why = TextOption(options, "unshown"); why != nullptr && *why != '\0') {
    ereport(ERROR, errcode(ERRCODE_DATATYPE_MISMATCH),
            errmsg("the hub cannot show column \"%s\" of \"%s\", since %s", name,
                   RequiredOption(table, "table_name"), why),
            errhint("Name the other columns, or ask a mirror. pgdiode.drift has each plant's type."));
  }
  Column column{.number = number, .plant_name = name, .value_sql = Quoted(name), .lacks = Lacks::In(options)};
  const auto expect = [&](const ExpectedColumn& expected) {
    column.expected = lappend(column.expected, New<ExpectedColumn>(expected));
  };
  Oid type = InvalidOid;
  int32 typmod = -1;
  Oid collation = InvalidOid;
  get_atttypetypmodcoll(table, number, &type, &typmod, &collation);
  type = getBaseTypeAndTypmod(type, &typmod);

  if (const Oid composite = CompositeIn(type); OidIsValid(composite)) {
    column.described_sql = psprintf("(%s%s).*", column.value_sql, composite == type ? "" : "[1]");
    column.conversion_sql = psprintf(" AS %s", Quoted(hub_name));
    TupleDesc fields = FieldsOf(composite);
    for (int i = 0; i < fields->natts; ++i) {
      const FormData_pg_attribute& field = *TupleDescAttr(fields, i);
      typmod = field.atttypmod;
      const Oid base = getBaseTypeAndTypmod(field.atttypid, &typmod);
      expect({name, base, typmod, NameStr(field.attname)});
    }
    return column;
  }
  column.described_sql = column.value_sql;
  if (!IsPortable(type) && type != XMLOID) column.value_sql = OutputSql(column.value_sql);
  // The plant's collation may be nondeterministic, which a database's own never is.
  const char* const collate = IsPortable(type) ? "" : R"( COLLATE pg_catalog."default")";
  column.conversion_sql = psprintf("::%s%s AS %s", TypeSql(HubType(type)), collate, Quoted(hub_name));
  expect({name, type, typmod});
  if (OidIsValid(collation)) column.collations = ListOption(options, "collations");
  if (type_is_enum(type)) column.expected_enum = New<ExpectedEnum>(ExpectedEnum{table, number});
  return column;
}

bool FleetTable::IsAt(const Historian& historian) const {
  return call_sql_ == nullptr && patterns_ == NIL && !IsOneOf(historian.name, lacks_.absent_at) &&
         !IsOneOf(historian.name, lacks_.missing_at);
}

const char* FleetTable::OidsSql() const {
  return patterns_ == NIL ? psprintf("SELECT %s", TableOidSql(schema_, name_))
                          : psprintf("SELECT oid FROM (%s) m", MembersSql(patterns_));
}

SqlList FleetTable::NewSelectList() const {
  SqlList list;
  if (use_.names_historian) list.Add(psprintf("%s AS historian", kHistorianSql));
  return list;
}

// The columns of a function's rows are named by their places. The check of assumptions.h covers their types.
const char* FleetTable::CallSql() const {
  SqlList converted = NewSelectList();
  AttrNumber last = kHistorianColumn;
  for (const Column& column : columns_) {
    converted.Add(psprintf("%s%s", column.value_sql, column.conversion_sql));
    last = Max(last, column.number);
  }
  SqlList names;
  for (int place = 1; place < last; ++place) names.Add(psprintf("c%d", place));
  const char* const source = *call_sql_ == '\0' ? ""
                                                : psprintf(names.empty() ? " FROM %s f%s" : " FROM %s f (%s)",
                                                           call_sql_, names.sql());
  return psprintf("SELECT %s%s", converted.sql(), source);
}

Question FleetTable::QuestionFor(Historian* historian, const char* sql, std::span<FleetTable* const> tables) {
  Question question{.historian = historian};
  SqlList families(" UNION ALL ");
  for (size_t i = 0; i < tables.size() && historian != nullptr; ++i) {
    if (tables[i]->patterns_ != NIL) families.Add(AlikeMembersSql(tables[i]->patterns_, static_cast<int>(i)));
  }
  if (families.empty()) {
    Fill(question, sql, tables);
    return question;
  }
  for (FleetTable* table : tables) question.uses = lappend(question.uses, &table->use_);
  question.members_sql = families.sql();
  question.rows_sql = sql;
  return question;
}

Question FleetTable::WithMembers(Question question, const PGresult* members) {
  const auto tables = NewArray<FleetTable*>(list_length(question.uses));
  int place = 0;
  for (FleetTable*& table : tables) {
    table = New<FleetTable>(*As<TableUse>(list_nth(question.uses, place)));
    table->members_ = AlikeMembersIn(members, place++);
  }
  Fill(question, question.rows_sql, tables);
  return question;
}

// Each row stems from one of the tables, so a plant that has none of them is not sent the statement.
void FleetTable::Fill(Question& question, const char* sql, std::span<FleetTable* const> tables) {
  const auto slots = NewArray<const char*>(tables.size());
  bool has_any = question.members_sql != nullptr;
  for (size_t i = 0; i < tables.size(); ++i) {
    const Question one = tables[i]->QuestionOfTable(question.historian);
    slots[i] = one.rows_sql;
    has_any |= !one.lacks_table;
    AddChecks(question, one);
  }
  if (has_any) question.rows_sql = WithSlotsFilled(sql, slots);
}

const char* FleetTable::NoRowsSql() const {
  SqlList converted = NewSelectList();
  for (const Column& column : columns_) converted.Add(psprintf("NULL%s", column.conversion_sql));
  return psprintf("SELECT %s WHERE false", converted.sql());
}

// A pattern cannot hold a name's own dot.
const char* FleetTable::NameInMayLack(const char* column) const {
  SqlList parts(".");
  for (const char* name : {schema_, name_, column}) {
    if (name == nullptr) continue;
    char* const part = pstrdup(name);
    std::ranges::replace(std::span(part, strlen(part)), '.', '*');
    parts.Add(part);
  }
  return parts.sql();
}

Question FleetTable::QuestionOfTable(const Historian* historian) const {
  if (readers_sql_ != nullptr) return {.table = name_sql_, .rows_sql = readers_sql_};
  if (call_sql_ != nullptr) return {.table = name_sql_, .rows_sql = CallSql()};
  if (patterns_ != NIL && historian != nullptr) return QuestionOfFamily(*historian);
  if (IsListed(historian, lacks_.absent_at)) {
    return {.table = name_sql_,
            .absence_sql = AbsenceSql(nullptr),
            .lacks = name_sql_,
            .lacks_table = true,
            .rows_sql = NoRowsSql()};
  }
  Question question = QuestionOfColumns(historian, nullptr);
  // It may have the table by now, or have it as a partition, which no survey lists.
  if (question.missing == nullptr && IsListed(historian, lacks_.missing_at)) {
    question.missing = psprintf("table %s.%s", schema_, name_);
    question.name_in_may_lack = NameInMayLack(nullptr);
  }
  question.rows_sql = psprintf("%s FROM %s%s", question.rows_sql, use_.only ? "ONLY " : "", name_sql_);
  return question;
}

Question FleetTable::QuestionOfFamily(const Historian& historian) const {
  if (history_) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("SQL cannot read the history of the family %s", name_sql_),
            errhint("Read its files, or SET pgdiode.history = off."));
  }
  if (members_ == NIL) {
    return {.table = name_sql_,
            .lacks = psprintf("any table of the family %s", name_sql_),
            .lacks_table = true,
            .missing =
                lacks_.Excuses(&historian) ? nullptr : psprintf("table of the family %s.%s", schema_, name_),
            .name_in_may_lack = NameInMayLack(nullptr),
            .is_known_missing = true,
            .rows_sql = NoRowsSql()};
  }
  Question question{.table = name_sql_};
  List* queries = NIL;
  for (const AlikeMembers* alike : Each<AlikeMembers>(members_)) {
    const Question one = QuestionOfColumns(&historian, alike);
    AddChecks(question, one);
    for (const char* member : Each<char>(alike->names_sql)) {
      queries = lappend(queries, psprintf("%s FROM %s%s AS %s", one.rows_sql, use_.only ? "ONLY " : "",
                                          member, Quoted(kMemberAlias)));
    }
  }
  question.rows_sql = UnionSql(queries);
  return question;
}

Question FleetTable::QuestionOfColumns(const Historian* historian, const AlikeMembers* members) const {
  const char* const table_sql = members == nullptr ? name_sql_ : As<char>(linitial(members->names_sql));
  Question question{.table = name_sql_};
  SqlList converted = NewSelectList();
  SqlList present;
  SqlList absent;
  SqlList labels;
  SqlList collations(" ");
  for (const Column& column : columns_) {
    bool lacking = members == nullptr ? IsListed(historian, column.lacks.absent_at)
                                      : !IsOneOf(column.plant_name, members->columns);
    const bool lost = IsListed(historian, column.lacks.missing_at);
    if (lost ||
        (lacking && !column.lacks.Excuses(historian) && list_member_int(use_.needed, column.number))) {
      question.missing =
          members != nullptr
              ? psprintf("column %s in the family's table %s", column.plant_name, table_sql)
              : psprintf("column %s.%s.%s%s", schema_, name_, column.plant_name, lost ? " any more" : "");
      question.name_in_may_lack = NameInMayLack(column.plant_name);
      // A table may have the column by now, so it is asked for it.
      lacking = question.is_known_missing = members != nullptr;
    }
    if (lacking) {
      question.warns_of_lack |= !column.lacks.Excuses(historian);
      absent.Add(quote_literal_cstr(column.plant_name));
    } else {
      present.Add(column.described_sql);
      question.columns = list_concat(question.columns, column.expected);
      if (column.collations != NIL && historian != nullptr)
        collations.Add(OtherCollationSql(column, *historian, table_sql));
      if (column.expected_enum != nullptr) {
        labels.Add(LabelsSql(table_sql, Quoted(column.plant_name)));
        question.enums = lappend(question.enums, column.expected_enum);
      }
    }
    converted.Add(psprintf("%s%s", lacking ? "NULL" : column.value_sql, column.conversion_sql));
  }
  SqlList news(" UNION ALL ");
  if (IsListed(historian, unlike_at_)) {
    news.Add(members == nullptr
                 ? AbsenceSql(nullptr)
                 : psprintf("SELECT %s::pg_catalog.name, 'is new there'", quote_literal_cstr(table_sql)));
  }
  if (!collations.empty()) {
    news.Add(psprintf(
        "SELECT c, 'has another collation' FROM CAST(CASE %s END AS pg_catalog.name) c WHERE c IS NOT NULL",
        collations.sql()));
  }
  if (use_.key != NIL) news.Add(LostKeySql());
  if (!absent.empty()) {
    if (members == nullptr) news.Add(AbsenceSql(absent.sql()));
    question.lacks = psprintf("%s of %s", absent.sql(), table_sql);
  }
  if (!news.empty()) question.absence_sql = news.sql();
  if (!labels.empty()) question.labels_sql = psprintf("SELECT %s", labels.sql());
  question.encodings = encodings_.names();
  // Without an alias, the name of a dropped column could be taken for the table's whole row.
  question.columns_sql = psprintf("SELECT %s FROM %s AS \"pgdiode table\"", present.sql(), table_sql);
  question.rows_sql = psprintf("SELECT %s", converted.sql());
  return question;
}

// A branch of a CASE, which gives the column's name. It needs no right to any catalog. A family's members may
// have several collations on one plant.
const char* FleetTable::OtherCollationSql(const Column& column, const Historian& historian,
                                          const char* table_sql) const {
  SqlList expected;
  for (const char* entry : Each<char>(column.collations)) {
    const std::string_view owner(entry, strcspn(entry, "/"));
    if (entry[owner.size()] == '/' && (owner.empty() || owner == historian.name))
      expected.Add(quote_literal_cstr(entry + owner.size() + 1));
  }
  if (expected.empty() || patterns_ != NIL) expected.Add("'default'");
  return psprintf(
      "WHEN NOT ARRAY[%s] OPERATOR(pg_catalog.&&) pg_catalog.parse_ident(pg_catalog.pg_collation_for("
      "pg_catalog.concat((NULL::%s).%s))) THEN %s",
      expected.sql(), table_sql, Quoted(column.plant_name), quote_literal_cstr(column.plant_name));
}

// Finds the table unless all its rows obey the key, by the rule of notes_sql() in survey.sql. It runs under
// the scan's lock, and by the scan's snapshot if that is kept.
const char* FleetTable::LostKeySql() const {
  SqlList names;
  for (int i = 0; i < list_length(use_.key); ++i) {
    const auto number = static_cast<AttrNumber>(list_nth_int(use_.key, i));
    names.Add(quote_literal_cstr(TextOption(GetForeignColumnOptions(use_.table, number), "column_name")));
  }
  return psprintf(
      R"(SELECT relname, 'no longer has the primary key that the GROUP BY rests on' FROM pg_catalog.pg_class c
         WHERE oid %1$s %2$s::pg_catalog.regclass::pg_catalog.oid AND (NOT EXISTS (
           SELECT FROM pg_catalog.pg_constraint
           WHERE conrelid %1$s c.oid AND contype %1$s 'p' AND NOT condeferrable AND conkey OPERATOR(pg_catalog.<@) ARRAY(
             SELECT attnum FROM pg_catalog.pg_attribute
             WHERE attrelid %1$s c.oid AND attname %1$s ANY (ARRAY[%3$s]::pg_catalog.name[]))
         ) OR relkind %1$s 'r' AND EXISTS (
           SELECT FROM pg_catalog.pg_inherits, pg_catalog.pg_class heir WHERE inhparent %1$s c.oid AND
             heir.oid %1$s inhrelid AND heir.relname OPERATOR(pg_catalog.!~) '_[0-9]+_chunk$')))",
      "OPERATOR(pg_catalog.=)", quote_literal_cstr(name_sql_), names.sql());
}

// Finds the table's columns of those names or, given null, the table itself.
const char* FleetTable::AbsenceSql(const char* column_literals) const {
  const char* const table = psprintf(
      "pg_catalog.pg_class c, pg_catalog.pg_namespace n WHERE n.oid OPERATOR(pg_catalog.=) relnamespace "
      "AND nspname OPERATOR(pg_catalog.=) %s AND relname OPERATOR(pg_catalog.=) %s "
      "AND relkind OPERATOR(pg_catalog.=) ANY ('{r,p,v,m,f}')",
      quote_literal_cstr(schema_), quote_literal_cstr(name_));
  if (column_literals == nullptr) return psprintf("SELECT relname, 'is new there' FROM %s", table);
  return psprintf(
      "SELECT attname, 'is new there' FROM pg_catalog.pg_attribute, %s AND attrelid OPERATOR(pg_catalog.=) "
      "c.oid "
      "AND attname OPERATOR(pg_catalog.=) ANY (ARRAY[%s]::pg_catalog.name[])",
      table, column_literals);
}

void SetLocksSql(std::span<Question> questions, const List* tables) {
  const auto begins = [](const Question& one) {
    return one.keeps_snapshot && one.EarlierAnswer() == nullptr;
  };
  if (std::ranges::none_of(questions, begins)) return;
  List* known = NIL;
  for (int i = 0; i < list_length(tables); ++i) {
    // A function's query that has failed no longer keeps its table from being dropped.
    if (get_rel_name(list_nth_oid(tables, i)) != nullptr)
      known = lappend(known, New<FleetTable>(TableUse{list_nth_oid(tables, i)}));
  }
  for (Question& question : questions) {
    if (!begins(question)) continue;
    SqlList names;
    for (const FleetTable* table : Each<FleetTable>(known)) {
      if (table->IsAt(*question.historian)) names.Add(table->name_sql());
    }
    question.locks_sql = psprintf("SELECT%s", names.Clause("FROM"));
  }
}

}  // namespace pgdiode::hub
