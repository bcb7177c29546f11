#include "standby/process/own_session.h"

namespace pgdiode {
namespace {

// A value that the session has set outranks a reload too. The first two sources are this machine's.
// The column `setting` is for display, and may be no valid value, as for timing_clock_source.
constexpr const char* kPinAllOthers = R"(
    SELECT count(set_config(
        name, CASE WHEN source IN ('default', 'environment variable') THEN reset_val ELSE boot_val END, false))
    FROM pg_settings WHERE context IN ('user', 'superuser') AND source NOT IN ('client', 'override')
        AND boot_val IS NOT NULL AND strpos(name, '.') = 0 AND NOT starts_with(name, 'transaction_'))";

}  // namespace

Result<Connection> OpenOwnSession(const std::string& conninfo, int major_version, const std::stop_token& stop,
                                  std::function<bool()> waits_for_lock) {
  // Those that act before the first query has ended, and those whose default does not suit us.
  ConnectOptions options{.settings = {{"search_path", "pg_catalog"},
                                      {"role", "none"},
                                      {"session_preload_libraries", ""},
                                      {"local_preload_libraries", ""},
                                      {"timescaledb.disable_load", "on"},
                                      {"default_transaction_isolation", "read committed"},
                                      {"statement_timeout", "0"},
                                      {"idle_session_timeout", "0"},
                                      {"lock_timeout", "100ms"},
                                      {"lc_messages", "C"},
                                      {"log_min_error_statement", "panic"},
                                      {"log_statement", "none"},
                                      {"pgaudit.log", "none"},
                                      {"pgaudit.role", ""},
                                      {"auto_explain.log_min_duration", "-1"},
                                      {"jit", "off"}},
                         .timeout = 5s,
                         .waits_for_lock = std::move(waits_for_lock)};
  options.keywords["client_encoding"] = "SQL_ASCII";
  if (major_version >= 17) options.settings.insert({{"event_triggers", "off"}, {"transaction_timeout", "0"}});
  Connection session = TRY(Connection::Open(conninfo, options, stop));
  TRY(session.Query(kPinAllOthers));
  return session;
}

Result<std::string> FindSuperuser(Connection& session) {
  return session.QueryValue(
      "SELECT (SELECT rolname FROM pg_authid WHERE rolsuper AND rolcanlogin ORDER BY oid LIMIT 1)");
}

}  // namespace pgdiode
