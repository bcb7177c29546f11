#include "site/plant_sql.h"

#include <fmt/ranges.h>
#include <libpq-fe.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/owned.h"
#include "base/text/quote.h"
#include "postgres/client/plant_checks.h"

namespace pgdiode {
namespace {

constexpr int kUsualSlotLimitGb = 50;

// A role that exists keeps its password, which another sender may be using.
constexpr const char* kRoles = R"(DO $$ BEGIN
  IF to_regrole('pgdiode') IS NULL THEN
    CREATE ROLE pgdiode LOGIN REPLICATION PASSWORD '{}';
  END IF;
  IF to_regrole('pgdiode_readers') IS NULL THEN
    CREATE ROLE pgdiode_readers;  -- Only its members can log in to a mirror.
  END IF;
END $$;
GRANT CONNECT ON DATABASE postgres TO pgdiode;
-- These two let the sender carry the plant's settings.
GRANT pg_read_all_settings, pg_stat_scan_tables TO pgdiode;
GRANT EXECUTE ON FUNCTION pg_show_all_file_settings() TO pgdiode;
)";

constexpr const char* kSchemaGrants = R"(GRANT USAGE ON SCHEMA {0} TO pgdiode_readers;
GRANT SELECT ON ALL TABLES IN SCHEMA {0} TO pgdiode_readers;
GRANT SELECT ON ALL SEQUENCES IN SCHEMA {0} TO pgdiode_readers;
-- The same for what is made later by the owner of the database, of the schema or of one of its tables.
SET setup.schema_name = {0};
DO $$ DECLARE
  target oid := quote_ident(current_setting('setup.schema_name'))::regnamespace;
  maker regrole;
  kind text;
BEGIN
  FOR maker IN SELECT relowner FROM pg_class WHERE relnamespace = target
      UNION SELECT nspowner FROM pg_namespace WHERE oid = target AND nspowner <> 'pg_database_owner'::regrole
      UNION SELECT datdba FROM pg_database WHERE datname = current_database() LOOP
    FOREACH kind IN ARRAY ARRAY['TABLES', 'SEQUENCES'] LOOP
      EXECUTE format('ALTER DEFAULT PRIVILEGES FOR ROLE %s IN SCHEMA %s GRANT SELECT ON %s TO pgdiode_readers',
                     maker, target::regnamespace, kind);
    END LOOP;
  END LOOP;
END $$;
)";

// A superuser must run none of the functions that other users can put in its usual search path.
constexpr const char* kSession = "SET search_path = pg_catalog, pg_temp;\nSET lock_timeout = '5s';\n";

// Each query is one transaction.
struct DatabaseSql {
  std::string database;
  std::vector<std::string> queries;
};

std::string Identifier(const std::string& name) {
  return '"' + boost::replace_all_copy(name, "\"", "\"\"") + '"';
}

std::string ConninfoValue(const std::string& value) {
  if (!value.empty() && value.find_first_of(" \t\n\r\f\v'\\;=\"") == std::string::npos) return value;
  return "'" + boost::replace_all_copy(boost::replace_all_copy(value, "\\", "\\\\"), "'", "\\'") + "'";
}

Result<> CheckName(const std::string& name) {
  if (!name.empty() && name.size() <= 63 &&
      std::ranges::none_of(name, [](unsigned char c) { return c < ' '; }))
    return {};
  return Fail(Quoted(name) + " cannot be used as the name of a database or schema",
              "it must have 1 to 63 bytes, and no control character");
}

Result<std::string> ScramVerifier(const std::string& password) {
  // libpq wants a connection only for its error message. This string is malformed, so it reaches no server.
  const Owned<PGconn, PQfinish> unused(PQconnectStart("none"));
  const Owned<char, PQfreemem> verifier(
      PQencryptPasswordConn(unused.get(), password.c_str(), kSenderRole, "scram-sha-256"));
  if (!verifier) return Fail("cannot hash the sender's password");
  return std::string(verifier.get());
}

Result<std::vector<DatabaseSql>> PlantSql(const PlantGrants& grants, std::optional<int> slot_limit_gb) {
  std::vector<DatabaseSql> steps = {
      {"postgres", {kSession, fmt::format(kRoles, TRY(ScramVerifier(grants.password)))}}};
  for (const std::string& database : grants.databases) {
    TRY(CheckName(database));
    std::string sql =
        fmt::format("GRANT CONNECT ON DATABASE {} TO pgdiode, pgdiode_readers;\n", Identifier(database));
    for (const std::string& schema : grants.schemas) {
      TRY(CheckName(schema));
      sql += fmt::format(kSchemaGrants, Identifier(schema));
    }
    steps.push_back({database, {kSession, sql}});
  }
  if (slot_limit_gb) {
    steps.push_back({"postgres",
                     {fmt::format("-- The most disk that a dead sender can cost. It destroys ANY slot that "
                                  "falls further behind.\n"
                                  "ALTER SYSTEM SET max_slot_wal_keep_size = '{}GB';\n",
                                  *slot_limit_gb),
                      "SELECT pg_catalog.pg_reload_conf();\n"}});
  }
  return steps;
}

Result<Connection> ConnectAsSuperuser(const std::string& conninfo, const std::string& database) {
  return WithHint(Connection::Open(conninfo, {.keywords = {{"dbname", database},
                                                           {"target_session_attrs", "primary"},
                                                           {"client_encoding", "UTF8"}},
                                              .timeout = 60s}),
                  "give a superuser's connection string with --primary, or use --sql=print");
}

// Nothing if the server's limit is to stay.
Result<std::optional<int>> ChooseSlotLimit(const PlantGrants& grants, const std::string& conninfo) {
  if (grants.slot_limit_gb) return grants.slot_limit_gb;
  Connection sql = TRY(ConnectAsSuperuser(conninfo, "postgres"));
  TRY(sql.Query(kSession));
  if (TRY(ReadSlotLimit(sql))) return std::nullopt;
  const std::string slots =
      TRY(sql.QueryValue("SELECT string_agg(slot_name, ', ') FROM pg_replication_slots"));
  if (slots.empty()) return kUsualSlotLimitGb;
  return Fail(
      fmt::format("the sender needs max_slot_wal_keep_size, and that would also bind these slots: {}", slots),
      "choose a limit that suits them all with --slot-limit-gb. Nothing was changed on the server");
}

}  // namespace

Result<std::string> PlantScript(const PlantGrants& grants) {
  std::string script = "\\set ON_ERROR_STOP on\n";
  for (const DatabaseSql& step : TRY(PlantSql(grants, grants.slot_limit_gb.value_or(kUsualSlotLimitGb)))) {
    script += fmt::format("\n\\connect -reuse-previous=on {}\n{}",
                          Identifier("dbname=" + ConninfoValue(step.database)), fmt::join(step.queries, ""));
  }
  return script;
}

Result<> ApplyPlantSql(const PlantGrants& grants, const std::string& conninfo) {
  const std::vector<DatabaseSql> steps = TRY(PlantSql(grants, TRY(ChooseSlotLimit(grants, conninfo))));
  // A misspelt database is found before anything changes.
  for (const DatabaseSql& step : steps) TRY(ConnectAsSuperuser(conninfo, step.database));
  for (const DatabaseSql& step : steps) {
    Connection sql = TRY(ConnectAsSuperuser(conninfo, step.database));
    for (const std::string& query : step.queries) TRY(sql.Query(query));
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
