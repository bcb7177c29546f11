#include "pgext/hub_sessions.h"

#include <algorithm>
#include <utility>

#include "pgext/compat/logins.h"
#include "pgext/history/tables.h"
#include "pgext/moment_sessions.h"
#include "pgext/moved_rows.h"
#include "pgext/reader_log.h"
#include "pgext/refusals.h"
#include "pgext/shared/shim.h"
#include "pgext/strict_sessions.h"

extern "C" {
#include <catalog/pg_policy.h>
#include <utils/rls.h>
}

namespace pgdiode {
namespace {

bool serves_route = false;  // This session does.

// What a hub says in its startup packet.
struct HubRequest {
  const char* kind;
  uint32_t key_id;
  const char* role;
  const char* person;
  const char* address;
};

// Takes it off the front of the packet's options.
HubRequest TakeHubRequest(Port& port) {
  using Word = std::array<char, 2 * NAMEDATALEN>;
  std::array<Word, 5> words{};
  int length = 0;
  if (port.cmdline_options == nullptr ||
      sscanf(port.cmdline_options, kHubOptionsToScan, words[0].data(), words[1].data(), words[2].data(),
             words[3].data(), words[4].data(), &length) != 5)
    ereport(FATAL, errcode(ERRCODE_PROTOCOL_VIOLATION), errmsg_internal("this is not the login of a hub"));
  port.cmdline_options += length;
  const auto decode = [](const Word& word) {
    auto* const text = static_cast<char*>(MemoryContextAllocZero(TopMemoryContext, NAMEDATALEN));
    hex_decode(word.data(), strlen(word.data()), text);
    return text;
  };
  return {pstrdup(words[0].data()), static_cast<uint32_t>(strtoul(words[1].data(), nullptr, 16)),
          decode(words[2]), decode(words[3]), decode(words[4])};
}

// What `ask` makes of the mirror's HubAccess. It may be called on a mixture of two, and then again.
auto AskHubAccess(auto ask) {
  decltype(ask(HubAccess{})) answer{};
  if (const BulletinPage* bulletin = BulletinOfMirror())
    bulletin->hub_access.Read([&](const HubAccess& access) { answer = ask(access); });
  return answer;
}

std::optional<HubAccess::Key> FindHubKey(uint32_t id) {
  return AskHubAccess([&](const HubAccess& access) {
    const auto* const key = std::ranges::find(access.keys, id, &HubAccess::Key::id);
    return key != access.keys.end() && key->scram_secret[0] != 0 ? std::optional(*key) : std::nullopt;
  });
}

bool HubMayTake(const char* role) {
  return *role != 0 && AskHubAccess([&](const HubAccess& access) {
    return std::ranges::any_of(
        access.roles, [&](const auto& name) { return strncmp(name.data(), role, name.size()) == 0; });
  });
}

// The checks that a login with the role's password would have passed by now. PostgreSQL makes the others
// later: LOGIN, CONNECT and the limits on connections.
void CheckRoleForHub(Port& port) {
  // If the cause lies on the plant, the hub must not turn to a mirror that is further behind.
  const auto refuse = [&](const char* why, bool by_plant) {
    ereport(FATAL, errcode(ERRCODE_INVALID_AUTHORIZATION_SPECIFICATION),
            errmsg_internal("a hub may not read as \"%s\": %s", port.user_name, why),
            by_plant ? errdetail_internal(kRefusalDetailToPrint,
                                          GetConfigOptionByName("pgdiode.state", nullptr, false),
                                          GetXLogReplayRecPtr(nullptr), GetLatestXTime())
                     : 0);
  };
  if (!HubMayTake(port.user_name)) refuse("this mirror's hub.roles does not list that role", false);
  // That says nothing of the role's rights, so it is no refusal.
  if (strstr(port.hba->rawline, kClosedComment) != nullptr) {
    ereport(FATAL, errcode(ERRCODE_CANNOT_CONNECT_NOW),
            errmsg_internal("this mirror is closed to all readers"));
  }
  hba_getauthmethod(&port);
  if (port.hba->auth_method != uaSCRAM) {
    refuse("this mirror does not admit that role to this database",
           port.hba->rawline != nullptr && strstr(port.hba->rawline, kNoRightComment) != nullptr);
  }
  // It fails if the password has expired or has been removed.
  if (LogDetail why = nullptr; get_role_password(port.user_name, &why) == nullptr) refuse(why, true);
}

// The hub chooses among a historian's mirrors by these, and so need not run a statement in the person's
// session.
void ReportStateAtLogin(XactEvent event, void* /*argument*/) {
  static bool reported = false;
  if (event != XACT_EVENT_PRE_COMMIT || std::exchange(reported, true)) return;
  for (const char* name : {"pgdiode.state", "pgdiode.reason", "pgdiode.runs"})
    ReportParameter(name, GetConfigOptionByName(name, nullptr, false));
  ReportParameter(kReplayedParameter, psprintf(UINT64_FORMAT, GetXLogReplayRecPtr(nullptr)));
  ReportParameter(kLastCommitParameter, psprintf(INT64_FORMAT, GetLatestXTime()));
  ReportParameter(kTicketParameter, TicketOfServer());
  if (!kept::IsHistoryOn()) return;
  const kept::Tables tables = kept::Tables::Find();
  if (tables.empty()) ReportParameter(kLacksHistoryParameter, "on");
  if (tables.lack_days()) ReportParameter(kLacksDaysParameter, "on");
}

void BeginRoute(const char* kind) {
  serves_route = true;
  if (strstr(kind, kStrictRoute) != nullptr && !MakeSessionStrict()) {
    ereport(FATAL, errcode(ERRCODE_CANNOT_CONNECT_NOW),
            errmsg_internal("this mirror's data may be over 5 s old, which a strict session does not allow"));
  }
  if (strstr(kind, kLoggedRoute) != nullptr)
    SetConfigOption("pgdiode.log_readers", "statements", PGC_SIGHUP, PGC_S_OVERRIDE);
  RegisterXactCallback(ReportStateAtLogin, nullptr);
}

// The process of the session that `process` works for.
const PGPROC* SessionOf(const PGPROC* process) {
  const PGPROC* const leader = static_cast<const volatile PGPROC*>(process)->lockGroupLeader;
  return leader != nullptr ? leader : process;
}

bool WorksForHub(const PGPROC* process) {
  return BulletinOfMirror()->activity.logins[SessionOf(process) - ProcGlobal->allProcs].by_hub;
}

bool SharesMirrorWithHubs() {
  return !IsOwnSession() && AskHubAccess([](const HubAccess& access) { return access.roles[0][0] != 0; });
}

bool IsKeptApart(const PGPROC* other) {
  return SessionOf(other) != SessionOf(MyProc) && (WorksForHub(MyProc) || WorksForHub(other));
}

// The place of each of the table's rows in pg_policy. A null snapshot stands for the present.
List* PolicyRows(Oid table, Snapshot snapshot) {
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_policy_polrelid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(table));
  Relation catalog = table_open(PolicyRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(catalog, PolicyPolrelidPolnameIndexId, true, snapshot, 1, &key);
  List* places = NIL;
  while (HeapTuple row = systable_getnext(scan)) {
    places = lappend_oid(places, ItemPointerGetBlockNumber(&row->t_self));
    places = lappend_oid(places, ItemPointerGetOffsetNumber(&row->t_self));
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return places;
}

}  // namespace

std::optional<uint32_t> AuthenticateHub(Port& port) {
  if (strcmp(port.user_name, kHubUser) != 0) {
    if (IsReader()) CheckKindOfSession(nullptr);
    return std::nullopt;
  }
  const HubRequest request = TakeHubRequest(port);
  std::optional<HubAccess::Key> key = FindHubKey(request.key_id);
  if (!key || !ExchangeScram(port, key->scram_secret.data())) {
    ereport(FATAL, errcode(ERRCODE_INVALID_PASSWORD),
            errmsg_internal("this mirror does not accept the hub's key %08x", request.key_id));
  }
  // In place, since InitPostgres() has been given this pointer.
  strlcpy(port.user_name, request.role, NAMEDATALEN);
  NotePersonAtHub(request.person, request.address);
  CheckKindOfSession(request.kind);
  CheckRoleForHub(port);
  NoteAuthenticated(port);
  if (strcmp(request.kind, kScanSession) == 0) {
    MarkRefusalsForHub();
  } else if (strcmp(request.kind, kMomentSession) == 0) {
    AskForMomentAtLogin(request.person);
  } else {
    BeginRoute(request.kind);
  }
  // These would show the queries to all who share the role.
  for (const auto& [name, off] : {std::pair{"pg_stat_statements.track", "none"},
                                  {"pg_qualstats.enabled", "off"},
                                  {"pg_stat_monitor.pgsm_track", "none"},
                                  {"pg_store_plans.track", "none"}}) {
    if (GetConfigOption(name, true, false) != nullptr) SetConfigOption(name, off, PGC_SUSET, PGC_S_OVERRIDE);
  }
  return request.key_id;
}

bool IsHubKeyInForce(uint32_t id) { return FindHubKey(id).has_value(); }

bool IsInStatementOfHub() {
  return IsolationUsesXactSnapshot() && ActiveSnapshotSet() && BulletinOfMirror() != nullptr &&
         WorksForHub(MyProc) && !serves_route && !IsParallelWorker();
}

bool ServesHubsScans() { return BulletinOfMirror() != nullptr && WorksForHub(MyProc) && !serves_route; }

void RefusePlanNewerThanStatement(List* range_table) {
  if (!IsInStatementOfHub()) return;
  RefuseMovedRows(range_table);
  for (int index = 0; index < list_length(range_table); ++index) {
    const Oid table = list_nth_node(RangeTblEntry, range_table, index)->relid;
    if (check_enable_rls(table, InvalidOid, /*noError=*/true) == RLS_NONE ||
        equal(PolicyRows(table, nullptr), PolicyRows(table, GetActiveSnapshot())))
      continue;
    ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
            errmsg_internal("the plant has changed the policies of %s during this statement",
                            get_rel_name(table)));
  }
}

Datum HideOthersQueries(FunctionCallInfo call, PGFunction stock) {
  if (!SharesMirrorWithHubs() ||
      (!WorksForHub(MyProc) && has_privs_of_role(GetUserId(), ROLE_PG_READ_ALL_STATS)))
    return stock(call);
  // These are this transaction's own copies. A process that has ended since may have been a hub's.
  for (int index = pgstat_fetch_stat_numbackends(); index > 0; --index) {
    auto* const status = const_cast<PgBackendStatus*>(BackendStatusAt(index));
    if (*status->st_activity_raw == 0) continue;
    const PGPROC* const other = BackendPidGetProc(status->st_procpid);
    if (other == nullptr || IsKeptApart(other))
      status->st_activity_raw = const_cast<char*>("<insufficient privilege>");
  }
  return stock(call);
}

Datum SignalOnlyOwn(FunctionCallInfo call, PGFunction stock) {
  const PGPROC* const other = BackendPidGetProc(DatumGetInt32(call->args[0].value));
  if (other != nullptr && SharesMirrorWithHubs() && IsKeptApart(other)) {
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg_internal("permission denied to signal another person's session"));
  }
  return stock(call);
}

}  // namespace pgdiode
