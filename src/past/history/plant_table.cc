#include "past/history/plant_table.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <regex>

#include "base/text/quote.h"
#include "past/history/copy_rows.h"
#include "past/history/shown_files.h"
#include "pgext/shared/history_values.h"

namespace pgdiode::history {
namespace {

using parquet::Type;

constexpr uint32_t kText = 25, kVarchar = 1043, kNumeric = 1700, kFirstNormalOid = 16384;
const std::map<uint32_t, Type>& BinaryTypes() {
  static const std::map<uint32_t, Type> types{
      {16, Type::kBool},        {17, Type::kBytes},         {20, Type::kInt64},   {21, Type::kInt16},
      {23, Type::kInt32},       {700, Type::kFloat},        {701, Type::kDouble}, {1082, Type::kDate},
      {1114, Type::kTimestamp}, {1184, Type::kTimestampTz}, {2950, Type::kUuid}};
  return types;
}
Type TypeOf(uint32_t oid) { return BinaryTypes().contains(oid) ? BinaryTypes().at(oid) : Type::kText; }
bool IsInteger(Type type) { return type >= Type::kInt16 && type <= Type::kInt64; }
bool IsTime(Type type) { return type >= Type::kDate && type <= Type::kTimestampTz; }

bool IsFloat(Type type) { return type == Type::kFloat || type == Type::kDouble; }
int32_t PrecisionOf(int32_t typmod) { return (typmod - 4) >> 16; }
int32_t ScaleOf(int32_t typmod) { return (typmod - 4) & 0xFFFF; }

// A type with its typmod that holds the values of both.
using FullType = std::pair<uint32_t, int32_t>;
FullType Widest(FullType one, FullType other) {
  if (one.first == kNumeric && other.first == kNumeric && one.second >= 0 && other.second >= 0) {
    const auto whole_digits = [](int32_t typmod) { return PrecisionOf(typmod) - ScaleOf(typmod); };
    const int32_t scale = std::max(ScaleOf(one.second), ScaleOf(other.second));
    const int32_t precision = std::max(whole_digits(one.second), whole_digits(other.second)) + scale;
    return {kNumeric, (precision << 16 | scale) + 4};
  }
  const Type first = TypeOf(one.first);
  const Type second = TypeOf(other.first);
  const bool alike = one.first == other.first || (IsInteger(first) && IsInteger(second)) ||
                     (IsFloat(first) && IsFloat(second));
  const auto is_number = [](uint32_t oid) {
    return oid == kNumeric || IsInteger(TypeOf(oid)) || IsFloat(TypeOf(oid));
  };
  if (!alike && is_number(one.first) && is_number(other.first)) return {kNumeric, -1};
  return {!alike ? kText : second > first ? other.first : one.first, -1};
}

std::string Identifier(const std::string& name) {
  return '"' + boost::replace_all_copy(name, "\"", "\"\"") + '"';
}

// format() calls a type's output function, where a cast could run a function that the plant's users wrote.
std::string AsText(const std::string& column) {
  return fmt::format("CASE WHEN num_nulls({0}) = 0 THEN format('%s', {0}) END", column);
}

// Matches bytes, as it does in a database in SQL_ASCII.
constexpr const char* kUtf8 =
    R"(^(?:[\x01-\x7f]|(?:[\xc2-\xdf]|\xe0[\xa0-\xbf]|[\xe1-\xec\xee\xef][\x80-\xbf]|\xed[\x80-\x9f]|)"
    R"((?:\xf0[\x90-\xbf]|[\xf1-\xf3][\x80-\xbf]|\xf4[\x80-\x8f])[\x80-\xbf])[\x80-\xbf])*$)";

// Only a value that cannot be UTF-8 changes, so that its column has one type and one spelling in all files.
std::string EscapedIf(const std::string& text, const std::string& condition) {
  return fmt::format(
      R"(CASE WHEN {0} COLLATE "C" {1} THEN encode(convert_to({0}, 'SQL_ASCII'), 'escape') ELSE {0} END)",
      text, condition);
}

// From an error's "0xf5 0xa1", in any language, it makes \xf5\xa1.
std::string BytesNamedIn(const std::string& message) {
  static const std::regex bytes("0x[0-9a-f]{2}( 0x[0-9a-f]{2})*");
  std::smatch named;
  std::regex_search(message, named, bytes);
  return boost::replace_all_copy(boost::erase_all_copy(named.str(), " "), "0x", "\\x");
}

// Each row has a table's OID, its quoted name and its kind. A member of another member is read with that one.
constexpr const char* kNamedTable = R"(
  SELECT c.oid, format('%I.%I', nspname, relname), relkind
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, parse_ident($1) parts
  WHERE relname = parts[cardinality(parts)] AND nspname = coalesce(parts[cardinality(parts) - 1], 'public'))";
constexpr const char* kMatchingTables = R"(
  WITH RECURSIVE matching AS (
    SELECT c.oid, format('%I.%I', nspname, relname) AS name, relkind
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND nspname || '.' || relname ILIKE $1),
  below AS (
    SELECT inhrelid FROM pg_inherits JOIN matching m ON m.oid = inhparent
    UNION SELECT i.inhrelid FROM pg_inherits i JOIN below b ON b.inhrelid = i.inhparent)
  SELECT * FROM matching WHERE oid NOT IN (TABLE below) ORDER BY name COLLATE "C")";
constexpr const char* kColumns = R"(
  WITH RECURSIVE typed AS (
    SELECT attname, attnum, atttypid AS type, atttypmod AS typmod FROM pg_attribute
    WHERE attrelid = $1::oid AND attnum > 0 AND NOT attisdropped
    UNION ALL SELECT attname, attnum, typbasetype, typtypmod
    FROM typed JOIN pg_type t ON t.oid = type WHERE typtype = 'd')
  SELECT attname, attnum, type, typmod
  FROM typed JOIN pg_type t ON t.oid = type WHERE typtype <> 'd' ORDER BY attnum)";
// The transaction that last altered each column.
constexpr const char* kVersions =
    "SELECT xmin FROM pg_attribute WHERE attrelid = $1::oid AND attnum > 0 AND NOT attisdropped ORDER BY "
    "attnum";
constexpr const char* kAnchor = R"(
  WITH RECURSIVE members (oid) AS (
    SELECT $1::oid UNION SELECT inhrelid FROM pg_inherits JOIN members ON inhparent = members.oid)
  SELECT oid, relfilenode FROM pg_class JOIN members USING (oid) WHERE relkind = 'r' ORDER BY oid DESC LIMIT 1)";
// Each row has a quoted name, a database, a relfilenode, a size, whether the WAL shows its rows' pages, and
// an OID.
constexpr const char* kHeaps = R"(
  WITH RECURSIVE members (oid) AS (
    SELECT unnest($1::oid[])
    UNION SELECT inhrelid FROM pg_inherits JOIN members ON inhparent = members.oid WHERE NOT inhdetachpending)
  SELECT format('%I.%I', nspname, relname), (SELECT oid FROM pg_database WHERE datname = current_database()),
    relfilenode, coalesce(pg_relation_size(c.oid), 0) / current_setting('block_size')::int,
    relkind = 'r' AND relam = (SELECT oid FROM pg_am WHERE amname = 'heap') AND NOT starts_with(nspname, '_timescaledb'),
    c.oid
  FROM members JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace
  WHERE relkind <> 'p' AND relpersistence <> 't')";
// It has no cast to a number.
std::string NumberOfXid(const std::string& xid) {
  return fmt::format("((age(xid '3')::int8 + 3 - age({})) & 4294967295)", xid);
}
// Without its library, a hypertable would be read without its compressed rows.
constexpr const char* kLacksTimescale = R"(
  SELECT EXISTS (SELECT FROM pg_extension WHERE extname = 'timescaledb')
    AND NOT EXISTS (SELECT FROM pg_settings WHERE name = 'timescaledb.enable_transparent_decompression'))";

// Any other error would come again, as for an old value that today's type cannot hold, and stop the packing
// for good.
bool MayPass(const Error& error) {
  constexpr std::array<std::string_view, 5> kClasses{"", "08", "53", "57", "58"};
  return error.code == kLocked || std::ranges::count(kClasses, error.code.substr(0, 2)) > 0;
}

auto Misfit(std::string message, std::string hint = "") {
  return Fail(Error{.message = std::move(message), .hint = std::move(hint), .code = kMisfit});
}

}  // namespace

bool IsOfTheMoment(const Error& error) {
  constexpr size_t kSqlState = 5;
  constexpr std::array<std::string_view, 4> kClassesOfTheMachine{"08", "53", "57", "58"};
  return error.code == kMisfit || error.code == kVaultDamaged ||
         (error.code.size() == kSqlState &&
          std::ranges::count(kClassesOfTheMachine, error.code.substr(0, 2)) == 0);
}

// The OID of one of the plant's own types may not last, so an operator converts its text.
FullType TypeInRewrites(const TableColumn& column) {
  return column.type < kFirstNormalOid ? FullType(column.type, column.typmod) : FullType(kText, -1);
}

Result<Connection> OpenPackingSession(const std::string& conninfo, const std::string& database,
                                      const std::stop_token& stop) {
  // The plant's own settings must not shape the files, nor end a long read.
  const ConnectOptions options{
      .keywords = {{"dbname", database}, {"client_encoding", "UTF8"}},
      .settings =
          {{"search_path", "pg_catalog"},
           {"role", "none"},
           {"session_preload_libraries", ""},
           {"local_preload_libraries", ""},
           {"default_transaction_isolation", "read committed"},
           {"statement_timeout", "0"},
           {"idle_session_timeout", "0"},
           {"lock_timeout", "100ms"},
           {"temp_file_limit", "-1"},
           {"work_mem", "256MB"},
           {"max_parallel_workers_per_gather", "1"},
           {"parallel_tuple_cost", "0"},
           // A vault unpacks many pages at once, so reading in an index's order is a hundred times as slow.
           {"enable_indexscan", "off"},
           {"enable_indexonlyscan", "off"},
           {"jit", "off"},
           {"TimeZone", "UTC"},
           {"DateStyle", "ISO"},
           {"IntervalStyle", "postgres"},
           {"extra_float_digits", "1"},
           {"bytea_output", "hex"},
           {"standard_conforming_strings", "on"}},
      .settings_from_17 = {{"event_triggers", "off"}, {"transaction_timeout", "0"}},
      .timeout = 7 * 24h};
  Result<Connection> opened = Connection::Open(conninfo, options, stop);
  if (!opened) {
    // The socket's name means nothing to an operator, and differs each time.
    const std::string& words = opened.error().message;
    const size_t fatal = words.find("FATAL: ");
    return fatal == std::string::npos ? Fail(opened.error())
                                      : Misfit(words.substr(fatal), "check history.database");
  }
  Connection session = std::move(*opened);
  if (TRY(session.QueryValue(kLacksTimescale)) == "t")
    return Fail("the plant has TimescaleDB, whose library did not load", "install the plant's version of it");
  return session;
}

Result<std::optional<PlantTable>> PlantTable::Find(Connection& session, const Series& series,
                                                   const List& list, const Moment& moment) {
  const bool pattern = !series.Pattern().empty();
  const Rows members = TRY(pattern ? session.Query(kMatchingTables, {series.Pattern()})
                                   : session.Query(kNamedTable, {series.table}));
  if (members.empty()) return std::nullopt;
  if (members[0][2] != "r" && members[0][2] != "p")
    return Misfit(members[0][1] + " is not a table", "name the tables that it reads");
  PlantTable table(session, series);
  table.in_utf8_ = TRY(session.QueryValue("SHOW server_encoding")) == "UTF8";
  TRY(table.TakeMembers(members));
  if (!pattern) table.identity_.oid = static_cast<uint32_t>(TRY(ParseInteger(members[0][0])));
  table.identity_.generation = list.GenerationOf(table.identity_.oid, moment);
  table.identity_.seen = moment;
  if (series.small()) return table;
  if (pattern) table.NumberColumnsByName(list);
  TRY(table.FindOrder(list.table()));
  TRY(pattern ? table.DescribePatternsColumns() : table.DescribeColumns());
  return table;
}

// See pgext/history/rewritten.h.
Result<std::string> PlantTable::Ask(std::string_view word, const Member& member, int32_t attnum,
                                    std::string_view more) {
  return session_->QueryValue("SELECT set_config('pgdiode.history_column', $1, true)",
                              {fmt::format("{} {} {}{}", word, member.oid, attnum, more)});
}

Result<> PlantTable::DescribeColumns() {
  const Rows versions = TRY(session_->Query(kVersions, {std::to_string(identity_.oid)}));
  for (size_t place = 0; const Column& column : columns_) {
    // It fails for a text that cannot be UTF-8.
    const Result<std::string> missing = Ask("missing", members_[0], column.attnum);
    if (!missing && MayPass(missing.error())) return Fail(missing.error());
    const Older older = !missing ? Older::kUnknown : missing->empty() ? Older::kNull : Older::kValue;
    identity_.columns.push_back({column.attnum, column.name, column.type, column.typmod, older,
                                 older == Older::kValue ? missing->substr(1) : "",
                                 uint64_t{identity_.oid} << 32 | TRY(ParseInteger(versions.at(place++)[0])),
                                 TRY(Ask("definition", members_[0], column.attnum))});
  }
  for (const Row& row : TRY(session_->Query(kAnchor, {std::to_string(identity_.oid)})))
    identity_.anchor = {static_cast<uint32_t>(TRY(ParseInteger(row[0]))),
                        static_cast<uint32_t>(TRY(ParseInteger(row[1])))};
  return {};
}

// A pattern's tables come and go, and each has its own attnums.
void PlantTable::NumberColumnsByName(const List& list) {
  int32_t last = 0;
  for (const List::KnownColumn& known : list.columns())
    last = std::max(last, known.table == 0 ? known.column.attnum : 0);
  if (last == 0) return;
  for (Column& column : columns_) {
    const auto known = std::ranges::find_if(list.columns(), [&](const List::KnownColumn& any) {
      return any.table == 0 && any.column.name == column.name;
    });
    column.attnum = known == list.columns().end() ? ++last : known->column.attnum;
  }
}

// No SQL reads its older days, so no value stands in for a column that their files lack.
Result<> PlantTable::DescribePatternsColumns() {
  for (const Column& column : columns_) {
    const Member& member =
        *std::ranges::find_if(members_, [&](const Member& any) { return any.columns.contains(column.name); });
    const std::string definition =
        column.type < kFirstNormalOid ? ""
                                      : TRY(Ask("definition", member, member.columns.at(column.name).attnum));
    identity_.columns.push_back(
        {column.attnum, column.name, column.type, column.typmod, Older::kUnknown, "", 0, definition});
  }
  return {};
}

// Members' columns go by name. One that a member lacks is null there, and one whose types differ is widened.
Result<> PlantTable::TakeMembers(const Rows& members) {
  std::vector<std::map<std::string, Column>> own(members.size());
  for (size_t member = 0; member < members.size(); ++member) {
    for (const Row& row : TRY(session_->Query(kColumns, {members[member][0]}))) {
      Column column{row[0], static_cast<int32_t>(TRY(ParseInteger(row[1]))),
                    static_cast<uint32_t>(TRY(ParseInteger(row[2]))),
                    static_cast<int32_t>(TRY(ParseInteger(row[3])))};
      own[member][column.name] = column;
      const auto met = std::ranges::find(columns_, column.name, &Column::name);
      if (met == columns_.end()) {
        if (member > 0) column.attnum = columns_.empty() ? 1 : columns_.back().attnum + 1;
        columns_.push_back(column);
      } else if (met->type != column.type || met->typmod != column.typmod) {
        std::tie(met->type, met->typmod) = Widest({met->type, met->typmod}, {column.type, column.typmod});
      }
    }
  }
  if (columns_.empty()) return Misfit(members[0][1] + " has no columns");
  std::vector<std::string> selects;
  for (size_t member = 0; member < members.size(); ++member) {
    std::vector<std::string> values;
    for (const Column& column : columns_) {
      const auto has = own[member].find(column.name);
      const std::string name = Identifier(column.name);
      if (has == own[member].end()) {
        partial_.insert(column.name);
        const std::string type =
            TRY(session_->QueryValue("SELECT $1::oid::regtype", {std::to_string(column.type)}));
        values.push_back(fmt::format("NULL::{} AS {}", type, name));
      } else {
        // A float's cast to numeric would round it.
        const bool by_text =
            (column.type == kText || column.type == kNumeric) && has->second.type != column.type;
        values.push_back(by_text ? fmt::format("{}::{} AS {}", AsText(name),
                                               column.type == kText ? "text" : "numeric", name)
                                 : name);
      }
    }
    members_.push_back({members[member][0], members[member][1], own[member]});
    selects.push_back(fmt::format(R"(SELECT {}, xmin AS "pgdiode xmin" FROM {})", fmt::join(values, ", "),
                                  members[member][1]));
  }
  source_ = fmt::format("({}) kept", fmt::join(selects, " UNION ALL "));
  return {};
}

Result<> PlantTable::FindOrder(const std::optional<TableIdentity>& known) {
  std::vector<std::string> names = series_->keys;
  names.push_back(series_->time);
  const bool same =
      known && known->oid != 0 && known->oid == identity_.oid && known->attnums.size() == names.size();
  for (size_t key = 0; key < names.size(); ++key) {
    auto found = same && known->generation == identity_.generation
                     ? std::ranges::find(columns_, known->attnums[key], &Column::attnum)
                     : columns_.end();
    if (found == columns_.end() && known && key < known->names.size())
      found = std::ranges::find(columns_, known->names[key], &Column::name);
    if (found == columns_.end()) found = std::ranges::find(columns_, names[key], &Column::name);
    if (found == columns_.end())
      found = std::ranges::find_if(columns_,
                                   [&](const Column& any) { return boost::iequals(any.name, names[key]); });
    // It may have been renamed within a gap. Its values are then compared, as any new column's.
    if (found == columns_.end() && same)
      found = std::ranges::find(columns_, known->attnums[key], &Column::attnum);
    if (found == columns_.end() && known && key < known->names.size() && key + 1 < names.size()) {
      // The plant has dropped that key, and the others still sort the rows.
      identity_.attnums.push_back(0);
      identity_.names.push_back(known->names[key]);
      continue;
    }
    if (found == columns_.end())
      return Misfit(fmt::format("{} has no column {}", series_->table, Quoted(names[key])));
    order_.push_back(found - columns_.begin());
    identity_.attnums.push_back(found->attnum);
    identity_.names.push_back(found->name);
  }
  const Column& time = columns_[order_.back()];
  if ((!IsTime(TypeOf(time.type)) && !IsInteger(TypeOf(time.type))) || partial_.contains(time.name)) {
    return Misfit(
        fmt::format("column {} of {} holds no time", Quoted(time.name), series_->table),
        "it must be a timestamp, a date or a whole number, and the same in all tables of a pattern");
  }
  return {};
}

std::string PlantTable::Literal(Micros time) const {
  const Type type = TypeOf(columns_[order_.back()].type);
  if (IsInteger(type)) return fmt::format("int8 '{}'", (time + series_->time_unit - 1) / series_->time_unit);
  return fmt::format("{} '{:%F %T}.{:06}'", type == Type::kTimestampTz ? "timestamptz" : "timestamp",
                     fmt::gmtime(static_cast<time_t>(time / 1'000'000)), time % 1'000'000);
}

std::string PlantTable::Between(Micros from, Micros to) const {
  const std::string time = Identifier(columns_[order_.back()].name);
  const std::string before = to > kYear2100 ? "true" : fmt::format("{} < {}", time, Literal(to));
  return from == 0 ? fmt::format("({} OR {} IS NULL)", before, time)
                   : fmt::format("{} >= {} AND {}", time, Literal(from), before);
}

// A float8 holds the microseconds of any time before the year 2100 exactly, and is far quicker than a
// numeric. A null gives 0.
std::string PlantTable::MicrosOfTime() const {
  const Column& time = columns_[order_.back()];
  if (IsInteger(TypeOf(time.type)))
    return fmt::format("(least(greatest({}::int8, 0), {}) * {})", Identifier(time.name),
                       kYear2100 / series_->time_unit, series_->time_unit);
  return fmt::format("(least(greatest(date_part('epoch', {}), 0), {}) * 1e6::float8)::int8",
                     Identifier(time.name), kYear2100 / 1'000'000);
}

Result<> PlantTable::FindHeaps() {
  TRY(session_->Query("EXPLAIN SELECT FROM " + source_));
  std::vector<std::string> oids;
  std::ranges::transform(members_, std::back_inserter(oids), &Member::oid);
  for (const Row& row : TRY(session_->Query(kHeaps, {fmt::format("{{{}}}", fmt::join(oids, ","))}))) {
    heaps_.push_back({row[0], static_cast<uint32_t>(TRY(ParseInteger(row[1]))),
                      static_cast<uint64_t>(TRY(ParseInteger(row[2]))),
                      static_cast<uint32_t>(TRY(ParseInteger(row[3]))),
                      static_cast<uint32_t>(TRY(ParseInteger(row[5])))});
    is_in_wal_ &= row[4] == "t";
    watched_.insert(watched_.end(), {static_cast<uint32_t>(heaps_.back().file), heaps_.back().oid});
  }
  // A new member is written there.
  const std::string catalog = series_->Pattern().empty() ? "pg_inherits" : "pg_class";
  const std::string file = TRY(session_->QueryValue("SELECT pg_relation_filenode($1::regclass)", {catalog}));
  watched_.insert(watched_.end(), {static_cast<uint32_t>(TRY(ParseInteger(file))), identity_.oid});
  return {};
}

Result<std::vector<PageDays::Zone>> PlantTable::FindZones(const Heap& heap,
                                                          std::span<const uint32_t> ranges) {
  constexpr size_t kAtOnce = 10'000;
  const auto page_of = [](const std::string& tid) {
    return static_cast<uint32_t>(std::stoul(tid.substr(1)));
  };
  std::vector<PageDays::Zone> zones;
  for (size_t first = 0; first < ranges.size(); first += kAtOnce) {
    const std::string sql = fmt::format(
        R"(SET LOCAL enable_seqscan = off;
           SELECT zone.* FROM (SELECT format('(%s,0)', n * {0})::tid, format('(%s,0)', n * {0} + {0})::tid
                               FROM unnest('{{{1}}}'::int8[]) n OFFSET 0) pages ("pgdiode from", "pgdiode to"),
             LATERAL (SELECT {2} / {3}, min(ctid), max(ctid) FROM ONLY {4}
                      WHERE ctid >= "pgdiode from" AND ctid < "pgdiode to" GROUP BY 1) zone)",
        PageDays::kRangePages,
        fmt::join(ranges.subspan(first, std::min(kAtOnce, ranges.size() - first)), ","), MicrosOfTime(),
        series_->day, heap.name);
    for (const Row& row : TRY(session_->Query(sql)))
      zones.push_back({heap.file, TRY(ParseInteger(row[0])), page_of(row[1]), page_of(row[2])});
  }
  return zones;
}

Result<OpenTransactions> PlantTable::FindOpenTransactions() {
  const Row row = TRY(OnlyRow(
      TRY(session_->Query("SELECT pg_snapshot_xmin(pg_current_snapshot())::xid, age(xid '3')::int8 + 3")),
      2));
  return OpenTransactions{static_cast<uint32_t>(TRY(ParseInteger(row[0]))),
                          static_cast<uint32_t>(TRY(ParseInteger(row[1])))};
}

// Any change of a row gives it another xmin, but a fork gives the same xmins again.
Result<Census> PlantTable::Count(const std::vector<std::pair<Micros, Micros>>& ranges, const Moment& moment) {
  Census census;
  if (ranges.empty()) return census;
  std::vector<std::string> conditions;
  conditions.reserve(ranges.size());
  for (const auto& [from, to] : ranges) conditions.push_back(Between(from, to));
  std::vector<std::string> names;
  names.reserve(columns_.size());
  for (const Column& column : columns_) names.push_back(Identifier(column.name));
  const std::string version =
      is_in_wal_ ? NumberOfXid(R"("pgdiode xmin")")
                 : fmt::format(R"(hashtext(format('%s', ROW({})) COLLATE "C"))", fmt::join(names, ", "));
  const std::string sql = fmt::format(
      "SELECT {0} * {1} / {2}, count(*), sum(hashint8extended({0}, {5} + {6}) & 4611686018427387903) "
      "% 4611686018427387904 FROM {3} WHERE {4} GROUP BY 1",
      MicrosOfTime(), kParts, series_->day, source_, fmt::join(conditions, " OR "), version,
      uint64_t{parquet::Crc(moment.period_name)} << 30 | 1);
  for (const Row& row : TRY(session_->Query(sql))) {
    census[TRY(ParseInteger(row[0]))] = {static_cast<uint64_t>(TRY(ParseInteger(row[1]))),
                                         static_cast<uint64_t>(TRY(ParseInteger(row[2])))};
  }
  return census;
}

Result<bool> PlantTable::IsFilled(const Reading& slice, const TableColumn& added) {
  if (added.older == Older::kUnknown) return false;
  std::vector<std::string> keys{"()"};
  for (const size_t key : std::span(order_).first(order_.size() - 1))
    keys.push_back(AsText(Identifier(columns_[key].name)));
  const std::string sql = fmt::format(
      R"(SELECT coalesce(sum(filled), 0), coalesce(bool_or(filled = total), false)
         FROM (SELECT count(*) FILTER (WHERE {} COLLATE "C" IS DISTINCT FROM CASE WHEN $1::bool THEN $2 END), count(*)
               FROM {} WHERE {} GROUP BY {}) by_keys (filled, total))",
      AsText(Identifier(added.name)), source_, Between(slice.from, slice.to), fmt::join(keys, ", "));
  const Row row =
      TRY(OnlyRow(TRY(session_->Query(sql, {added.older == Older::kValue ? "t" : "f", added.value})), 2));
  return HistoryIndex::IsRewrite(TRY(ParseInteger(row[0])), slice.tally.rows, row[1] == "t");
}

Result<bool> PlantTable::HasRows(Micros from, Micros to) {
  return TRY(session_->QueryValue(
             fmt::format("SELECT EXISTS (SELECT FROM {} WHERE {})", source_, Between(from, to)))) == "t";
}

// For a pattern. Reviser::FindRewritten() compares its values, but a label may be only in days that are gone.
std::vector<Rewrite> PlantTable::FindRedefinitions(const List& list) const {
  std::vector<Rewrite> rewrites;
  const std::vector<TableColumn> last = list.table().value_or(TableIdentity()).columns;
  for (const List::KnownColumn& known : list.columns()) {
    const auto before = std::ranges::find(last, known.column.name, &TableColumn::name);
    const auto today = std::ranges::find(identity_.columns, known.column.name, &TableColumn::name);
    if (known.table != 0 || before == last.end() || today == identity_.columns.end() ||
        before->type != today->type)
      continue;
    std::vector<std::string> lines;
    boost::split(lines, before->definition, boost::is_any_of("\n"));
    if (std::ranges::any_of(lines, [&](const std::string& line) {
          return (line.starts_with("label") || line.starts_with("fields")) &&
                 today->definition.find(line + '\n') == std::string::npos;
        }))
      rewrites.push_back({known.id, identity_.seen.time, TypeInRewrites(*before), TypeInRewrites(*today)});
  }
  return rewrites;
}

Result<std::vector<Rewrite>> PlantTable::FindRewrites(const List& list, const std::optional<Days>& changed) {
  std::vector<Rewrite> rewrites;
  if (!list.table() || !list.step() || list.slices().empty()) return rewrites;
  if (identity_.oid == 0) return FindRedefinitions(list);
  const TableIdentity& last = *list.table();
  const bool same = last.generation == identity_.generation;
  const bool unbroken = identity_.seen.Continues(list.table_seen());
  const int64_t closed_days = list.step()->closed_until / list.day();
  std::string days = changed ? "" : fmt::format(" 0 {}", closed_days - 1);
  for (const int64_t day : changed.value_or(Days()))
    days += day < closed_days ? fmt::format(" {0} {0}", day) : "";
  // A comparison that outlasts the packing's own limit would stop all later days, so the operator decides
  // instead.
  constexpr std::string_view kTimedOut = "57014";
  constexpr Duration kShortestComparison = 1min;
  const Instant deadline = Now() + list.day() / 8 * 1us;
  List after = list;
  after.Put(identity_, {});
  for (const List::KnownColumn& known : after.columns()) {
    const auto column = std::ranges::find(identity_.columns, known.column.attnum, &TableColumn::attnum);
    if (known.table != identity_.generation || column == identity_.columns.end()) continue;
    const auto before = std::ranges::find_if(last.columns, [&](const TableColumn& each) {
      return same ? each.attnum == column->attnum : each.name == column->name;
    });
    const bool is_new = before == last.columns.end();
    if (same && !is_new && before->version == column->version && before->definition == column->definition)
      continue;
    const Duration left = std::max<Duration>(deadline - Now(), kShortestComparison);
    TRY(session_->Query(fmt::format("SET statement_timeout = {}", left / 1ms)));
    const Result<std::string> rewritten =
        Ask(unbroken ? "rewritten" : "rewritten-broken", members_[0], column->attnum, days);
    if (!rewritten && MayPass(rewritten.error()) && rewritten.error().code != kTimedOut)
      return Fail(rewritten.error());
    TRY(session_->Query("SET statement_timeout = 0"));
    if (rewritten != "no" || (last.seen.lsn == 0 && list.renamed_at_a_break().contains(known.id)))
      rewrites.push_back({known.id, identity_.seen.time, TypeInRewrites(is_new ? *column : *before),
                          TypeInRewrites(*column)});
  }
  return rewrites;
}

Result<> PlantTable::CheckTimeUnit(Micros now) {
  // Units differ by a thousand times, so a wrong one puts every row far beyond these bounds.
  constexpr Micros kFar = 30;
  const Column& time = columns_[order_.back()];
  if (!IsInteger(TypeOf(time.type)) || TRY(HasRows(now / kFar, std::min(now * 2, kYear2100)))) return {};
  const Rows any = TRY(session_->Query(
      fmt::format("SELECT {0} FROM {1} WHERE {0} > 0 LIMIT 1", Identifier(time.name), source_)));
  if (any.empty()) return {};
  return Misfit(fmt::format("column {} of {} has numbers like {}, and none is a time of these years",
                            Quoted(time.name), series_->table, any[0][0]),
                "set time_unit to what they count since 1970");
}

PlantTable::Shape PlantTable::ShapeOfColumns() const {
  Shape shape;
  for (size_t index = 0; index < columns_.size(); ++index) {
    const Column& column = columns_[index];
    const bool sorts = std::ranges::count(order_, index) > 0;
    parquet::Field field{column.name, column.attnum, TypeOf(column.type), 0, 0, column.type, column.typmod};
    // The bits of a float, and the digits of a decimal whose scale can change, do not sort as its values do.
    if (sorts && IsFloat(field.type)) field.type = Type::kText;
    const parquet::Field decimal{
        column.name, column.attnum, Type::kDecimal, PrecisionOf(column.typmod), ScaleOf(column.typmod),
        column.type, column.typmod};
    std::string expression = Identifier(column.name);
    if (column.type == kNumeric && !sorts && parquet::HasValidDigits(decimal)) {
      field = decimal;
      expression = fmt::format("CASE {0}::numeric WHEN 'NaN' THEN {2} ELSE ({0}::numeric * 1e{1})::int8 END",
                               expression, decimal.scale, kDecimalNaN);
    } else if (field.type == Type::kText) {
      expression = column.type == kText || column.type == kVarchar ? fmt::format("{}::text", expression)
                                                                   : AsText(expression);
      if (text_may_be_invalid_) expression = EscapedIf(expression, fmt::format("!~ '{}'", kUtf8));
      if (!untranslatable_.empty())
        expression = EscapedIf(expression, fmt::format("~ E'[{}]'", untranslatable_));
    }
    shape.fields.push_back(field);
    shape.expressions.push_back(expression);
  }
  return shape;
}

template <typename Query>
std::invoke_result_t<Query> PlantTable::InAShapeThatFits(const Query& read) {
  constexpr std::string_view kBadBytes = "22021";
  constexpr std::string_view kUntranslatable = "22P05";
  for (;;) {
    auto outcome = read();
    if (outcome) return outcome;
    const std::string& code = outcome.error().code;
    if (code == kBadBytes && !std::exchange(text_may_be_invalid_, true)) continue;
    const std::string character = code == kUntranslatable ? BytesNamedIn(outcome.error().message) : "";
    if (untranslatable_.find(character) != std::string::npos) return outcome;
    untranslatable_ += character;
  }
}

class PlantTable::RowStream {
 public:
  RowStream(Connection& session, const std::vector<parquet::Field>& fields)
      : session_(session), rows_(fields) {}

  Result<> Start(const std::string& query) {
    TRY(session_.Send(fmt::format("COPY ({}) TO STDOUT (FORMAT binary)", query)));
    if (TRY(session_.NextReply()).kind == Connection::Reply::Kind::kCopyOut) return {};
    return Fail("the server did not begin to copy");
  }

  // Empty after the last row, once the server has said that all went well.
  Result<std::span<const parquet::Value>> Next() {
    for (;;) {
      const Connection::CopyMessage message = TRY(session_.ReadCopy(Instant::max()));
      if (message.kind == Connection::CopyMessage::Kind::kEnd) break;
      if (const auto row = TRY(rows_.Decode(message.bytes)); !row.empty()) return row;
    }
    TRY(session_.Finish());
    return {};
  }

 private:
  Connection& session_;
  CopyRows rows_;
};

Result<std::vector<RowFile>> PlantTable::Read(std::span<const Reading> readings, const RowFiles& files,
                                              const std::function<void(uint64_t)>& progress) {
  return InAShapeThatFits([&]() -> Result<std::vector<RowFile>> {
    const Shape shape = ShapeOfColumns();
    std::vector<std::string> sort;
    std::vector<std::string> ends;
    for (const Reading& reading : readings.first(readings.size() - 1)) ends.push_back(Literal(reading.to));
    if (!ends.empty()) {
      sort.push_back(fmt::format("coalesce(width_bucket({}, ARRAY[{}]), 0)",
                                 Identifier(columns_[order_.back()].name), fmt::join(ends, ", ")));
    }
    for (const size_t column : order_) {
      const std::string& value = shape.expressions[column];
      sort.push_back(shape.fields[column].type != Type::kText ? value
                     : in_utf8_                               ? value + " COLLATE \"C\""
                                                              : fmt::format("convert_to({}, 'UTF8')", value));
    }
    // Names of the query's own, so that ORDER BY cannot take a column for an expression of it.
    std::vector<std::string> values;
    for (const std::string& expression : shape.expressions)
      values.push_back(fmt::format("{} AS \"pgdiode {}\"", expression, values.size()));
    RowStream stream(*session_, shape.fields);
    TRY(stream.Start(fmt::format("SELECT {} FROM {} WHERE {} ORDER BY {}", fmt::join(values, ", "), source_,
                                 Between(readings.front().from, readings.back().to), fmt::join(sort, ", "))));
    const auto miscounted = [&] {
      return session_->Abandon({"the rows that were read are not those that were counted"});
    };
    std::vector<RowFile> written;
    uint64_t rows = 0;
    for (const Reading& reading : readings) {
      const auto draft = TRY(files.Begin(shape.fields, order_, reading.tally.rows));
      for (uint64_t left = reading.tally.rows; left > 0; --left) {
        const auto row = TRY(stream.Next());
        if (row.empty()) return miscounted();
        TRY(draft->Add(row));
        if (++rows % parquet::kMaxGroupRows == 0) progress(rows);
      }
      written.push_back(TRY(draft->Finish()));
      written.back().table = identity_.generation;
      written.back().unescaped = !text_may_be_invalid_ && untranslatable_.empty();
    }
    if (!TRY(stream.Next()).empty()) return miscounted();
    return written;
  });
}

// For FROM: the member through which SQL is to read a file's values of those columns, in their types.
Result<std::string> PlantTable::StandInFor(const std::map<int32_t, int32_t>& attnums) {
  std::vector<Column> wanted;
  wanted.reserve(attnums.size());
  for (const auto& pair : attnums)
    wanted.push_back(*std::ranges::find(columns_, pair.second, &Column::attnum));
  const auto fit = [&](const Member& member) {
    int score = 0;
    for (const Column& column : wanted) {
      const auto own = member.columns.find(column.name);
      score += own == member.columns.end()
                   ? 0
                   : 1 + (own->second.type == column.type) + (own->second.typmod == column.typmod);
    }
    return score;
  };
  const Member& member = *std::ranges::max_element(members_, {}, fit);
  if (identity_.oid != 0) return member.name;
  std::vector<std::string> values;
  for (const Column& column : wanted) {
    const std::string type = TRY(session_->QueryValue(
        "SELECT format_type($1, $2)", {std::to_string(column.type), std::to_string(column.typmod)}));
    values.push_back(fmt::format("{0}::{1} AS {0}", Identifier(column.name), type));
  }
  return fmt::format("(SELECT {} FROM {}) kept", fmt::join(values, ", "), member.name);
}

Result<RowFile> PlantTable::ReadConverted(const RowFile& file, const std::map<int32_t, int32_t>& attnums,
                                          const RowFiles& files) {
  const std::string table = TRY(StandInFor(attnums));
  // See pgext/history/tables.h.
  const auto choose = [&](const std::string& sha256) {
    return session_->Query(
        "SELECT set_config('pgdiode.history_file', $1, false), set_config('pgdiode.history', ($1 <> "
        "'')::text, false)",
        {sha256});
  };
  TRY(choose(file.sha256));
  Result<RowFile> copy = InAShapeThatFits([&]() -> Result<RowFile> {
    const Shape shape = ShapeOfColumns();
    OtherValues other;
    std::vector<std::string> values;
    for (const auto& [then, today] : attnums) {
      const size_t column = std::ranges::find(columns_, today, &Column::attnum) - columns_.begin();
      other.attnums.push_back(then);
      other.fields.push_back(shape.fields.at(column));
      values.push_back(shape.expressions.at(column));
    }
    RowStream stream(*session_, other.fields);
    TRY(stream.Start(fmt::format("SELECT {} FROM {}", fmt::join(values, ", "), table)));
    bool ended = false;
    other.next = [&] {
      auto row = stream.Next();
      ended = !row || row->empty();
      return row;
    };
    Result<RowFile> written = CopyWith(files, file, other);
    while (!ended) std::ignore = other.next();
    return written;
  });
  TRY(choose(""));
  return copy;
}

Result<RowFile> PlantTable::ReadWhole(Micros day, const RowFiles& files) {
  return InAShapeThatFits([&]() -> Result<RowFile> {
    constexpr int32_t kNoAttnum = parquet::kMaxFields + 1;
    Shape shape = ShapeOfColumns();
    shape.fields.insert(shape.fields.begin(), {"pgdiode_day", kNoAttnum, Type::kTimestampTz, 0, 0, 1184});
    RowStream stream(*session_, shape.fields);
    TRY(stream.Start(fmt::format("SELECT to_timestamp({}), {} FROM {}", day / 1'000'000,
                                 fmt::join(shape.expressions, ", "), source_)));
    const auto draft = TRY(files.Begin(shape.fields, {}));
    for (auto row = TRY(stream.Next()); !row.empty(); row = TRY(stream.Next())) TRY(draft->Add(row));
    return draft->Finish();
  });
}

}  // namespace pgdiode::history
