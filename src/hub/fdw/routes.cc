#include "hub/fdw/routes.h"

#include <utility>

#include "hub/fdw/route_login.h"
#include "hub/fdw/route_relay.h"
#include "hub/fdw/sql_text.h"
#include "pgext/shared/hub_login.h"

#undef ENABLE_GSS  // As in pgext/compat/server.h.

extern "C" {
#include <access/genam.h>
#include <access/reloptions.h>
#include <access/table.h>
#include <access/xact.h>
#include <catalog/pg_db_role_setting.h>
#include <commands/dbcommands.h>
#include <executor/spi.h>
#include <libpq/auth.h>
#include <libpq/libpq.h>
#include <utils/backend_status.h>
#include <utils/fmgroids.h>
#include <utils/guc.h>
#include <utils/rel.h>
}

namespace pgdiode::hub {
namespace {

struct {
  // The supervisor's settings. configure.sql gives the last three, as arrays of "name=...".
  char* hubs_database = nullptr;
  char* servers = nullptr;   // The options of each historian's foreign server.
  char* roles = nullptr;     // The role of each of this person's routes.
  char* settings = nullptr;  // This person's, as the configuration has them.

  ClientAuthentication_hook_type next_login_hook = nullptr;
  const PQcommMethods* plain_methods = nullptr;

  // Of this session.
  const char* clients_options = nullptr;
  RoutedSession mirror;
} routing;

List* OptionsIn(const char* literal) {
  return untransformRelOptions(OidInputFunctionCall(F_ARRAY_IN, pstrdup(literal), TEXTOID, -1));
}

// Null if `routes`, a value of pgdiode.routes, has none to that historian.
const char* RoleOfRoute(const char* routes, const char* historian) {
  const List* const roles = OptionsIn(routes);
  const char* role = TextOption(roles, historian);
  if (role == nullptr) role = TextOption(roles, "all historians");
  return role == nullptr || *role == '\0' ? nullptr : role;
}

// Adds one word to the `options` of a login.
void AddOptionWord(StringInfo options, const char* word) {
  for (; *word != '\0'; ++word) {
    if (isspace(static_cast<unsigned char>(*word)) != 0 || *word == '\\') appendStringInfoChar(options, '\\');
    appendStringInfoChar(options, *word);
  }
  appendStringInfoChar(options, ' ');
}

void AddOption(StringInfo options, const char* name, const char* value) {
  AddOptionWord(options, psprintf("-c%s=%s", name, value));
}

// The settings of the client's login are for the mirror to judge, so the hub's server does not get them.
const char* TakeClientsOptions(Port& client) {
  StringInfo options = makeStringInfo();
  if (const char* text = std::exchange(client.cmdline_options, nullptr)) {
    const auto words = NewArray<char*>(strlen(text) + 1);
    int count = 0;
    pg_split_opts(words.data(), &count, text);
    for (const char* word : words.first(count)) AddOptionWord(options, word);
  }
  const List* const pairs = std::exchange(client.guc_options, NIL);
  for (int i = 0; i + 1 < list_length(pairs); i += 2)
    AddOption(options, As<char>(list_nth(pairs, i)), As<char>(list_nth(pairs, i + 1)));
  return MemoryContextStrdup(TopMemoryContext, options->data);
}

// A later option overrides an earlier one.
const char* OptionsForMirror() {
  StringInfo options = makeStringInfo();
  AddOption(options, "client_connection_check_interval", "100");  // So a query ends with its session.
  AddOption(options, "application_name", MyProcPort->user_name);
  for (const DefElem* setting : Each<DefElem>(OptionsIn(routing.settings))) {
    const std::string_view name = setting->defname;
    if (!name.starts_with("pgdiode.") || name == "pgdiode.history")
      AddOption(options, setting->defname, strVal(setting->arg));
  }
  appendStringInfoString(options, routing.clients_options);
  return options->data;
}

// `name` is a historian's, perhaps with ".PORT" or "@TIME" after it.
Route FindRoute(const char* name) {
  // PostgreSQL has cut a longer name to this length, and so might have dropped ".strict" or part of a time.
  if (strlen(name) >= NAMEDATALEN - 1) {
    ereport(
        FATAL, errcode(ERRCODE_NAME_TOO_LONG),
        errmsg("a route's name may have at most %d bytes", NAMEDATALEN - 2),
        strchr(name, '@') != nullptr
            ? errhint(
                  "Write the moment with an offset, as in \"2027-01-05 14:03-05\", or in seconds since 1970.")
            : 0);
  }
  Route route{.historian = pnstrdup(name, strcspn(name, ".@"))};
  const char* const rest = name + strlen(route.historian);
  const char* const server = TextOption(OptionsIn(routing.servers), route.historian);
  if (server == nullptr) {
    ereport(FATAL, errcode(ERRCODE_UNDEFINED_DATABASE), errmsg("database \"%s\" does not exist", name),
            errhint("Give \"%s\" for all historians, or one historian's name, in its letter case.",
                    routing.hubs_database));
  }
  route.strict = pg_strcasecmp(rest, ".strict") == 0;
  route.audit = pg_strcasecmp(rest, ".audit") == 0;
  if (*rest == '.' && !route.strict && !route.audit && pg_strcasecmp(rest, ".ordinary") != 0) {
    ereport(
        FATAL, errcode(ERRCODE_UNDEFINED_DATABASE), errmsg("database \"%s\" does not exist", name),
        errhint("Only \".ordinary\", \".strict\" or \".audit\" may come straight after a historian's name, "
                "or else \"@\" and a moment."));
  }

  const char* const role = RoleOfRoute(routing.roles, route.historian);
  if (role == nullptr) {
    ereport(FATAL, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("\"%s\" has no route to historian \"%s\"", MyProcPort->user_name, route.historian),
            errhint("The first mapping that fits the person there must have \"direct = true\"."));
  }
  const List* const options = OptionsIn(server);
  route.mirrors = MirrorsOption(options, route.audit ? "audit_mirrors" : "mirrors");
  if (*rest == '@') {
    route.mirrors = list_concat_copy(route.mirrors, MirrorsOption(options, "audit_mirrors"));
    StringInfo asking = makeStringInfo();
    AddOption(asking, kMomentOption, rest + 1);
    route.moment_options = asking->data;
  }
  route.login = {role, TextOption(options, "dbname"), TextOption(options, "key_file")};
  return route;
}

// The login's transaction ends after all of PostgreSQL's checks, when the person's routes are known and the
// session is in pg_stat_activity. The newest callback runs first, so a refusal here is not logged as a login.
void OpenRouteAtLogin(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_PRE_COMMIT || routing.mirror.connection != nullptr) return;
  Route route = FindRoute(MyProcPort->database_name);
  // The hub never reads the statements, so the mirror logs them in its place.
  route.logged = IsOneOf(GetConfigOption("pgdiode.log_readers", false, false), {"statements"});
  route.options = OptionsForMirror();
  // configure.sql ends the session once the configuration no longer gives these words.
  pgstat_report_activity(
      STATE_IDLE, psprintf("%s: role %s in database %s%s", route.historian, JsonString(route.login.role),
                           JsonString(route.login.database), route.logged ? ", logged" : ""));
  routing.mirror = LogInForRoute(route);
}

// Holds back the hub's own parameters, and takes over at the first ReadyForQuery.
int PutMessageOfLogin(char type, const char* bytes, size_t length) {
  if (type == 'S') return 0;
  if (type != 'Z') return routing.plain_methods->putmessage(type, bytes, length);
  PqCommMethods = routing.plain_methods;
  Relay(routing.mirror);
}

void DivertRoutedLogin(Port* client, int status) {
  if (routing.next_login_hook != nullptr) routing.next_login_hook(client, status);
  if (status != STATUS_OK || client->laddr.addr.ss_family == AF_UNIX ||
      strcmp(client->database_name, routing.hubs_database) == 0)
    return;
  ExitOnAnyError = true;  // This process must never go on to run the client's SQL itself.
  // The logs keep the name that the client gave, and InitPostgres() gets the other.
  char* const opened = client->database_name;
  client->database_name = MemoryContextStrdup(TopMemoryContext, opened);
  strlcpy(opened, kRoutesDatabase, strlen(opened) + 1);
  routing.clients_options = TakeClientsOptions(*client);
  RegisterXactCallback(OpenRouteAtLogin, nullptr);

  static PQcommMethods methods;
  routing.plain_methods = PqCommMethods;
  methods = *PqCommMethods;
  methods.putmessage = PutMessageOfLogin;
  PqCommMethods = &methods;
}

}  // namespace

// The setting applies only in the routes' database, so this reads it from the catalog.
bool HasRoute(const char* historian) {
  std::array<ScanKeyData, 2> keys{};
  ScanKeyInit(keys.data(), Anum_pg_db_role_setting_setdatabase, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(get_database_oid(kRoutesDatabase, false)));
  ScanKeyInit(&keys[1], Anum_pg_db_role_setting_setrole, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(GetSessionUserId()));
  Relation catalog = table_open(DbRoleSettingRelationId, AccessShareLock);
  SysScanDesc scan =
      systable_beginscan(catalog, DbRoleSettingDatidRolidIndexId, true, nullptr, keys.size(), keys.data());
  const char* routes = nullptr;
  if (HeapTuple row = systable_getnext(scan)) {
    bool is_null = false;
    // heap_getattr() is inline, and calls functions that older minor releases lack.
    const Datum all = SPI_getbinval(row, catalog->rd_att, Anum_pg_db_role_setting_setconfig, &is_null);
    if (!is_null) routes = TextOption(untransformRelOptions(all), "pgdiode.routes");
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return routes != nullptr && RoleOfRoute(routes, historian) != nullptr;
}

void InstallRoutes() {
  const auto define = [](const char* name, const char* description, char** value, const char* initial,
                         GucContext context) {
    DefineCustomStringVariable(name, description, nullptr, value, initial, context, GUC_NO_SHOW_ALL, nullptr,
                               nullptr, nullptr);
  };
  define("pgdiode.database", "The database whose name is no route.", &routing.hubs_database, "", PGC_SIGHUP);
  define("pgdiode.route_servers", "Each historian's options.", &routing.servers, "{}", PGC_SUSET);
  define("pgdiode.routes", "The role of each of a person's routes.", &routing.roles, "{}", PGC_SUSET);
  define("pgdiode.route_settings", "A person's settings for routes.", &routing.settings, "{}", PGC_SUSET);
  routing.next_login_hook = std::exchange(ClientAuthentication_hook, DivertRoutedLogin);
}

}  // namespace pgdiode::hub
