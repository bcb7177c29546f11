#include "site/plant_sql.h"

#include <fmt/ranges.h>
#include <libpq-fe.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/replace.hpp>

#include "base/crypto/secret.h"
#include "base/owned.h"
#include "base/text/printable.h"
#include "base/text/quote.h"
#include "hub/node/people.h"
#include "primary/failover/find_primary.h"
#include "primary/plant_checks.h"

namespace pgdiode {
namespace {

constexpr uint64_t kUsualSlotLimitMb = 50 << 10;

// What libpq takes from the environment to find a server and to trust it.
constexpr auto kServerVariables =
    std::to_array<std::pair<const char*, const char*>>({{"service", "PGSERVICE"},
                                                        {"host", "PGHOST"},
                                                        {"hostaddr", "PGHOSTADDR"},
                                                        {"port", "PGPORT"},
                                                        {"sslmode", "PGSSLMODE"},
                                                        {"sslrootcert", "PGSSLROOTCERT"},
                                                        {"sslcrl", "PGSSLCRL"},
                                                        {"channel_binding", "PGCHANNELBINDING"}});

// A role that exists keeps its password, which another sender may be using.
constexpr const char* kRoles = R"(DO $$ BEGIN
  IF to_regrole('pgdiode') IS NULL THEN
    CREATE ROLE pgdiode LOGIN REPLICATION PASSWORD '{}';
  END IF;
  IF to_regrole('pgdiode_readers') IS NULL THEN
    CREATE ROLE pgdiode_readers;  -- Only its members can log in to a mirror.
  END IF;
END $$;
)";

// The plant may have revoked something since, so each step of grants runs once. The comment on the sender's
// role lists those that have run. The arguments are an expression that names the step, and its statements.
constexpr const char* kOnce = R"(DO $$ DECLARE
  step text := concat('[', {}, ']');
  done text := coalesce(shobj_description('pgdiode'::regrole, 'pg_authid'), 'pgdiode prepare has granted:');
BEGIN
  IF strpos(done, step) > 0 THEN RETURN; END IF;
  EXECUTE format('COMMENT ON ROLE pgdiode IS %L', done || ' ' || step);
{}END $$;
)";

constexpr const char* kSenderGrants =
    R"(  -- 0.5.0 kept no record. Each database that it prepared admits the sender, and is left alone.
  EXECUTE format('COMMENT ON ROLE pgdiode IS %L', concat_ws(' ', done, step,
    (SELECT string_agg(format('[%1$s] [%1$s/*]', oid), ' ') FROM pg_database
      WHERE EXISTS (SELECT FROM aclexplode(datacl) WHERE grantee = 'pgdiode'::regrole))));
  GRANT CONNECT ON DATABASE postgres TO pgdiode;
  -- These two let the sender carry the plant's settings.
  GRANT pg_read_all_settings, pg_stat_scan_tables TO pgdiode;
  GRANT EXECUTE ON FUNCTION pg_show_all_file_settings() TO pgdiode;
)";

constexpr const char* kRoleVersionGrant =
    R"(  -- This shows the sender that a role has changed, and no password.
  GRANT SELECT (oid, xmin) ON pg_authid TO pgdiode;
)";

// A role that exists stays as it is, since it may have rights that the corporate side is not meant to use.
constexpr const char* kHubRole = R"(SET setup.role_name = {};
DO $$ BEGIN
  IF to_regrole(quote_ident(current_setting('setup.role_name'))) IS NULL THEN
    EXECUTE format('CREATE ROLE %I LOGIN PASSWORD %L IN ROLE pgdiode_readers', current_setting('setup.role_name'),
                   '{}');
  END IF;
END $$;
)";

constexpr const char* kDatabaseOid = "(SELECT oid FROM pg_database WHERE datname = current_database())";
constexpr const char* kDatabaseGrants =
    R"(  EXECUTE format('GRANT CONNECT ON DATABASE %I TO pgdiode', current_database());
  -- Where readers have a grant already, the plant has chosen whether they may enter.
  IF EXISTS (SELECT FROM pg_shdepend WHERE dbid = {} AND refobjid = 'pgdiode_readers'::regrole) THEN RETURN; END IF;
  EXECUTE format('GRANT CONNECT ON DATABASE %I TO pgdiode_readers', current_database());
)";

constexpr const char* kSchemaOid = "quote_ident(current_setting('setup.schema_name'))::regnamespace::oid";
constexpr const char* kSchemaGrants = R"(  DECLARE
    target regnamespace := {};
    maker regrole;
    kind text;
  BEGIN
    IF strpos(done, concat('[', {}, '/*]')) > 0 THEN RETURN; END IF;
    -- Where readers have a grant already, the plant has chosen what they may read.
    IF EXISTS (SELECT FROM (SELECT nspacl FROM pg_namespace WHERE oid = target
        UNION ALL SELECT relacl FROM pg_class WHERE relnamespace = target
        UNION ALL SELECT attacl FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
          WHERE relnamespace = target
        UNION ALL SELECT defaclacl FROM pg_default_acl WHERE defaclnamespace = target) acls, aclexplode(nspacl)
        WHERE grantee = 'pgdiode_readers'::regrole) THEN RETURN; END IF;
    EXECUTE format('GRANT USAGE ON SCHEMA %s TO pgdiode_readers', target);
    FOREACH kind IN ARRAY ARRAY['TABLES', 'SEQUENCES'] LOOP
      EXECUTE format('GRANT SELECT ON ALL %s IN SCHEMA %s TO pgdiode_readers', kind, target);
      -- The same for what is made later by the owner of the database, of the schema or of one of its tables.
      FOR maker IN SELECT relowner FROM pg_class WHERE relnamespace = target
          UNION SELECT nspowner FROM pg_namespace WHERE oid = target AND nspowner <> 'pg_database_owner'::regrole
          UNION SELECT datdba FROM pg_database WHERE datname = current_database() LOOP
        EXECUTE format('ALTER DEFAULT PRIVILEGES FOR ROLE %s IN SCHEMA %s GRANT SELECT ON %s TO pgdiode_readers',
                       maker, target, kind);
      END LOOP;
    END LOOP;
  END;
)";

// Says what the steps above have left closed to readers.
constexpr const char* kClosedDatabase =
    R"(SELECT format('Readers may not enter the database %1$I. If they should, '
    'run: GRANT CONNECT ON DATABASE %1$I TO pgdiode_readers.', current_database()) AS closed
  WHERE NOT has_database_privilege('pgdiode_readers', current_database(), 'CONNECT');
)";
constexpr const char* kClosedSchema = R"(SET setup.schema_name = {};
SELECT format('Readers may not use %s %I in the database %I, where the plant''s own grants stay. '
    'Grant pgdiode_readers what they should have.',
    CASE WHEN usable THEN concat(tables, ' of the tables in the schema') ELSE 'the schema' END, nspname,
    current_database()) AS closed
  FROM pg_namespace n, has_schema_privilege('pgdiode_readers', n.oid, 'USAGE') usable,
    LATERAL (SELECT count(*) FROM pg_class c WHERE relnamespace = n.oid AND relkind IN ('r', 'p', 'v', 'm')
      AND NOT has_table_privilege('pgdiode_readers', c.oid, 'SELECT')) counted (tables)
  WHERE nspname = current_setting('setup.schema_name') AND (NOT usable OR tables > 0);
)";

// Ignition's tag historian has its tags in sqlth_te, and its readings in sqlt_data_DRIVER_DATE, or else in
// sqlth_DRIVER_data.
constexpr const char* kIgnitionTables = R"(SELECT line AS ignition
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, unnest(ARRAY[
    format('The database %I has Ignition''s tables. To give a hub one name for all months, add this to the site file:',
           current_database()),
    '[[hub.family]]',
    'name = ' || to_json(concat(nullif(nspname, 'public') || '.', 'sqlt_data')),
    format('tables = [%s, %s]', to_json(nspname || '.sqlt_data_*'), to_json(nspname || '.sqlth_*_data'))
  ]) WITH ORDINALITY lines (line, place)
  WHERE relname = 'sqlth_te' AND nspname = current_setting('setup.schema_name') ORDER BY place;
)";

// ChooseSlotLimit(), for a script. It goes before any change.
constexpr const char* kChooseSlotLimit = R"(DO $$ BEGIN
  IF current_setting('max_slot_wal_keep_size') = '-1' AND EXISTS (SELECT FROM pg_replication_slots) THEN
    RAISE 'the sender needs max_slot_wal_keep_size, and that would also bind the slots that exist'
      USING HINT = 'Choose a limit that suits them all with --slot-limit-gb. Nothing was changed.';
  END IF;
END $$;
SELECT current_setting('max_slot_wal_keep_size') = '-1' AS no_slot_limit \gset
)";

// A superuser must run none of the functions that other users can put in its usual search path.
constexpr const char* kSession = "SET search_path = pg_catalog, pg_temp;\nSET lock_timeout = '5s';\n";

// Each query is one transaction.
struct DatabaseSql {
  std::string database;
  std::vector<std::string> queries;
  std::vector<std::string> reports;  // These come last. Each of their rows is a line for the operator.
};

std::string Identifier(const std::string& name) {
  return '"' + boost::replace_all_copy(name, "\"", "\"\"") + '"';
}

std::string ConninfoValue(const std::string& value) {
  if (!value.empty() && value.find_first_of(" \t\n\r\f\v'\\;=\"") == std::string::npos) return value;
  return "'" + boost::replace_all_copy(boost::replace_all_copy(value, "\\", "\\\\"), "'", "\\'") + "'";
}

DatabaseSql SlotLimitSql(uint64_t megabytes) {
  return {
      "postgres",
      {fmt::format(
           "-- The most disk that a dead sender can cost. It destroys ANY slot that falls further "
           "behind.\nALTER SYSTEM SET max_slot_wal_keep_size = '{}';\n",
           megabytes % 1024 == 0 ? fmt::format("{}GB", megabytes / 1024) : fmt::format("{}MB", megabytes)),
       "SELECT pg_catalog.pg_reload_conf();\n"}};
}

std::string ForPsql(const DatabaseSql& step) {
  return fmt::format("\n\\connect -reuse-previous=on {}\n{}{}",
                     Identifier("dbname=" + ConninfoValue(step.database)), fmt::join(step.queries, ""),
                     fmt::join(step.reports, ""));
}

Result<std::vector<DatabaseSql>> PlantSql(const PlantGrants& grants) {
  std::vector<DatabaseSql> steps = {{"postgres",
                                     {kSession, fmt::format(kRoles, TRY(ScramVerifier(grants.password))),
                                      fmt::format(kOnce, "'sender'", kSenderGrants),
                                      fmt::format(kOnce, "'role versions'", kRoleVersionGrant)}}};
  for (const std::string& role : grants.hub_roles) {
    TRY(CheckSqlName(role));
    steps[0].queries.push_back(fmt::format(kHubRole, Identifier(role), TRY(ScramVerifier(RandomPassword()))));
  }
  for (const std::string& database : grants.databases) {
    TRY(CheckSqlName(database));
    std::vector<std::string> reports = {kClosedDatabase};
    std::string sql = fmt::format(kOnce, kDatabaseOid, fmt::format(kDatabaseGrants, kDatabaseOid));
    for (const std::string& schema : grants.schemas) {
      TRY(CheckSqlName(schema));
      sql += fmt::format("SET setup.schema_name = {};\n", Identifier(schema));
      sql += fmt::format(kOnce, fmt::format("concat({}, '/', {})", kDatabaseOid, kSchemaOid),
                         fmt::format(kSchemaGrants, kSchemaOid, kDatabaseOid));
      reports.push_back(fmt::format(kClosedSchema, Identifier(schema)));
      reports.emplace_back(kIgnitionTables);
    }
    steps.push_back({database, {kSession, sql}, reports});
  }
  return steps;
}

ConnectOptions SuperuserSession(const std::string& database, const char* kind, Duration timeout) {
  return {.keywords = {{"dbname", database}, {"target_session_attrs", kind}, {"client_encoding", "UTF8"}},
          .timeout = timeout};
}

Result<Connection> ConnectAsSuperuser(const std::string& conninfo, const std::string& database) {
  constexpr const char* kHint = "give a superuser's connection string with --primary, or use --sql=print";
  ConnectOptions options = SuperuserSession(database, "primary", 60s);
  if (TRY(WithHint(ListAddresses(conninfo, {}), kHint)).size() > 1)
    options.keywords.merge(TRY(WithHint(FindPrimary(conninfo, {}), kHint)).address);
  return WithHint(Connection::Open(conninfo, options), kHint);
}

// In megabytes. Nothing if the server's limit is to stay.
Result<std::optional<uint64_t>> ChooseSlotLimit(const PlantGrants& grants, Connection& sql,
                                                uint64_t usual_mb) {
  if (grants.slot_limit_gb) return uint64_t{1024} * *grants.slot_limit_gb;
  if (TRY(ReadSlotLimit(sql))) return std::nullopt;
  const std::string slots =
      TRY(sql.QueryValue("SELECT string_agg(slot_name, ', ') FROM pg_replication_slots"));
  if (slots.empty()) return usual_mb;
  return Fail(
      fmt::format("the sender needs max_slot_wal_keep_size, and that would also bind these slots: {}", slots),
      "choose a limit that suits them all with --slot-limit-gb. Nothing was changed on the server");
}

struct SlotLimitChange {
  Connection sql;
  uint64_t megabytes = 0;
};

// The sender keeps a slot on each standby too, and ALTER SYSTEM does not reach those. The check that follows
// names a standby that does not answer here.
Result<std::vector<SlotLimitChange>> ChooseSlotLimits(const PlantGrants& grants,
                                                      const std::string& conninfo) {
  std::vector<Connection> servers;
  servers.push_back(TRY(ConnectAsSuperuser(conninfo, "postgres")));
  for (ServerAddress address : TRY(ListAddresses(conninfo, {}))) {
    if (LeadsTo(address, servers[0].server())) continue;
    ConnectOptions options = SuperuserSession("postgres", "standby", 10s);
    options.keywords.merge(address);
    if (auto standby = Connection::Open(conninfo, options)) servers.push_back(std::move(*standby));
  }
  for (Connection& sql : servers) TRY(sql.Query(kSession));
  // A standby's disk may be as small as the primary's limit suggests.
  const uint64_t usual_mb =
      std::min(kUsualSlotLimitMb, TRY(ReadSlotLimit(servers[0])).value_or(UINT64_MAX) >> 20);
  std::vector<SlotLimitChange> changes;
  for (Connection& sql : servers) {
    if (const auto limit = TRY(ChooseSlotLimit(grants, sql, usual_mb)))
      changes.push_back({std::move(sql), *limit});
  }
  return changes;
}

}  // namespace

std::string RandomPassword() { return fmt::format("{:016x}{:016x}", RandomNumber(), RandomNumber()); }

Result<std::string> PlantScript(const PlantGrants& grants) {
  std::string script = "\\set ON_ERROR_STOP on\n";
  if (!grants.slot_limit_gb) script += ForPsql({"postgres", {kSession, kChooseSlotLimit}});
  for (const DatabaseSql& step : TRY(PlantSql(grants))) script += ForPsql(step);
  script += grants.slot_limit_gb
                ? ForPsql(SlotLimitSql(uint64_t{1024} * *grants.slot_limit_gb))
                : fmt::format("\n\\if :no_slot_limit{}\\endif\n", ForPsql(SlotLimitSql(kUsualSlotLimitMb)));
  return script + "-- Set max_slot_wal_keep_size on each standby too, and reload there.\n";
}

Result<> ApplyPlantSql(const PlantGrants& grants, const std::string& conninfo) {
  const std::vector<DatabaseSql> steps = TRY(PlantSql(grants));
  std::vector<SlotLimitChange> limits = TRY(ChooseSlotLimits(grants, conninfo));
  // A misspelt database is found before anything changes.
  for (const DatabaseSql& step : steps) TRY(ConnectAsSuperuser(conninfo, step.database));
  for (const DatabaseSql& step : steps) {
    Connection sql = TRY(ConnectAsSuperuser(conninfo, step.database));
    for (const std::string& query : step.queries) TRY(sql.Query(query));
    for (const std::string& report : step.reports) {
      for (const Row& row : TRY(sql.Query(report))) fmt::print("{}\n", Printable(row.at(0)));
    }
  }
  for (auto& [sql, megabytes] : limits) {
    for (const std::string& query : SlotLimitSql(megabytes).queries) TRY(sql.Query(query));
  }
  return {};
}

Result<> CheckHubRoles(Connection& sql, const std::vector<std::string>& roles) {
  const std::vector<Row> readers = TRY(sql.Query(
      "SELECT encode(convert_to(rolname, 'UTF8'), 'hex') FROM pg_roles WHERE rolcanlogin AND NOT rolsuper"
      " AND pg_has_role(oid, to_regrole('pgdiode_readers')::oid, 'MEMBER')"));
  for (const std::string& role : roles) {
    if (std::ranges::count(readers, Row{boost::algorithm::hex_lower(role)}) > 0) continue;
    return Fail(fmt::format("no hub can read as the role {}, so no sender was set up", Quoted(role)),
                "it needs LOGIN and membership of pgdiode_readers, and must be no superuser. A role that "
                "exists is left as it is, so change it yourself, or give --hub-role a new name");
  }
  return {};
}

Result<std::string> SenderConninfo(const std::string& conninfo, const std::string& passfile) {
  TRY(CheckConninfo(conninfo));
  const Owned<PQconninfoOption, PQconninfoFree> options(PQconninfoParse(conninfo.c_str(), nullptr));
  std::map<std::string, std::string> keywords;
  for (const PQconninfoOption* each = options.get(); each != nullptr && each->keyword != nullptr; ++each) {
    if (each->val != nullptr) keywords[each->keyword] = each->val;
  }
  // The service has none of this shell's variables. A service file overrides them.
  for (const auto& [keyword, variable] : kServerVariables) {
    const char* value = secure_getenv(variable);
    if (value != nullptr && *value != 0 && !keywords.contains("service"))
      keywords.try_emplace(keyword, value);
  }
  for (const char* personal : {"password", "dbname", "sslcert", "sslkey", "sslpassword"})
    keywords.erase(personal);
  // Over TCP, the kernel ends the connection of a sender that is frozen.
  if (!keywords.contains("hostaddr") && !keywords.contains("service"))
    keywords.try_emplace("host", "localhost");
  keywords["user"] = kSenderRole;
  keywords["passfile"] = passfile;
  std::string text;
  for (const auto& [keyword, value] : keywords)
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", keyword, ConninfoValue(value));
  return text;
}

}  // namespace pgdiode
