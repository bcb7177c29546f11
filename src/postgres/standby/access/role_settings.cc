#include "postgres/standby/access/role_settings.h"

#include "postgres/standby/access/settings_choice.h"

namespace pgdiode {
namespace {

constexpr Duration kTryAgainAfter = 5s;

// Those that are left out name things in the catalogs, so the plant judges them as we do. Custom settings
// take any value, unless a library has defined them.
constexpr const char* kSettings = R"(
    SELECT datname, rolname, given, substr(item, length(given) + 2), context, category
    FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase
        LEFT JOIN pg_authid r ON r.oid = setrole CROSS JOIN unnest(setconfig) item
        CROSS JOIN split_part(item, '=', 1) given LEFT JOIN pg_settings s ON lower(s.name) = lower(given)
    WHERE lower(given) NOT IN ('role', 'session_authorization', 'default_text_search_config', 'client_encoding')
        AND (context IS NOT NULL OR strpos(given, '.') = 0))";

// What is set for a role or a database outranks our own configuration. These would pass damage on to readers,
// or hide the mirror's state from them.
constexpr const char* kForbiddenSettings = R"(
    SELECT datname, rolname, name FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase
        LEFT JOIN pg_authid r ON r.oid = setrole, unnest(setconfig) setting, lower(split_part(setting, '=', 1)) name
    WHERE name IN ('pgdiode.state', 'pgdiode.reason')
        OR name IN ('ignore_checksum_failure', 'zero_damaged_pages') AND setting ~* '=(t|y|on|1)')";

// Of a bad value, of one that this build does not support, and of an unknown name.
bool IsRejection(const Error& error) {
  return error.code.starts_with("22") || error.code == "0A000" || error.code == "42704";
}

}  // namespace

Result<> RoleSettings::Refuse(Connection& session, const std::function<Result<Connection>()>& connect,
                              Refusals& refusals) {
  for (const Row& row : TRY(session.Query(kForbiddenSettings))) {
    refusals.Add({row.at(0), row.at(1)},
                 {fmt::format("the plant sets {} there, which would hide a fault of this mirror", row.at(2)),
                  "on the plant, RESET it with ALTER ROLE or ALTER DATABASE"});
  }
  decltype(tried_) current;
  std::optional<Result<Connection>> fresh;
  for (const Row& row : TRY(session.Query(kSettings))) {
    const std::string& name = row.at(2);
    const std::string& value = row.at(3);
    if (!row.at(4).empty() && IsServers(name, {row[4], row.at(5)})) continue;
    Outcome& outcome = tried_[{name, value}];
    if (Now() >= outcome.due) {
      if (!fresh) fresh = connect();
      Connection& trial = *fresh ? **fresh : session;  // The server may be full, or paused.
      const Result<Rows> set = trial.Query("SELECT set_config($1, $2, true)", {name, value});
      if (!set && set.error().code.empty()) return Fail(set.error());
      outcome = {!set && IsRejection(set.error()) ? std::optional(set.error()) : std::nullopt,
                 Now() + kTryAgainAfter};
    }
    current[{name, value}] = outcome;
    if (!outcome.rejection) continue;
    // Other readers see the reason, so it has no value that they may not read.
    refusals.Add({row.at(0), row.at(1)},
                 {fmt::format("the plant sets {} there to a value that this machine lacks or refuses", name),
                  kCureOfRejection});
  }
  tried_ = std::move(current);
  return {};
}

}  // namespace pgdiode
